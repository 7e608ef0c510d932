package replica

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/journal/wal"
)

// A follower with mostFollowed entries to apply is catching up, and keeps no more of them in memory.
const mostFollowed = 256

// unapplied is the end of a replica's log, as far as it has come from the present leader in one unbroken run.
type unapplied struct {
	entries []wal.Entry
	// The run goes from first to last, which are 0 before it begins.
	first, last uint64
	// joined says that its first entry is applied. So all that the replica knows to be committed is in that leader's log.
	joined bool
}

func (u *unapplied) add(term uint64, leads bool, entries []wal.Entry) {
	for _, e := range entries {
		if e.Term != term {
			continue
		}
		if u.first == 0 || e.Index != u.last+1 || !leads && len(u.entries) >= mostFollowed {
			*u = unapplied{first: e.Index}
		}
		u.entries, u.last = append(u.entries, e), e.Index
	}
}

func (u *unapplied) applied(index uint64) {
	for len(u.entries) > 0 && u.entries[0].Index <= index {
		u.entries[0], u.entries = wal.Entry{}, u.entries[1:]
	}
	u.joined = u.first != 0 && index >= u.first
}

// Ahead returns the entries after the applied ones that a replica may let copies run, until the next Flush. A sole
// voter has none, as it holds no election to fence. They stop at a change of members, which no worker could hand back.
func (g *Group) Ahead() []wal.Entry {
	entries := g.unapplied.entries
	if g.config.Tap == 0 || len(g.members.GetVoters()) < 2 || !g.unapplied.joined {
		return nil
	}
	if at := slices.IndexFunc(entries, func(e wal.Entry) bool { return e.Members != nil }); at >= 0 {
		return entries[:at]
	}
	return entries
}

// AheadTerm returns the term of those entries, or 0 while the replica can have none.
func (g *Group) AheadTerm() uint64 {
	if !g.unapplied.joined {
		return 0
	}
	return g.term
}

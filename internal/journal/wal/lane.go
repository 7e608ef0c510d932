package wal

import (
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// runs maps indexes to values that rarely change: values[i] holds from starts[i] until the next start.
type runs struct{ starts, values []uint64 }

func (r runs) upTo(index uint64) int {
	return sort.Search(len(r.starts), func(i int) bool { return r.starts[i] > index })
}

// at returns the value at an index (0 before the first run), and the start of the next run, if any.
func (r runs) at(index uint64) (value, next uint64) {
	n := r.upTo(index)
	if n > 0 {
		value = r.values[n-1]
	}
	if n < len(r.starts) {
		return value, r.starts[n]
	}
	return value, ^uint64(0)
}

// setFrom gives a value to an index above 0, and to all that follow it.
func (r *runs) setFrom(index, value uint64) {
	n := r.upTo(index - 1)
	r.starts, r.values = r.starts[:n], r.values[:n]
	if n == 0 || r.values[n-1] != value {
		r.starts, r.values = append(r.starts, index), append(r.values, value)
	}
}

func (r *runs) dropBefore(index uint64) {
	n := max(r.upTo(index)-1, 0)
	r.starts, r.values = r.starts[n:], r.values[n:]
}

// lane is all that the log keeps in memory about one lane. It grows with the
// number of terms and segments, not of entries.
type lane struct {
	state           State
	base, last      uint64
	terms, segments runs
	members         []*journalpb.MembersAt
	snapshotData    []byte
	tail            tail
	unreadable      uint64 // the entry that a reader last failed on, or 0
	// appended counts the bytes of the entries since Open, and before has that count at the start of each segment.
	appended uint64
	before   runs
}

func (l *lane) term(index uint64) uint64 {
	term, _ := l.terms.at(index)
	return term
}

func (l *lane) holds(index, term uint64) bool {
	return index >= l.base && index <= l.last && l.term(index) == term
}

func (l *lane) changesThrough(index uint64) int {
	return sort.Search(len(l.members), func(i int) bool { return l.members[i].GetIndex() > index })
}

// replay applies a record of a segment, and reports whether it made sense there.
// Writing and opening share it, so that they cannot disagree.
func (l *lane) replay(r record, segment uint64) bool {
	switch r.kind {
	case kindEntry, kindMembers:
		e, ok := r.entry()
		if !ok || e.Index <= l.base || e.Index > l.last+1 {
			return false
		}
		l.append(e, segment)
	case kindVote:
		var vote journalpb.LaneVote
		if proto.Unmarshal(r.body, &vote) != nil {
			return false
		}
		l.state = stateOf(&vote)
	case kindBase:
		members := new(journalpb.Members)
		if r.index <= l.base || proto.Unmarshal(r.body, members) != nil {
			return false
		}
		l.rebase(r.index, r.term, members)
	case kindDrop:
		*l = lane{state: State{Term: l.state.Term, Vote: l.state.Vote}}
	default:
		return false
	}
	return true
}

func (l *lane) append(e Entry, segment uint64) {
	l.last = e.Index
	l.terms.setFrom(e.Index, e.Term)
	if previous, _ := l.segments.at(e.Index - 1); previous != segment || len(l.before.starts) == 0 {
		l.before.setFrom(e.Index, l.appended)
	}
	l.appended += uint64(len(e.Data))
	l.segments.setFrom(e.Index, segment)
	l.members = l.members[:l.changesThrough(e.Index-1)]
	if e.Members != nil {
		l.members = append(l.members, &journalpb.MembersAt{Index: e.Index, Members: e.Members})
	}
	if l.unreadable >= e.Index {
		l.unreadable = 0
	}
}

// rebase drops the entries through index. The later ones stay only if they follow from that entry.
func (l *lane) rebase(index, term uint64, members *journalpb.Members) {
	if !l.holds(index, term) {
		*l = lane{state: l.state, last: index}
		l.terms.setFrom(index, term)
	}
	l.base = index
	l.terms.dropBefore(index)
	l.segments.dropBefore(index + 1)
	l.before.dropBefore(index + 1)
	if l.last == index {
		l.segments = runs{}
	}
	l.members = slices.Replace(l.members, 0, l.changesThrough(index), &journalpb.MembersAt{Index: index, Members: members})
	for len(l.tail.entries) > 0 && l.tail.entries[0].Index <= index {
		l.tail.dropOldest()
	}
	if l.unreadable <= index {
		l.unreadable = 0
	}
}

func stateOf(v *journalpb.LaneVote) State {
	return State{
		Term: v.GetTerm(), Vote: v.GetVote(), Commit: v.GetCommit(), Damaged: v.GetDamaged(), Founded: v.GetFounded(),
		Absence: v.GetAbsence(), Latecomers: v.GetLatecomers(),
	}
}

func (s State) encoded() *journalpb.LaneVote {
	return &journalpb.LaneVote{
		Term: s.Term, Vote: s.Vote, Commit: s.Commit, Damaged: s.Damaged, Founded: s.Founded, Absence: s.Absence, Latecomers: s.Latecomers,
	}
}

func (l *lane) directory(id model.LaneID) *journalpb.LaneDirectory {
	return &journalpb.LaneDirectory{
		Lane: uint32(id), Vote: l.state.encoded(), Base: l.base, Last: l.last, Members: l.members,
		Terms:    &journalpb.IndexRuns{Starts: l.terms.starts, Values: l.terms.values},
		Segments: &journalpb.IndexRuns{Starts: l.segments.starts, Values: l.segments.values},
	}
}

func laneOf(d *journalpb.LaneDirectory) (*lane, bool) {
	l := &lane{
		state: stateOf(d.GetVote()), base: d.GetBase(), last: d.GetLast(), members: d.GetMembers(),
		terms:    runs{d.GetTerms().GetStarts(), d.GetTerms().GetValues()},
		segments: runs{d.GetSegments().GetStarts(), d.GetSegments().GetValues()},
	}
	return l, l.base <= l.last && len(l.terms.starts) == len(l.terms.values) && len(l.segments.starts) == len(l.segments.values)
}

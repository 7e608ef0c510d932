package copies

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// Basis is the entry that all of a copy's work rests on.
type Basis struct {
	// Term is that of the leader that feeds the copy entries as it proposes them, or 0 if the copy gets only committed ones.
	Term uint64
	// Index is the last entry that came from that leader before its commit, or 0.
	Index uint64
}

// ahead tracks the entries that a copy has taken and does not yet know to be committed. They are all of one term.
type ahead struct {
	Basis
	confirmed uint64
	// markers are those among them.
	markers []unconfirmedMarker
}

type unconfirmedMarker struct {
	index uint64
	epoch model.Epoch
}

func (a *ahead) unsure() bool { return a.Index > a.confirmed }

func (a *ahead) confirm(index uint64) {
	a.confirmed = max(a.confirmed, min(index, a.Index))
	a.markers = slices.DeleteFunc(a.markers, func(m unconfirmedMarker) bool { return m.index <= a.confirmed })
}

// lost learns from any feed what is committed, and reports whether the lane has gone on without an entry that the copy took.
// As in Raft, two logs that have an entry of the same index and term are equal up to it.
func (a *ahead) lost(m *meshpb.Feed) bool {
	follows := m.From == a.Index+1
	if m.CommittedTerm == a.Term {
		a.confirm(m.Committed)
	} else if follows && m.FromTerm == a.Term {
		a.confirm(a.Index)
	}
	if !a.unsure() || m.AheadTerm == a.Term {
		return false
	}
	return m.CommittedTerm > a.Term && (follows || m.Committed < a.Index) || follows && m.Next > m.From
}

// take notes a feed that follows on, and is not lost.
func (a *ahead) take(m *meshpb.Feed) {
	if m.AheadTerm != a.Term && !a.unsure() {
		*a = ahead{Basis: Basis{Term: m.AheadTerm}}
	}
	if m.AheadTerm != 0 && m.Next > max(m.From, m.Committed+1) {
		a.Index = m.Next - 1
		a.confirm(m.Committed)
	}
}

func (a *ahead) passMarker(index uint64, epoch model.Epoch) {
	if a.unsure() && index > a.confirmed {
		a.markers = append(a.markers, unconfirmedMarker{index, epoch})
	}
}

// Basis returns the entry that must commit before anything that the machine has produced so far may take effect.
func (f *Subscriber) Basis() Basis { return f.ahead.Basis }

// Committed reports whether an Index that Basis has given in this session is known to be committed.
func (f *Subscriber) Committed(index uint64) bool {
	return !f.ahead.unsure() || index <= f.ahead.confirmed
}

// Confirmed lowers an epoch through which the machine is complete to one whose end is committed.
func (f *Subscriber) Confirmed(complete model.Epoch) model.Epoch {
	if len(f.ahead.markers) == 0 {
		return complete
	}
	// A marker ends the epoch before its own.
	return min(complete, max(f.ahead.markers[0].epoch, 2)-2)
}

package lane

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
)

// anteroom keeps a vouch from the gate until the entries that its copy had run are committed.
type anteroom struct {
	log     *logbook.Log
	writer  *logbook.Writer
	admit   func(model.NodeID, *meshpb.Vouch)
	waiting []earlyVouch
	// committed is the lane's as of the last flush.
	committed uint64
}

type earlyVouch struct {
	worker model.NodeID
	*meshpb.Vouch
}

// take drops a vouch that rests on an entry which is not in this leader's log.
func (a *anteroom) take(worker model.NodeID, m *meshpb.Vouch) {
	switch {
	case m.AheadIndex == 0:
		a.admit(worker, m)
	case m.AheadTerm != a.writer.Term:
		if term, err := a.log.Store.Term(a.log.Lane, m.AheadIndex); err == nil && term == m.AheadTerm && m.AheadIndex <= a.log.Ledger.Index {
			a.admit(worker, m)
		}
	case m.AheadIndex <= a.committed:
		a.admit(worker, m)
	case m.AheadIndex <= a.writer.Proposed():
		a.waiting = append(a.waiting, earlyVouch{worker, a.admitInward(worker, m)})
	}
}

// admitInward lets crossings to the same lane go on at once, and returns the rest. Their stamps
// follow their causes in this leader's log, and so cannot be committed without them.
func (a *anteroom) admitInward(worker model.NodeID, m *meshpb.Vouch) *meshpb.Vouch {
	isInward := func(run *meshpb.Run) bool { return run.Channel == uint32(a.log.Lane) }
	if !slices.ContainsFunc(m.Runs, isInward) {
		return m
	}
	inward := &meshpb.Vouch{Shard: m.Shard, Coverage: m.Coverage}
	rest := &meshpb.Vouch{Shard: m.Shard, Coverage: m.Coverage, Commands: m.Commands, AheadIndex: m.AheadIndex}
	for _, run := range m.Runs {
		if isInward(run) {
			inward.Runs = append(inward.Runs, run)
		} else {
			rest.Runs = append(rest.Runs, run)
		}
	}
	a.admit(worker, inward)
	return rest
}

func (a *anteroom) flush() {
	if a.committed == a.log.Raft.Committed() {
		return
	}
	a.committed = a.log.Raft.Committed()
	a.waiting = slices.DeleteFunc(a.waiting, func(v earlyVouch) bool {
		if v.AheadIndex <= a.committed {
			a.admit(v.worker, v.Vouch)
		}
		return v.AheadIndex <= a.committed
	})
}

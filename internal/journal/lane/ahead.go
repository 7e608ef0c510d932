package lane

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/stages"
)

// anteroom keeps a vouch from the gate until the entries that its copy had run are committed.
type anteroom struct {
	env     actor.Env
	log     *logbook.Log
	writer  *logbook.Writer
	admit   func(model.NodeID, *meshpb.Vouch)
	timed   func(model.NodeID, time.Duration)
	waiting []earlyVouch
	// committed is the lane's as of the last flush.
	committed uint64
}

type earlyVouch struct {
	worker model.NodeID
	*meshpb.Vouch
	came time.Duration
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
		a.timed(worker, a.writer.TimeVouch(m.AheadIndex))
		a.admit(worker, m)
	case m.AheadIndex <= a.writer.Proposed():
		a.timed(worker, a.writer.TimeVouch(m.AheadIndex))
		a.waiting = append(a.waiting, earlyVouch{worker, a.admitInward(worker, m), a.env.Uptime()})
	}
}

// admitInward lets crossings to the same lane go on at once, and returns the rest. Their stamps
// follow their causes in this leader's log, and so cannot be committed without them.
func (a *anteroom) admitInward(worker model.NodeID, m *meshpb.Vouch) *meshpb.Vouch {
	own := uint32(a.log.Lane)
	for run := range gate.Runs(m) {
		if run.Channel == own {
			inward := gate.Sift(m, func(channel uint32) bool { return channel == own })
			inward.Commands = nil
			a.admit(worker, inward)
			return gate.Sift(m, func(channel uint32) bool { return channel != own })
		}
	}
	return m
}

func (a *anteroom) flush() {
	if a.committed == a.log.Raft.Committed() {
		return
	}
	a.committed = a.log.Raft.Committed()
	a.waiting = slices.DeleteFunc(a.waiting, func(v earlyVouch) bool {
		if v.AheadIndex <= a.committed {
			stages.Hold.Took(a.env.Uptime() - v.came)
			a.admit(v.worker, v.Vouch)
		}
		return v.AheadIndex <= a.committed
	})
}

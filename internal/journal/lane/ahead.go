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
	admit   func(model.NodeID, *meshpb.Vouch, gate.Part)
	timed   func(model.NodeID, time.Duration)
	waiting []earlyVouch
	// committed is the lane's as of the last flush.
	committed uint64
}

type earlyVouch struct {
	worker model.NodeID
	*meshpb.Vouch
	// part has yet to be admitted.
	part gate.Part
	came time.Duration
}

// take drops a vouch that rests on an entry which is not in this leader's log.
func (a *anteroom) take(worker model.NodeID, m *meshpb.Vouch) {
	switch {
	case m.AheadIndex == 0:
		a.admit(worker, m, gate.Whole)
	case m.AheadTerm != a.writer.Term:
		if term, err := a.log.Store.Term(a.log.Lane, m.AheadIndex); err == nil && term == m.AheadTerm && m.AheadIndex <= a.log.Ledger.Index {
			a.admit(worker, m, gate.Whole)
		}
	case m.AheadIndex <= a.committed:
		a.timed(worker, a.writer.TimeVouch(m.AheadIndex))
		a.admit(worker, m, gate.Whole)
	case m.AheadIndex <= a.writer.Proposed():
		a.timed(worker, a.writer.TimeVouch(m.AheadIndex))
		if rest, left := a.admitInward(worker, m); left {
			a.waiting = append(a.waiting, earlyVouch{worker, m, rest, a.env.Uptime()})
		}
	}
}

// admitInward lets crossings to the same lane go on at once, and returns the rest, if any is left. Their stamps
// follow their causes in this leader's log, and so cannot be committed without them.
func (a *anteroom) admitInward(worker model.NodeID, m *meshpb.Vouch) (rest gate.Part, left bool) {
	inward, rest := gate.Split(a.log.Lane)
	found, left := false, len(m.Commands) > 0
	for run := range gate.Runs(m) {
		found, left = found || inward.Has(run.Channel), left || rest.Has(run.Channel)
	}
	if !found {
		return gate.Whole, true
	}
	a.admit(worker, m, inward)
	return rest, left
}

func (a *anteroom) flush() {
	if a.committed == a.log.Raft.Committed() {
		return
	}
	a.committed = a.log.Raft.Committed()
	a.waiting = slices.DeleteFunc(a.waiting, func(v earlyVouch) bool {
		if v.AheadIndex <= a.committed {
			stages.Hold.Took(a.env.Uptime() - v.came)
			a.admit(v.worker, v.Vouch, v.part)
		}
		return v.AheadIndex <= a.committed
	})
}

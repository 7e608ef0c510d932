package grid_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// lapse has agent 1 say that it has lacked news all along.
func (p *planner) lapse() {
	p.step(control(agentSource(1, 0), &journalpb.Control{Kind: &journalpb.Control_Heard{Heard: &journalpb.Heard{
		Epoch: uint64(p.Epoch()), Lapse: &journalpb.Lapse{Start: 1, End: int64(p.now)},
	}}}))
}

func (p *planner) faulted() (ids []uint64) {
	for id, job := range p.jobs {
		if len(job.Faults) > 0 {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

func TestALapseThatIsToldLateReachesAllWhoTookTheResult(t *testing.T) {
	p := newPlanner(t)
	p.step(agentStart(agentSource(1, 0), "p", 1),
		planned("ada", &reprisev1.JobSpec{Array: &reprisev1.Array{Size: 2}}),                                // 1, with 2 and 3
		planned("ada", &reprisev1.JobSpec{After: []uint64{1}}),                                              // 4
		planned("ada", &reprisev1.JobSpec{After: []uint64{4}, Array: &reprisev1.Array{Size: 3, AtOnce: 1}}), // 5, with 6 to 8
		planned("ada", &reprisev1.JobSpec{After: []uint64{3}}))                                              // 9 is refused, as 3 has yet to start.
	p.step(requests(model.CellOf(2, 0, lanes), book(1, "p/0", 200*ms)), planned("ada", &reprisev1.JobSpec{After: []uint64{3}})) // 10
	p.after(500 * ms)
	for _, id := range []uint64{2, 3, 4, 6} {
		p.step(returns(id, stateSucceeded, "1"))
	}
	p.step(planned("ada", &reprisev1.JobSpec{Array: &reprisev1.Array{Size: 1, RetryOf: 1}})) // 11, with 12
	p.want("listed before", p.faulted(), []int{})
	p.lapse()
	p.step(returns(7, stateSucceeded, "1"))
	p.want("listed", p.faulted(), []int{1, 2, 4, 5, 6, 7, 8, 11, 12})
}

func TestABusyGridKeepsAJobWhileItsAgentMayReportLostTime(t *testing.T) {
	p := newPlanner(t)
	p.step(agentStart(agentSource(1, 0), "p", 1), submit("ada", "", program, nil), submit("ada", "", program, nil))
	p.step(requests(model.CellOf(1, 0, lanes), book(1, "p/0", 200*ms)))
	p.after(500 * ms)
	p.step(returns(1, stateSucceeded, "1"), returns(2, stateSucceeded, `"`+strings.Repeat("x", 5<<20)+`"`))
	for range 24 {
		p.after(500 * ms)
	}
	p.lapse()
	p.want("listed", p.faulted(), []int{1})
}

func TestALateFaultSparesADependentThatEndedBeforeItsSource(t *testing.T) {
	p := newPlanner(t)
	dependent := planned("ada", &reprisev1.JobSpec{After: []uint64{1}})
	p.step(agentStart(agentSource(1, 0), "p", 1), submit("ada", "", program, nil), dependent, dependent)
	p.step(requests(model.CellOf(1, 0, lanes), book(1, "p/0", 200*ms)), control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Cancel{Cancel: 2}}))
	p.after(500 * ms)
	p.step(returns(1, stateSucceeded, "1"))
	p.lapse()
	p.want("listed", p.faulted(), []int{1, 3})
}

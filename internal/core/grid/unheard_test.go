package grid_test

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const stateCancelling = reprisev1.JobState_JOB_STATE_CANCELLING

// silentMember has schedule 1 start job 2 while the workers are down.
func silentMember(t *testing.T, semantics uint32, spec *reprisev1.JobSpec) *planner {
	p := newPlanner(t)
	p.semantics, spec.Schedule = semantics, &reprisev1.Timetable{GraceSeconds: 1}
	p.step(planned("ada", spec))
	p.stalled = true
	p.after(1000 * ms)
	p.want("started", p.started(), []int{2})
	return p
}

func answer(part int) model.Input { return requests(model.CellOf(2, part, lanes), settled) }

func TestAMemberMayRunOnceAllItsPartsHaveAnswered(t *testing.T) {
	for _, cancelled := range []bool{false, true} {
		p := silentMember(t, model.Semantics, &reprisev1.JobSpec{Parts: 2})
		if cancelled {
			p.step(cancels(1))
		}
		p.step(answer(1), answer(1))
		p.want("released after one part's word", len(p.released), 0)
		p.step(answer(0))
		p.after(60_000*ms, answer(0))
		p.want("released, and the state", []any{len(p.released), p.jobs[2].State}, []any{2, stateRunning})
	}
}

// The whole cluster stood still, so the answer comes in the first epoch that is too late.
func TestAnAnswerThatAnOutageHeldUpReleasesNoMember(t *testing.T) {
	for _, cancelled := range []bool{false, true} {
		p := silentMember(t, model.Semantics, new(reprisev1.JobSpec))
		if cancelled {
			p.step(cancels(1))
		}
		p.after(3_600_000*ms, answer(0))
		p.want("released, and the state", []any{len(p.released), p.jobs[2].State}, []any{0, stateCancelling})
	}
}

func TestNoMemberIsReleasedWhileTheClockIsInDoubt(t *testing.T) {
	p := silentMember(t, model.Semantics, new(reprisev1.JobSpec))
	p.apply(answer(0))
	doubted := p.Seal(model.Seal{Epoch: p.Epoch() + 1, Time: p.now, Lanes: lanes, Semantics: model.Semantics, Doubted: true})
	p.want("decisions in doubt", len(doubted.Decisions), 0)
	p.step()
	p.want("released afterwards", len(p.released), 1)
}

func TestAScheduledScriptAsksForNoRunnerWhileItIsHeld(t *testing.T) {
	p := silentMember(t, model.Semantics, &reprisev1.JobSpec{Hosting: new(reprisev1.Hosting)})
	asks := func() bool {
		return p.Query(&journalpb.Query{Kind: &journalpb.Query_Job{Job: 2}}).Jobs[0].WaitingFor != ""
	}
	p.want("it asks while held", asks(), false)
	p.step(answer(0))
	p.want("it asks once released", asks(), true)
}

func TestAMemberFromBeforeTheSwitchNeedsNoRelease(t *testing.T) {
	for _, answers := range []bool{false, true} {
		p := silentMember(t, 5, new(reprisev1.JobSpec))
		p.want("held", len(p.silent), 0)
		p.semantics = model.Semantics
		want := stateCancelling
		if p.step(cancels(1)); answers {
			p.step(answer(0))
			want = stateRunning
		}
		p.after(60_000 * ms)
		p.want("released, and the state", []any{len(p.released), p.jobs[2].State}, []any{0, want})
	}
}

package debugger

import (
	"context"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/replay"
)

// MaxWhatIfEpochs is how far past a fault a journal node replays the whole grid: a minute under load.
const MaxWhatIfEpochs = 6000

// WhatIf replays the grid without a fault, under both containment tests, on about that many cores.
func (s *Session) WhatIf(ctx context.Context, fault *reprisev1.Fault, through model.Epoch, viewer string, cores int) (*reprisev1.Counterfactual, error) {
	at := model.Epoch(fault.Epoch)
	head, err := s.src.Await(ctx, at)
	if err != nil {
		return nil, err
	}
	latest := min(head.Chained, at+MaxWhatIfEpochs)
	if through == 0 {
		through = latest
	} else if through < at || through > latest {
		return nil, refuse(ErrBadRequest, "the last epoch must be from %d, that of fault %d, to %d", at, fault.Id, latest)
	}
	verdicts, err := replay.WhatIfBothWays(ctx, s.src, fault, replay.WhatIfOptions{Through: through, Parallel: cores, Progress: func(done, total uint64) {
		s.done.Store(done)
		s.total.Store(total)
	}})
	if err != nil {
		return nil, err
	}
	result := Counterfactual(fault.Id, through, verdicts, func(job *reprisev1.Job) bool {
		// The replay knows only whom the job was shared with at the time.
		if viewer != "" && job != nil && job.Owner != viewer && err == nil {
			job, err = s.visibleJob(ctx, model.JobID(job.Id))
		}
		return viewer == "" || job != nil && err == nil
	})
	return result, err
}

// Counterfactual reports the verdicts of both tests. It names only jobs that are visible.
func Counterfactual(fault uint64, through model.Epoch, verdicts []*replay.Containment, visible func(*reprisev1.Job) bool) *reprisev1.Counterfactual {
	result := &reprisev1.Counterfactual{Fault: fault, ThroughEpoch: uint64(through), Contained: true}
	for i, verdict := range verdicts {
		test := &reprisev1.ContainmentTest{Test: uint32(i + 1), Compared: uint64(verdict.Compared), Breaches: uint64(len(verdict.Breaches()))}
		for _, change := range verdict.Changed {
			if job := verdict.Actual[change.Job]; visible(job) {
				test.Changed = append(test.Changed, &reprisev1.ChangedJob{
					Job: uint64(change.Job), Name: job.GetSpec().GetName(), Epoch: uint64(change.Epoch), Excuse: change.Excuse,
					State: job.GetState(), StateWithout: verdict.StateWithout(change.Job),
				})
			}
		}
		result.Tests, result.Contained = append(result.Tests, test), result.Contained && verdict.Contained()
	}
	return result
}

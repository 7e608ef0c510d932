package rederive

import (
	"context"
	"fmt"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/replay"
)

// Results finds those of some jobs, which are in the order of their ends, in one run of the grid.
func Results(ctx context.Context, src history.Source, jobs []*reprisev1.Job, found func(job uint64, result *reprisev1.Payload)) error {
	wanted := map[uint64]bool{}
	for _, job := range jobs {
		wanted[job.Id] = true
	}
	return Grid(ctx, src, model.Epoch(jobs[0].EndEpoch), model.Epoch(jobs[len(jobs)-1].EndEpoch), func(_ model.Seal, outcome *grid.Outcome) error {
		for _, job := range outcome.Jobs {
			if wanted[job.Id] && job.Result != nil {
				found(job.Id, job.Result)
			}
		}
		return nil
	})
}

// LoggedResult finds a job's result by replaying the job alone, which works behind the horizon if it is on hold.
func LoggedResult(ctx context.Context, src history.Source, job *reprisev1.Job, found func(job uint64, result *reprisev1.Payload)) error {
	var result *reprisev1.Payload
	report, err := replay.Job(ctx, src, job, replay.JobOptions{Block: func(d model.CellDigest, block []byte) {
		if d.Cell.Part() == 0 {
			result = record.LastResult(block, result)
		}
	}})
	if err != nil {
		return err
	} else if report.Divergence != nil || result == nil {
		return fmt.Errorf("the log of job %d %w, as its replay gives no result", job.Id, history.ErrDamaged)
	}
	found(job.Id, result)
	return nil
}

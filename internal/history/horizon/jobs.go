package horizon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/records"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// Catalog answers as of an epoch or later.
type Catalog func(ctx context.Context, query *journalpb.Query, atLeast model.Epoch) (*journalpb.Answer, error)

// Ask puts a question to a catalog or a grid.
type Ask func(*journalpb.Query) (*journalpb.Answer, error)

// census asks a catalog, and remembers how far its answers have reached.
type census struct {
	catalog Catalog
	epoch   model.Epoch
}

func (c *census) ask(ctx context.Context, query *journalpb.Query) (*journalpb.Answer, error) {
	answer, err := c.catalog(ctx, query, c.epoch)
	c.epoch = max(c.epoch, model.Epoch(answer.GetEpoch()))
	return answer, err
}

// EachJob visits the jobs that a request lists, newest first, until visit returns false.
func EachJob(ask Ask, request *reprisev1.ListJobsRequest, visit func(*reprisev1.Job) bool) error {
	for {
		answer, err := ask(&journalpb.Query{Kind: &journalpb.Query_Jobs{Jobs: request}})
		if err != nil {
			return err
		}
		request.Before = answer.NextBefore
		for _, job := range answer.Jobs {
			if request.Before = job.Id; !visit(job) {
				return nil
			}
		}
		if request.Before == 0 {
			return nil
		}
	}
}

func (c *census) search(ctx context.Context, visit func(*reprisev1.Job) bool, where ...string) error {
	return EachJob(func(query *journalpb.Query) (*journalpb.Answer, error) { return c.ask(ctx, query) }, &reprisev1.ListJobsRequest{Where: where, Limit: 1000}, visit)
}

// keptJobs lists those of the record that follows base at a checkpoint, when the journal's horizon is at that epoch or a later one.
func (c *Collector) keptJobs(ctx context.Context, known *census, base *historypb.Horizon, at *journalpb.HorizonMove, horizon uint64) ([]*historypb.KeptJob, error) {
	candidates := map[uint64]bool{}
	for _, job := range base.GetJobs() {
		candidates[job.Id] = true
	}
	add := func(job *reprisev1.Job) bool {
		candidates[job.Id] = true
		return true
	}
	if err := c.eachLiveJob(ctx, model.Epoch(at.Epoch), add); err != nil {
		return nil, err
	} else if err := known.search(ctx, add, "hold = true"); err != nil {
		return nil, err
	}
	lenders, err := c.Lenders(ctx, func(query *journalpb.Query) (*journalpb.Answer, error) { return known.ask(ctx, query) })
	if err != nil {
		return nil, err
	}
	maps.Copy(candidates, lenders)
	// The members of an array use its files, and so does a later retry of it.
	kept := map[uint64]*historypb.KeptJob{}
	lend := func(job *reprisev1.Job) bool {
		if job.FilesOf != 0 && kept[job.FilesOf] == nil {
			kept[job.FilesOf] = &historypb.KeptJob{Id: job.FilesOf}
		}
		return true
	}
	if err := known.search(ctx, lend, "files_of > 0", "submitted > "+moment(at.Time, -time.Second)); err != nil {
		return nil, err
	}
	for id := range candidates {
		answer, err := known.ask(ctx, &journalpb.Query{Kind: &journalpb.Query_Job{Job: id}})
		if errors.Is(err, history.ErrDamaged) {
			// A partial restore has lost the job's description, so nobody can tell whether it is on hold. What has been copied stays.
			old := archive.KeptJob(base, id)
			kept[id] = &historypb.KeptJob{Id: id, StartEpoch: old.GetStartEpoch(), EndEpoch: cmp.Or(old.GetEndEpoch(), base.GetEpoch()), Cells: old.GetCells()}
			continue
		} else if err != nil {
			return nil, err
		} else if len(answer.Jobs) == 0 || grid.Expired(answer.Jobs[0], horizon) && !lenders[id] || deleted(answer.Jobs[0], base) {
			continue
		}
		job := answer.Jobs[0]
		lend(job)
		kept[id] = &historypb.KeptJob{Id: id, StartEpoch: job.StartEpoch, EndEpoch: job.EndEpoch}
		// A recovery may have given up the news that a job had expired, but its inputs stay deleted.
		switch {
		case job.StartEpoch > at.Epoch, job.StartEpoch <= base.GetEpoch() && len(archive.KeptJob(base, id).GetCells()) == 0:
		case job.Unstarted:
			kept[id].Cells, kept[id].EndEpoch = []uint64{uint64(history.SubmissionCell(job))}, job.StartEpoch
		default:
			for _, cell := range records.CellsOf(job) {
				kept[id].Cells = append(kept[id].Cells, uint64(cell))
			}
		}
	}
	var jobs []*historypb.KeptJob
	for _, id := range slices.Sorted(maps.Keys(kept)) {
		jobs = append(jobs, kept[id])
	}
	return jobs, nil
}

func (c *Collector) eachLiveJob(ctx context.Context, epoch model.Epoch, visit func(*reprisev1.Job) bool) error {
	saved, checkpoint, err := c.Source.Checkpoint(ctx, model.ControlLane, 0, epoch)
	if err != nil {
		return err
	} else if saved != epoch {
		return fmt.Errorf("the grid's checkpoint at epoch %d %w", epoch, archive.ErrUnsound)
	}
	g, err := grid.Load(checkpoint.GetState())
	if err != nil {
		return err
	}
	return EachJob(func(query *journalpb.Query) (*journalpb.Answer, error) { return g.Query(query), nil }, &reprisev1.ListJobsRequest{LiveOnly: true}, visit)
}

// moment writes a time for a search, with a margin for its rounding.
func moment(at int64, margin time.Duration) string {
	return time.Unix(0, at).Add(margin).UTC().Format(time.RFC3339Nano)
}

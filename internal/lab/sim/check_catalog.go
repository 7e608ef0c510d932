package sim

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/catalog"
	"github.com/reprise-grid/reprise/internal/history/rederive"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// catalogTries bounds the questions to a catalog that says it is behind. Each waits 50 ms or more.
const catalogTries = 1000

// checkCatalog builds the catalog of the run, flips a bit in its files, and demands every job as the grid last described it.
func (w *world) checkCatalog(p *past) {
	ctx, src, fs := context.Background(), &source{past: p}, disk.NewMem(w.seed)
	want, last := map[uint64]*reprisev1.Job{}, uint64(0)
	err := rederive.Grid(ctx, src, 1, p.head.Chained, func(_ model.Seal, outcome *grid.Outcome) error {
		for _, job := range outcome.Jobs {
			want[job.Id], last = job, max(last, job.Id)
		}
		return nil
	})
	for life := 0; life < 2 && err == nil; life++ {
		live := new(history.Changes)
		live.Restart(math.MaxInt64)
		c := catalog.New(fs, endless{src}, live, slog.New(slog.DiscardHandler))
		ctx, stop := context.WithCancel(ctx)
		var running sync.WaitGroup
		running.Go(func() { c.Run(ctx) })
		for id := uint64(1); id <= last+1 && err == nil; id++ {
			var got *reprisev1.Job
			if got, err = askCatalog(ctx, c, id, p.head.Chained); err == nil && !proto.Equal(got, want[id]) {
				w.violated(Saved, "the catalog has job %d as %v, not %v", id, got, want[id])
			}
		}
		stop()
		running.Wait()
		if fs.FlipBit(""); w.misfile != nil {
			w.misfile(fs, p)
		}
	}
	if err != nil {
		w.violated(Saved, "reading the catalog: %v", err)
	}
}

func askCatalog(ctx context.Context, c *catalog.Catalog, job uint64, epoch model.Epoch) (*reprisev1.Job, error) {
	for range catalogTries {
		answer, err := c.Query(ctx, &journalpb.Query{Kind: &journalpb.Query_Job{Job: job}}, epoch)
		if len(answer.GetJobs()) > 0 {
			return answer.Jobs[0], nil
		}
		if !errors.Is(err, history.ErrBehind) {
			return nil, err
		}
	}
	return nil, history.ErrBehind
}

// endless waits at the end of the run, as a live history would.
type endless struct{ *source }

func (e endless) Tape(ctx context.Context, cell model.CellID, from, through model.Epoch, yield func([]byte) error) error {
	if err := e.source.Tape(ctx, cell, from, through, yield); err != nil {
		return err
	}
	<-ctx.Done()
	return ctx.Err()
}

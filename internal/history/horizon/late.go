package horizon

import (
	"cmp"
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive"
)

// A job's log goes on after its end, with the inputs that it rejects. An ended cell has no state, so only those epochs need be kept.

// lateEpochs returns, as lives of their own, the epochs after one in which a record's ended jobs have records. It notes each job's last.
func (c *Collector) lateEpochs(ctx context.Context, base, record *historypb.Horizon) ([]*historypb.KeptJob, error) {
	whole := map[model.LaneID][]stretch{}
	for lane := range record.Segments {
		var err error
		if whole[model.LaneID(lane)], err = c.wholeStretches(ctx, model.LaneID(lane)); err != nil {
			return nil, err
		}
	}
	lives := make([][]*historypb.KeptJob, len(record.Jobs))
	looking, ctx := errgroup.WithContext(ctx)
	looking.SetLimit(c.Archive.Width())
	for i, job := range record.Jobs {
		if job.LateEpoch = archive.KeptJob(base, job.Id).GetLateEpoch(); job.EndEpoch > job.StartEpoch {
			looking.Go(func() (err error) {
				lives[i], err = c.lateOf(ctx, job, whole, stretch{max(job.EndEpoch, base.GetEpoch()) + 1, record.Epoch})
				return err
			})
		}
	}
	err := looking.Wait()
	return slices.Concat(lives...), err
}

type stretch struct{ from, through uint64 }

func (c *Collector) lateOf(ctx context.Context, job *historypb.KeptJob, whole map[model.LaneID][]stretch, wanted stretch) (lives []*historypb.KeptJob, _ error) {
	for _, id := range job.Cells {
		cell := model.CellID(id)
		for _, s := range whole[cell.Lane()] {
			from, through := max(s.from, wanted.from), min(s.through, wanted.through)
			if from > through {
				continue
			}
			if err := c.Source.CellDigests(ctx, cell, model.Epoch(from), model.Epoch(through), func(digests []model.CellDigest) error {
				for _, d := range digests {
					epoch := uint64(d.Epoch)
					job.LateEpoch = max(job.LateEpoch, epoch)
					lives = append(lives, &historypb.KeptJob{Id: job.Id, StartEpoch: epoch, EndEpoch: epoch, LateEpoch: epoch, Cells: []uint64{id}})
				}
				return nil
			}); err != nil {
				return nil, stuckOn([]*historypb.KeptJob{job}, from, through, err)
			}
		}
	}
	return lives, nil
}

// wholeStretches returns the epochs of a lane that no accepted loss touches.
func (c *Collector) wholeStretches(ctx context.Context, lane model.LaneID) ([]stretch, error) {
	holes, err := c.Archive.Holes(ctx, lane)
	whole := []stretch{{1, math.MaxUint64}}
	for _, h := range holes {
		var before *historypb.Summary
		if h.From > 0 {
			before, err = c.Archive.Summary(ctx, lane, h.From-1)
		}
		after, unread := c.Archive.Summary(ctx, lane, h.To)
		if err := cmp.Or(err, unread); err != nil {
			return nil, err
		}
		whole[len(whole)-1].through = before.GetEnd().GetVerifiedEpoch()
		whole = append(whole, stretch{after.Start.Epoch + 1, math.MaxUint64})
	}
	return whole, err
}

package records

import (
	"context"
	"errors"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

const (
	// One request reads the times of up to timesAtOnce epochs, of which no more than timesGap in a row are not wanted.
	timesAtOnce, timesGap = 4096, 512
	// timesAhead requests are made side by side, since each may go to the archive.
	timesAhead = 32
)

// clock tells the times of epochs, and reads those of the blocks to come along with them.
type clock struct {
	src Source
	// coming are the digests of the batch, of which those before the last epoch asked about may be left out.
	coming []model.CellDigest
	runs   []timeRun
}

type timeRun struct {
	from, through model.Epoch
	times         []model.Time
}

func (c *clock) timeOf(ctx context.Context, epoch model.Epoch) (*timestamppb.Timestamp, error) {
	at := slices.IndexFunc(c.runs, func(r timeRun) bool { return r.from <= epoch && epoch <= r.through })
	if at < 0 {
		if err := c.read(ctx, epoch); err != nil {
			return nil, err
		}
		at = 0
	}
	return timestamppb.New(time.Unix(0, int64(c.runs[at].times[epoch-c.runs[at].from]))), nil
}

func (c *clock) read(ctx context.Context, epoch model.Epoch) error {
	c.runs, c.coming = nil, c.coming[model.DigestsThrough(c.coming, epoch):]
	runs := []timeRun{{from: epoch, through: epoch}}
	for _, d := range c.coming {
		if last := &runs[len(runs)-1]; d.Epoch <= last.through+timesGap && d.Epoch < last.from+timesAtOnce {
			last.through = d.Epoch
		} else if len(runs) == timesAhead {
			break
		} else {
			runs = append(runs, timeRun{from: d.Epoch, through: d.Epoch})
		}
	}
	var reading errgroup.Group
	for i := range runs {
		reading.Go(func() (err error) {
			runs[i].times, err = c.src.Times(ctx, runs[i].from, runs[i].through)
			return err
		})
	}
	err := reading.Wait()
	// Before the horizon, only the epochs that a kept job needs have times.
	if errors.Is(err, history.ErrExpired) {
		runs = []timeRun{{from: epoch, through: epoch}}
		runs[0].times, err = c.src.Times(ctx, epoch, epoch)
	}
	if err == nil {
		c.runs = runs
	}
	return err
}

// FirstEpochAt returns the first epoch of a range that is not before a time, or the one after the range.
func FirstEpochAt(ctx context.Context, src Source, first, last model.Epoch, at time.Time) (_ model.Epoch, err error) {
	before := sort.Search(int(last+1-first), func(i int) bool {
		var times []model.Time
		if epoch := first + model.Epoch(i); err == nil {
			times, err = src.Times(ctx, epoch, epoch)
		}
		return err != nil || !time.Unix(0, int64(times[0])).Before(at)
	})
	return first + model.Epoch(before), err
}

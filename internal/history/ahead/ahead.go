// Package ahead lets one job be read past the end of the hash chain.
//
// An epoch's hash waits for every cell of the grid, but a cell's records depend only on its own inputs. So while the
// chain lags, a job's digests are taken from its cells' copies, as far as two of them agree. That is the same test as the
// lane applies before it journals them, and the journal will come to hold the same digests.
package ahead

import (
	"context"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/history/records"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

const (
	// usualLag is how many epochs the chain may be behind before the copies are asked.
	usualLag = 25
	// The chain is waited for for about as long as it takes to lag, and then for a pause between two looks at the copies.
	usualWait, pause = 250 * time.Millisecond, 40 * time.Millisecond
	// parallelParts are asked about at once.
	parallelParts = 32
)

// Live returns what two copies of a cell agree on, after an epoch. It returns nil if they cannot be asked.
type Live func(ctx context.Context, cell model.CellID, after model.Epoch) *meshpb.Progress

// Saved is the journaled history.
type Saved interface {
	records.Source
	history.Seeker
}

// Source is the history of one job. Its Head reaches as far as all of the job's cells are verified.
type Source struct {
	Saved
	Live  Live
	Cells []model.CellID
}

func lags(head history.Head) bool { return head.Sealed > head.Chained+usualLag }

// Head implements history.Source.
func (s Source) Head(ctx context.Context) (history.Head, error) {
	head, err := s.Saved.Head(ctx)
	if err != nil {
		return head, err
	}
	return s.extend(ctx, head), nil
}

func (s Source) extend(ctx context.Context, head history.Head) history.Head {
	if !lags(head) {
		return head
	}
	reached := head.Sealed
	for _, progress := range Survey(ctx, s.Live, s.Cells) {
		reached = min(reached, model.Epoch(progress.GetThrough()))
	}
	head.Chained = max(head.Chained, reached)
	return head
}

// Survey asks how far each cell has come, and for none of its digests.
func Survey(ctx context.Context, live Live, cells []model.CellID) []*meshpb.Progress {
	var asking errgroup.Group
	asking.SetLimit(parallelParts)
	answers := make([]*meshpb.Progress, len(cells))
	for i, cell := range cells {
		asking.Go(func() error {
			answers[i] = live(ctx, cell, math.MaxInt64)
			return nil
		})
	}
	_ = asking.Wait()
	return answers
}

// Await implements records.Saved.
func (s Source) Await(ctx context.Context, epoch model.Epoch) (history.Head, error) {
	for ctx.Err() == nil {
		head, err := s.Saved.Head(ctx)
		if err != nil {
			return head, err
		}
		if own := s.extend(ctx, head); own.Chained >= epoch {
			return own, nil
		}
		s.awaitChain(ctx, head, epoch)
	}
	return history.Head{}, ctx.Err()
}

// awaitChain waits a little for the chain to reach an epoch. Any failure is met again by the caller's next look.
func (s Source) awaitChain(ctx context.Context, head history.Head, epoch model.Epoch) {
	wait := usualWait
	if lags(head) {
		wait = pause
	}
	waiting, stop := context.WithTimeout(ctx, wait)
	defer stop()
	if _, err := s.Saved.Await(waiting, epoch); err != nil {
		<-waiting.Done()
	}
}

// CellDigests implements history.Source.
func (s Source) CellDigests(ctx context.Context, cell model.CellID, from, through model.Epoch, yield func([]model.CellDigest) error) error {
	for from <= through && ctx.Err() == nil {
		head, err := s.Saved.Head(ctx)
		if err != nil {
			return err
		}
		var progress *meshpb.Progress
		if head.Chained < through && lags(head) && cell != model.Grid {
			progress = s.Live(ctx, cell, max(from-1, head.Chained))
		}
		if journaled := min(through, max(head.Chained, model.Epoch(progress.GetAfter()))); journaled >= from {
			if err := s.Saved.CellDigests(ctx, cell, from, journaled, yield); err != nil {
				return err
			}
			from = journaled + 1
		}
		if agreed := min(through, model.Epoch(progress.GetThrough())); agreed >= from {
			digests, err := model.ReadDigests(progress.Digests)
			if err == nil {
				err = yield(digests[:model.DigestsThrough(digests, agreed)])
			}
			if err != nil {
				return err
			}
			from = agreed + 1
		} else if from <= through {
			s.awaitChain(ctx, head, from)
		}
	}
	return ctx.Err()
}

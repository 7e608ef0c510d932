package files

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/reprise-grid/reprise/client"
)

// A node's log has the same disk, cores and links as its files. journal/files.md has what other figures cost routes.
const (
	defaultWritesPerSecond, leastReadsPerSecond = 32 << 20, 128 << 20
	// A piece is synced every gentleStep bytes, so that no sync of the log waits behind more.
	gentleStep = 64 << 10
	// upkeep is the line of archiving and healing, which must not wait behind a flood of uploads. No researcher has that name.
	upkeep = ""
)

// pace spaces out large pieces.
type pace struct {
	bytes *rate.Limiter
	// Only the holder of the turn books time, so none is booked for callers who then give up.
	turn *semaphore.Weighted
	// lines has a *semaphore.Weighted for each researcher. Only the first in a line waits for the turn, so researchers take turns.
	lines *sync.Map
}

func newPace(bytesPerSecond int64) pace {
	return pace{rate.NewLimiter(rate.Limit(bytesPerSecond), client.PieceBytes), semaphore.NewWeighted(1), new(sync.Map)}
}

func (p pace) await(ctx context.Context, researcher string, next piece) error {
	if next.size <= smallPiece {
		return nil
	}
	line, _ := p.lines.LoadOrStore(researcher, semaphore.NewWeighted(1))
	for _, place := range []*semaphore.Weighted{line.(*semaphore.Weighted), p.turn} {
		if err := place.Acquire(ctx, 1); err != nil {
			return err
		}
		defer place.Release(1)
	}
	return p.bytes.WaitN(context.WithoutCancel(ctx), next.size)
}

package files

import (
	"context"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/reprise-grid/reprise/client"
)

// A node's log has the same disk, cores and links as its files. journal/files.md has what other figures cost routes.
const (
	defaultWritesPerSecond, leastReadsPerSecond = 32 << 20, 128 << 20
	// A piece is synced every gentleStep bytes, so that no sync of the log waits behind more.
	gentleStep = 64 << 10
)

// pace spaces out large pieces.
type pace struct {
	bytes *rate.Limiter
	// Only the holder of the turn books time, so none is booked for callers who then give up.
	turn *semaphore.Weighted
}

func newPace(bytesPerSecond int64) pace {
	return pace{rate.NewLimiter(rate.Limit(bytesPerSecond), client.PieceBytes), semaphore.NewWeighted(1)}
}

func (p pace) await(ctx context.Context, next piece) error {
	if next.size <= smallPiece {
		return nil
	} else if err := p.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.turn.Release(1)
	return p.bytes.WaitN(context.WithoutCancel(ctx), next.size)
}

package replay

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/platform/slack"
)

// Threads bounds how many cells of some replays compute at once. They take turns, about a millisecond at a time.
type Threads struct {
	count int
	free  *semaphore.Weighted
}

// NewThreads returns a bound of that many.
func NewThreads(count int) *Threads { return &Threads{count, semaphore.NewWeighted(int64(count))} }

// runDry runs cells until none can go on, in the node's slack. A nil *Threads sets no bound.
func (t *Threads) runDry(ctx context.Context, set *shard.Set, pace *slack.Pace) error {
	if t == nil {
		return runDry(ctx, set)
	}
	// No turn is long, so the check can notice the context's end.
	take, check := func() {
		pace.Rest(ctx)
		_ = t.free.Acquire(context.WithoutCancel(ctx), 1)
	}, checkFor(ctx)
	take()
	defer t.free.Release(1)
	return set.RunAll(func(allocating int64) error {
		t.free.Release(1)
		defer take()
		return check(allocating)
	})
}

package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// unsoundError says that a shard's checkpoint is lost or malformed.
type unsoundError struct {
	lane  model.LaneID
	shard int
	// wanted is the checkpoint's epoch. The shard has no sound one after the epoch before.
	wanted, before model.Epoch
}

func (e *unsoundError) Error() string {
	return fmt.Sprintf("lane %d shard %d has no sound checkpoint at epoch %d", e.lane, e.shard, e.wanted)
}

// fallingBack runs a replay of the whole grid. If its checkpoint turns out to be lost, it runs it from the latest
// one before that is whole, or from the beginning. That derives all that the lost one held, and trusts nothing more.
func fallingBack[T any](ctx context.Context, whole *reader, replay func(*reader) (T, error)) (T, error) {
	for {
		result, err := replay(whole)
		if err == nil || whole.from == 0 || ctx.Err() != nil {
			return result, err
		}
		// The error may be another machine's, which comes as text. So the checkpoint itself is asked.
		from, searchErr := whole.soundStart(ctx)
		if searchErr != nil || from == whole.from {
			return result, err
		}
		whole = whole.span(from, whole.through)
	}
}

// soundStart returns the latest epoch, no later than the reader's start, at which every checkpoint can be read.
func (r *reader) soundStart(ctx context.Context) (model.Epoch, error) {
	listed, err := r.src.Checkpoints(ctx)
	if err != nil {
		return 0, err
	}
	listed = append([]model.Epoch{0}, listed...)
	for from := r.from; ; {
		candidate := r.span(from, r.through)
		err := r.each(ctx, 1+r.dataLanes()*model.ShardsPerLane, func(ctx context.Context, i int) error {
			lane, shard := model.ControlLane, 0
			if i > 0 {
				lane, shard = laneOfShard(i-1), (i-1)%model.ShardsPerLane
			}
			_, err := candidate.checkpoint(ctx, lane, shard)
			return err
		})
		var unsound *unsoundError
		if !errors.As(err, &unsound) {
			return from, err
		}
		// A lane needs no checkpoint from before it was added.
		after, _ := slices.BinarySearch(listed, max(unsound.before+1, r.firstEpoch(unsound.lane)))
		from = listed[after-1]
	}
}

package copies

import (
	"errors"
	"fmt"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/contain"
)

// stallFor is how long a copy waits before it tries again what is likely to fail again.
const stallFor = 5 * time.Second

// setbacks are what a copy remembers from one session to the next.
type setbacks struct {
	// from is the epoch of the checkpoint that this session started from.
	from model.Epoch
	// The checkpoints from earliest through latest cannot be loaded, if cause is set.
	earliest, latest model.Epoch
	cause            error
	// The copy asks for no checkpoint before retryAt. It was last stalled in the epoch stalledIn.
	retryAt   time.Duration
	stalledIn model.Epoch
	// tried is the latest checkpoint that it has meant to load. If it then had to go back, it runs for patience before it tries another.
	tried    model.Epoch
	patience time.Duration
}

// mayTry reports whether a copy that has run for so long may give up its state for a checkpoint.
func (s *setbacks) mayTry(checkpoint model.Epoch, ran time.Duration) bool {
	return checkpoint > s.tried && (s.from >= s.tried || ran >= s.patience)
}

// try doubles the patience of a copy that keeps going back, so it gets to the present even if it can load no later checkpoint.
func (s *setbacks) try(checkpoint model.Epoch, ran time.Duration) {
	if s.patience = 0; s.from < s.tried {
		s.patience = 2 * ran
	}
	s.tried = checkpoint
}

func (s *setbacks) rejects(ref *journalpb.CheckpointRef) bool {
	epoch := model.Epoch(ref.GetEpoch())
	return s.cause != nil && ref != nil && s.earliest <= epoch && epoch <= s.latest
}

// Reject says that the checkpoint which this session started from cannot be loaded, so the next starts from an earlier one.
// Only one that needs a later release stops the node.
func (f *Subscriber) Reject(cause error) {
	s := &f.setbacks
	if _, later := errors.AsType[model.LaterError](cause); later {
		f.env.Fail(fmt.Errorf("lane %d, shard %d: checkpoint of epoch %d: %w", f.lane, f.shard, s.from, cause))
		f.Begin()
		return
	}
	if s.from == 0 {
		f.Stall(cause)
		return
	}
	f.env.Log().Error("a checkpoint cannot be loaded; starting from an earlier one", "lane", f.lane, "shard", f.shard, "epoch", s.from, "error", cause)
	s.earliest, s.latest, s.cause = s.from, max(s.latest, s.from), cause
	f.Begin()
}

// Stall says that the machine cannot go on. The next session begins after a while.
func (f *Subscriber) Stall(cause error) {
	if bug, isBug := errors.AsType[*contain.Bug](cause); isBug {
		f.env.Log().Error("a copy has met a bug, and will start again from a checkpoint",
			"lane", f.lane, "shard", f.shard, "panic", bug.Cause, "stack", bug.Stack)
	}
	f.Troubles.Running, f.setbacks.stalledIn, f.setbacks.retryAt = cause, f.epoch, f.env.Uptime()+stallFor
	f.Begin()
}

// gone starts again when the log no longer goes on from this session's checkpoint. With none left to go back to, the latest gets another try.
func (f *Subscriber) gone() {
	if s := &f.setbacks; s.cause != nil && s.from < s.earliest {
		cause := fmt.Errorf("the log does not go back beyond a checkpoint that cannot be loaded: %w", s.cause)
		s.cause, f.epoch = nil, s.latest
		f.Stall(cause)
		return
	}
	f.Begin()
}

// tellSetbacks names a problem until the lane has a later checkpoint of the shard, or the copy is past the epoch that stalled it.
func (f *Subscriber) tellSetbacks() {
	s := &f.setbacks
	if f.Restored() && f.reporter.through > s.stalledIn {
		f.Troubles.Running = nil
	}
	if f.News.Checkpoint > s.latest {
		s.cause = nil
	}
	if s.cause != nil {
		f.leader(&meshpb.Trouble{
			Shard: uint32(f.shard), Cause: fmt.Sprintf("its checkpoint of epoch %d cannot be loaded, so it starts from an earlier one: %v", s.latest, s.cause),
		})
	}
}

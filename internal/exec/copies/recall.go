package copies

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// recallEpochs is how far a copy goes back at most, since its shard may have no other meanwhile. It spans two usual periods of checkpoints.
	recallEpochs = 7000
	// recallWait is how long it waits to hear of an earlier checkpoint.
	recallWait = 2 * time.Second
)

// recall is a copy's one attempt to get behind the checkpoint of the epoch from.
type recall struct {
	from, wanted model.Epoch
	// until is the uptime at which it gives up, or 0 once it has had its answer.
	until time.Duration
}

// Recall has the copy run an epoch that lies before its checkpoint, by starting again from an earlier one. It reports false if that cannot be done.
func (f *Subscriber) Recall(epoch model.Epoch) bool {
	s, now := &f.setbacks, f.env.Uptime()
	if epoch > s.from || epoch+recallEpochs < f.epoch {
		return false
	}
	if s.recall.from != s.from {
		s.recall = recall{from: s.from, wanted: epoch, until: now + recallWait}
	}
	if now >= s.recall.until {
		return false
	}
	f.env.Send(actor.Addr{Node: f.replica, Port: actor.PacksPort(f.lane)},
		&meshpb.FindCheckpoint{Shard: uint32(f.shard), Session: f.session, Before: uint64(s.recall.wanted)})
	return true
}

// recalled takes the answer, and begins a session if that checkpoint will do. Should it be gone after all, the copy returns to the latest.
func (f *Subscriber) recalled(m *meshpb.FoundCheckpoint) bool {
	s, epoch := &f.setbacks, model.Epoch(m.Checkpoint.GetEpoch())
	if s.recall.from != s.from || f.env.Uptime() >= s.recall.until {
		return false
	}
	if s.recall.until = 0; m.LogGone || epoch >= s.recall.wanted || epoch+recallEpochs < f.epoch || s.rejects(m.Checkpoint) {
		return false
	}
	f.env.Log().Warn("an audit asks about an epoch before this copy's checkpoint; starting again from an earlier one",
		"lane", f.lane, "shard", f.shard, "epoch", s.recall.wanted)
	f.Begin()
	return true
}

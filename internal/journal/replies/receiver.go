package replies

import (
	"cmp"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// Receiver takes the batches of one sender, and of those that follow it at its address.
type Receiver struct {
	// Latest is the loss that was last reported.
	Latest Loss

	stream, taken, losses uint64
}

// Take returns the outputs of a message that are in their turn, and whether replies are lost for good. It answers a probe.
func (r *Receiver) Take(env actor.Env, m *meshpb.Outputs) (outputs []*meshpb.Output, lost bool) {
	b := m.GetBatch()
	if b == nil {
		return m.GetOutputs(), false
	}
	if b.Stream != r.stream {
		lost, *r = b.Late && r.stream != 0, Receiver{stream: b.Stream}
	}
	if lost = lost || b.Dropped > r.taken; lost {
		r.Latest = AllBefore(env.Uptime())
	} else if lost = b.Losses > r.losses; lost {
		r.Latest = Loss{env.Uptime() - time.Duration(b.LossAge), cmp.Or(model.Epoch(b.LossEpoch), Never)}
	}
	r.taken, r.losses = max(r.taken, b.First-1), max(r.losses, b.Losses)
	switch {
	case len(m.Outputs) == 0:
		if b.Number >= b.First || b.Dropped != 0 || b.Losses != 0 {
			env.Send(senderOf(b), &meshpb.OutputsTaken{Stream: b.Stream, Taken: r.taken, Probed: b.Number, Round: b.Round, Losses: r.losses})
		}
	case b.Number == r.taken+1:
		r.taken, outputs = b.Number, m.Outputs
	default:
		outputs = slices.DeleteFunc(slices.Clone(m.Outputs), func(o *meshpb.Output) bool { return !isCommand(o) })
	}
	return outputs, lost
}

// Has reports whether it has taken every batch through the one that it was last given, or has reported their loss.
func (r *Receiver) Has(b *meshpb.Batch) bool { return r.taken >= b.GetNumber() }

// senderOf returns the actor that numbered a batch.
func senderOf(b *meshpb.Batch) actor.Addr {
	return actor.Addr{Node: model.NodeID(b.GetNode()), Port: actor.Port(b.GetPort())}
}

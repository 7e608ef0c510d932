package worker

import (
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

func (c *shardCopy) sendOutputs() {
	for m := range c.replies.Batches(c.ready.outputs) {
		c.relay(m)
	}
	c.ready.outputs = nil
}

// relay sends outputs to the replica's relay, by way of its lane if they must wait for a commit.
func (c *shardCopy) relay(messages ...*meshpb.Outputs) {
	replica, basis := c.subscriber.Replica(), c.subscriber.Basis()
	for _, m := range messages {
		if m.ComparedEpoch = uint64(c.subscriber.Compared()); basis.Term == 0 {
			c.env.Send(actor.Addr{Node: replica, Port: actor.PortMain}, m)
		} else {
			c.env.Send(actor.Addr{Node: replica, Port: actor.LanePort(c.lane)}, &meshpb.Tentative{Term: basis.Term, Index: basis.Index, Outputs: m})
		}
	}
}

func (c *shardCopy) confirmReplies(from actor.Addr, m *meshpb.OutputsTaken) {
	if from.Node == c.subscriber.Replica() && c.subscriber.Restored() {
		c.relay(c.replies.Confirm(m)...)
	}
}

// setReplica moves the feed. The last relay may have died with replies in hand.
func (c *shardCopy) setReplica(replica model.NodeID) {
	moved := replica != c.subscriber.Replica()
	if c.subscriber.SetReplica(replica); moved && c.subscriber.Restored() {
		c.relay(c.replies.Unconfirmed()...)
	}
}

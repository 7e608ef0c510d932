package worker

import (
	"fmt"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// refusal goes from the manager to a copy, of whose crossings a lane has refused one.
type refusal struct {
	session uint64
	cause   error
}

// refused is told that the producer has dropped a cell's crossings to some lane. Either the copy is damaged or its cell has
// met a bug, so the copy starts again from a checkpoint, and sends them anew. Until then it vouches for no epoch.
func (m *Manager) refused(source model.CellID, reason string) {
	m.env.Log().Error("the journal refused a message of one part; its shard will start again from a checkpoint", "part", source, "reason", reason)
	lane := m.lane(source.Lane())
	if lane == nil || lane.copies[source.Shard()] == nil {
		return
	}
	sent := &lane.copies[source.Shard()].sent
	sent.restart(sent.session)
	sent.refused = true
	m.env.Send(actor.Addr{Node: m.env.Self().Node, Port: actor.ShardPort(lane.id, source.Shard())},
		refusal{sent.session, fmt.Errorf("the journal refused a message of %v: %s", source, reason)})
}

func (c *shardCopy) refused(r refusal) {
	if r.session == c.subscriber.Session() {
		c.closeCells()
		c.subscriber.Stall(r.cause)
	}
}

package worker

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// A lane that has not answered for leaderlessAfter cannot ask for brakes, so its workers do that themselves.
const leaderlessAfter = time.Second

// senders goes from a copy to the manager at each tick, while it has any.
type senders struct {
	lane  model.LaneID
	cells []shard.Sender
}

func (c *shardCopy) sendSenders() {
	if cells := c.cells.Senders(); len(cells) > 0 {
		c.env.Send(actor.Addr{Node: c.env.Self().Node, Port: actor.PortMain}, senders{c.lane, cells})
	}
}

func (m *Manager) noteSenders(s senders) {
	if lane, now := m.lane(s.lane), m.env.Uptime(); lane != nil && lane.present != 0 {
		lane.floods.Note(now, lane.present+model.Time(now-lane.answeredAt), s.cells)
	}
}

// brakeWithoutLeader keeps the cells of a lane that is down from owing all the messages of its outage.
func (m *Manager) brakeWithoutLeader(lane *servedLane, named []uint64) {
	if now := m.env.Uptime(); len(named) > 0 && now-lane.answeredAt > leaderlessAfter && now >= lane.brakesAt {
		lane.brakesAt = now + cell.BrakeLife/3
		m.producer.Send(model.ControlLane, &journalpb.Overload{Braked: named})
	}
}

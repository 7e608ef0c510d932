package worker

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// backlogs goes from a copy to the manager while some of its cells have one.
type backlogs struct {
	cells []shard.Backlog
	full  bool
}

// sendBacklogs leaves out a copy that is going through what others have done already.
func (c *shardCopy) sendBacklogs() {
	full := !c.subscriber.HasRoom()
	needed := c.governor.current == c.subscriber.Session() || c.cells.Complete() > c.subscriber.News.VerifiedAtStart
	if cells := c.cells.Backlogs(full); len(cells) > 0 && needed {
		c.env.Send(actor.Addr{Node: c.env.Self().Node, Port: actor.PortMain}, backlogs{cells, full})
	}
}

func (m *Manager) learnBacklogged(answer *meshpb.GridAnswer) {
	owners := map[model.JobID]string{}
	for _, job := range answer.Answer.GetJobs() {
		owners[model.JobID(job.Id)] = job.Owner
	}
	m.backlogs.Own(owners)
}

// planRations works out what goes to each lane with its hellos.
func (m *Manager) planRations() {
	rations, unowned := m.backlogs.Plan(m.env.Uptime())
	m.askWhose(unowned)
	for _, lane := range m.lanes {
		cells := slices.DeleteFunc(slices.Clone(rations), func(r *meshpb.Backlogs_Cell) bool { return model.CellID(r.Cell).Lane() != lane.id })
		if len(cells) > 0 || len(lane.rations.GetCells()) > 0 {
			lane.rations = &meshpb.Backlogs{Cells: cells}
		} else {
			lane.rations = nil
		}
	}
}

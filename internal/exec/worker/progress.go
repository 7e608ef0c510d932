package worker

import (
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// tellProgress answers for one cell, whose records need not wait for its neighbours'.
func (c *shardCopy) tellProgress(to actor.Addr, asked *meshpb.GetProgress) {
	if to.Node.Role() != model.Journal {
		return
	}
	if !c.subscriber.Restored() {
		c.env.Send(to, &meshpb.Progress{Id: asked.Id})
		return
	}
	c.telemetry.Flush(c.env)
	load := c.cells.Standing(model.CellID(asked.Cell))
	progress := c.subscriber.Progress(asked, load.Done)
	progress.Strain = &meshpb.Strain{
		StrainedMs: uint64(load.Strained.Milliseconds()), Hindered: load.Hindered, Ceiling: uint32(load.Ceiling),
		MailBytes: uint64(load.MailBytes), LagMs: uint64(load.Lag.Milliseconds()), Spilled: load.Spilled,
		Choked: load.Choked, Cramped: load.Cramped, Braked: load.Braked,
	}
	c.env.Send(to, progress)
}

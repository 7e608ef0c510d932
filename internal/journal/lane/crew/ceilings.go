package crew

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ceilings"
)

// Ceilings returns what the workers' wishes to slow busy cells have come to since the last call, or nil.
func (c *Crew) Ceilings() *journalpb.Overload {
	if c.ticks <= AdoptTicks {
		return nil
	}
	return c.Wishes.Decide(c.env.Uptime(), c.copiesOf)
}

// Brakes is called at each tick. It returns what the grid is to hear of the cells that flood others, or nil.
func (c *Crew) Brakes() *journalpb.Overload {
	if c.ticks <= AdoptTicks {
		return nil
	}
	before := c.brakes.Len()
	decided := c.brakes.Decide(c.env.Uptime(), func(shard int) []ceilings.Copy {
		if c.shards[shard].Agreed+caughtUpEpochs >= c.writer.Epoch {
			return nil // Two copies have run all its cells, whatever any others say.
		}
		return c.copiesOf(shard)
	})
	if braked := c.brakes.Len(); before == 0 && braked > 0 {
		c.env.Log().Warn("some parts are not catching up, so their messages to other parts and jobs are slowed", "lane", c.log.Lane, "parts", braked, "first", model.CellID(decided.Braked[0]))
	} else if before > 0 && braked == 0 {
		c.env.Log().Info("no part's messages are slowed any more", "lane", c.log.Lane)
	}
	return decided
}

// Ration brings the rations of the cells with backlogs up to date at a tick. It returns what the grid is to hear of their owners, or nil.
func (c *Crew) Ration(backlogs *ceilings.Backlogs) *journalpb.Overload {
	const renewalTicks = 5
	before := backlogs.Shedding
	if backlogs.Decide(c.env.Uptime(), c.copiesOf); !before && backlogs.Shedding {
		c.env.Log().Warn("some parts have over a second of backlog, so their messages are rationed", "lane", c.log.Lane, "owners", backlogs.Owners)
	} else if before && !backlogs.Shedding {
		c.env.Log().Info("nothing is refused for a backlog any more", "lane", c.log.Lane)
	}
	for _, worker := range slices.Concat(backlogs.Swamped, c.Wishes.Swamped()) {
		c.Placement.NoteSwamped(worker)
	}
	if len(backlogs.Owners) == 0 || c.ticks%renewalTicks != 0 {
		return nil
	}
	return &journalpb.Overload{Backlogged: backlogs.Owners}
}

func (c *Crew) copiesOf(shard int) (copies []ceilings.Copy) {
	have := func(node model.NodeID) model.Epoch {
		if run := c.shards[shard].Find(node); run != nil && run.Reported {
			return min(run.Have, c.writer.Epoch)
		}
		return 0
	}
	var furthest model.Epoch
	for _, node := range c.Placement.Workers[shard] {
		furthest = max(furthest, have(node))
	}
	for _, node := range c.Placement.Workers[shard] {
		copies = append(copies, ceilings.Copy{Worker: node, KeepsUp: have(node)+caughtUpEpochs >= furthest})
	}
	return copies
}

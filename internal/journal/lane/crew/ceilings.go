package crew

import (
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

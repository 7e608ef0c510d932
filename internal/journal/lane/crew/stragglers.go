package crew

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/lane/placement"
)

// A straggler is a copy that has far to catch up, as after its worker's restart, and without which its shard has fewer
// than three. The lane then asks for a new checkpoint, and has it stored at once, so that the copy can start from there.

const (
	stragglingEpochs = 80
	// The workers have orderTicks to hear which of them is to store that checkpoint.
	orderTicks = 2
)

func (c *Crew) noteStragglers(shards *[model.ShardsPerLane]placement.Shard) {
	c.ShorthandedMillicores = 0
	for i := range shards {
		shards[i].Stragglers = c.stragglers(i)
		if c.straggled[i]++; len(shards[i].Stragglers) == 0 {
			c.straggled[i] = 0
		}
		if c.shorthanded(i) {
			c.ShorthandedMillicores += shards[i].Millicores
		}
	}
}

func (c *Crew) shorthanded(shard int) bool { return c.straggled[shard] > orderTicks }

// stragglers leaves out those that no checkpoint would help: a slow worker's, and those of a shard that is behind everywhere.
func (c *Crew) stragglers(shard int) []model.NodeID {
	workers := c.Placement.Workers[shard]
	behind := slices.DeleteFunc(slices.Clone(workers), func(node model.NodeID) bool {
		run := c.shards[shard].Find(node)
		return run != nil && run.At+stragglingEpochs >= c.writer.Epoch
	})
	if current := len(workers) - len(behind); current == 0 || current >= placement.Copies {
		return nil
	}
	return slices.DeleteFunc(behind, func(node model.NodeID) bool {
		standing := c.Placement.Standing(node)
		return standing != placement.Sound && standing != placement.Quiet
	})
}

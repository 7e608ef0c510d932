package crew

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/journal/lane/placement"
)

// A straggler is a copy that has far to catch up, as after its worker's restart, and without which its shard has fewer
// than three. The lane then asks for a new checkpoint, and has it stored at once, so that the copy can start from there.

const (
	stragglingEpochs = 80
	// The workers have orderTicks to hear which of them is to store that checkpoint.
	orderTicks = 2
	// A worker that has said nothing for absentAfter may be dead, and whoever takes its place will need the checkpoint.
	absentAfter = 500 * time.Millisecond
	// One comes too late for a copy that catches up within deliveryTime, and the time to store and load it at deliveredPerS.
	// None runs over 1/leastLoad times as fast as its lane.
	deliveryTime  = time.Second
	deliveredPerS = 4 << 20
	leastLoad     = 0.15
	// None is piled on one that is still being stored, unless that has taken storedWithin, as when its keeper has died.
	storedWithin = model.Time(6 * time.Second)
)

func (c *Crew) noteStragglers(shards *[model.ShardsPerLane]placement.Shard) {
	millicores, awaited := 0, false
	for i := range shards {
		shards[i].Stragglers = c.stragglers(i)
		// A worker that is taken for dead is no straggler any more, but still needs the checkpoint when it returns.
		if len(shards[i].Stragglers) > 0 {
			c.straggled[i]++
		} else if !shards[i].Uploading || len(c.Placement.Workers[i]) >= placement.Copies {
			c.straggled[i] = 0
		}
		c.coming[i] = c.shorthanded(i) && shards[i].Uploading && len(c.Placement.Workers[i])-len(c.behind(i)) >= placement.Quorum &&
			c.outlasts(model.Epoch(c.log.Ledger.Checkpoints[i].GetEpoch()), shards[i].Millicores, deliveryTime)
		if c.shorthanded(i) {
			millicores += shards[i].Millicores
			awaited = awaited || slices.ContainsFunc(shards[i].Stragglers, func(node model.NodeID) bool { return c.awaits(node, i, shards[i].Millicores) })
		}
	}
	books := c.log.Ledger
	storing := books.Seal.Time < books.CheckpointTime+storedWithin && slices.ContainsFunc(shards[:], func(s placement.Shard) bool { return s.Uploading })
	if c.ShorthandedMillicores = 0; awaited && !storing {
		c.ShorthandedMillicores = millicores
	}
}

// awaits reports whether a straggler would still be behind when a new checkpoint came.
func (c *Crew) awaits(node model.NodeID, shard, millicores int) bool {
	if h, heard := c.hearings[node]; heard && c.env.Uptime()-h.heardAt > absentAfter {
		return true
	}
	at := model.Epoch(c.log.Ledger.Checkpoints[shard].GetEpoch())
	if run := c.shards[shard].Find(node); run != nil {
		at = max(at, run.At)
	}
	return c.outlasts(at, millicores, deliveryTime+time.Duration(float64(c.Placement.BytesOf(shard))/deliveredPerS*float64(time.Second)))
}

// outlasts reports whether a copy with that load would need over some time to catch up from an epoch.
func (c *Crew) outlasts(at model.Epoch, millicores int, some time.Duration) bool {
	lag, load := time.Duration(c.writer.Epoch-min(at, c.writer.Epoch))*logbook.DefaultEpoch, max(float64(millicores)/1000, leastLoad)
	return lag.Seconds()*load > some.Seconds()*(1-load)
}

func (c *Crew) shorthanded(shard int) bool { return c.straggled[shard] > orderTicks }

func (c *Crew) behind(shard int) []model.NodeID {
	return slices.DeleteFunc(slices.Clone(c.Placement.Workers[shard]), func(node model.NodeID) bool {
		run := c.shards[shard].Find(node)
		return run != nil && run.At+stragglingEpochs >= c.writer.Epoch
	})
}

// stragglers leaves out those that no checkpoint would help: a slow worker's, and those of a shard that is behind everywhere.
func (c *Crew) stragglers(shard int) []model.NodeID {
	workers, behind := c.Placement.Workers[shard], c.behind(shard)
	if current := len(workers) - len(behind); current == 0 || current >= placement.Copies {
		return nil
	}
	return slices.DeleteFunc(behind, func(node model.NodeID) bool {
		standing := c.Placement.Standing(node)
		return standing != placement.Sound && standing != placement.Quiet
	})
}

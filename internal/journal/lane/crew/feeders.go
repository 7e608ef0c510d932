package crew

import (
	"maps"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/lane/feed"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
)

// A leader's link limits a heavy lane, so there its followers feed the workers, at the price of one more hop.
// Each follower feeds one worker at most. One that fails then holds up a single copy of each shard, which no output waits for.

const (
	// A worker gets another feeder if none of its copies has advanced for stalledTicks, and it is behindEpochs behind the lane.
	stalledTicks, behindEpochs = 3, 10
	// The follower may be the cause, so it then feeds nobody for restTicks.
	restTicks = 30
)

type feeders struct {
	feeds      []*feeding
	restsUntil map[model.NodeID]int
}

type feeding struct {
	follower, worker model.NodeID
	// The worker's foremost copy has been at the epoch reached since the tick reachedAt.
	reached   model.Epoch
	reachedAt int
}

// of returns the follower that feeds a worker, or 0.
func (f *feeders) of(worker model.NodeID) model.NodeID {
	for _, fed := range f.feeds {
		if fed.worker == worker {
			return fed.follower
		}
	}
	return 0
}

func (f *feeders) free(follower model.NodeID, tick int) bool {
	return tick >= f.restsUntil[follower] && !slices.ContainsFunc(f.feeds, func(fed *feeding) bool { return fed.follower == follower })
}

// planFeeders hands over one worker in a tick, since its copies pause while it changes its feed.
func (c *Crew) planFeeders() {
	f, direct := &c.feeders, c.log.Raft.Feeders()
	if len(direct) == 0 {
		f.feeds = nil
		return
	}
	reached := c.fedWhole()
	able := func(worker model.NodeID) []model.NodeID {
		return slices.DeleteFunc(slices.Clone(direct), func(node model.NodeID) bool { return c.links.Fails(worker, node) })
	}
	f.feeds = slices.DeleteFunc(f.feeds, func(fed *feeding) bool {
		at, whole := reached[fed.worker]
		if at != fed.reached || at+behindEpochs >= c.log.Ledger.Seal.Epoch {
			fed.reached, fed.reachedAt = at, c.ticks
		}
		stalled := whole && c.ticks >= fed.reachedAt+stalledTicks
		if stalled {
			f.restsUntil[fed.follower] = c.ticks + restTicks
		}
		return stalled || !whole || !slices.Contains(able(fed.worker), fed.follower)
	})
	for _, worker := range slices.Sorted(maps.Keys(reached)) {
		for _, node := range able(worker) {
			if f.of(worker) == 0 && f.free(node, c.ticks) && c.heardOfLate(worker) {
				// The worker learns of it at its next hello.
				f.feeds = append(f.feeds, &feeding{node, worker, reached[worker], c.ticks + orderTicks})
				return
			}
		}
	}
}

// heardOfLate keeps a dead worker from putting one follower after another to rest.
func (c *Crew) heardOfLate(worker model.NodeID) bool {
	return c.env.Uptime()-c.hearings[worker].heardAt < stalledTicks*logbook.TickEvery
}

// fedWhole returns the workers that are sent whole entries and have begun to run them, with the epoch of each one's foremost copy.
func (c *Crew) fedWhole() map[model.NodeID]model.Epoch {
	copies, reached := map[model.NodeID]int{}, map[model.NodeID]model.Epoch{}
	for shard, workers := range c.Placement.Workers {
		for _, worker := range workers {
			if run := c.shards[shard].Find(worker); run != nil {
				copies[worker], reached[worker] = copies[worker]+1, max(reached[worker], run.At)
			}
		}
	}
	maps.DeleteFunc(reached, func(worker model.NodeID, _ model.Epoch) bool { return !feed.Whole(copies[worker]) })
	return reached
}

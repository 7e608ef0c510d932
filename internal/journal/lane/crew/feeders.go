package crew

import (
	"maps"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/lane/feed"
)

// A leader's link limits a heavy lane, so there its followers feed the workers, at the price of one more hop.
// Each follower feeds one worker at most. One that fails then holds up a single copy of each shard, which no output waits for.

const (
	// The leader feeds a worker again that is behindOthers epochs behind another, or behindLane behind the lane.
	behindOthers, behindLane = 20, 100
	// The follower may be the cause, so it then feeds nobody for restTicks.
	restTicks = 50
)

type feeders struct {
	feeds      []feeding
	restsUntil map[model.NodeID]int
}

type feeding struct{ follower, worker model.NodeID }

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
	return tick >= f.restsUntil[follower] && !slices.ContainsFunc(f.feeds, func(fed feeding) bool { return fed.follower == follower })
}

// planFeeders hands over one worker in a tick, since its copies pause while it changes its feed.
func (c *Crew) planFeeders() {
	f, direct := &c.feeders, c.log.Raft.Feeders()
	if len(direct) == 0 {
		f.feeds = nil
		return
	}
	keepsUp := c.fedWhole()
	able := func(worker model.NodeID) []model.NodeID {
		return slices.DeleteFunc(slices.Clone(direct), func(node model.NodeID) bool { return c.links.Fails(worker, node) })
	}
	f.feeds = slices.DeleteFunc(f.feeds, func(fed feeding) bool {
		current, whole := keepsUp[fed.worker]
		if whole && !current {
			f.restsUntil[fed.follower] = c.ticks + restTicks
		}
		return !current || !slices.Contains(able(fed.worker), fed.follower)
	})
	for _, worker := range slices.Sorted(maps.Keys(keepsUp)) {
		for _, node := range able(worker) {
			if keepsUp[worker] && f.of(worker) == 0 && f.free(node, c.ticks) {
				f.feeds = append(f.feeds, feeding{node, worker})
				return
			}
		}
	}
}

// fedWhole returns the workers that are sent whole entries, and whether the foremost copy of each keeps up.
func (c *Crew) fedWhole() (keepsUp map[model.NodeID]bool) {
	copies, reached, furthest := map[model.NodeID]int{}, map[model.NodeID]model.Epoch{}, model.Epoch(0)
	for shard, workers := range c.Placement.Workers {
		for _, worker := range workers {
			copies[worker]++
			if run := c.shards[shard].Find(worker); run != nil {
				reached[worker], furthest = max(reached[worker], run.At), max(furthest, run.At)
			}
		}
	}
	keepsUp = map[model.NodeID]bool{}
	for worker, count := range copies {
		if at := reached[worker]; feed.Whole(count) {
			keepsUp[worker] = at+behindOthers >= furthest && at+behindLane >= c.log.Ledger.Seal.Epoch
		}
	}
	return keepsUp
}

package crew

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/lane/feed"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
)

// Only whole entries run ahead of their commit, so every worker is sent those while some replica's link has room.
// The leader's link limits a heavy or a wide lane, so there its followers feed the workers, at the price of one more hop.
// No follower feeds two copies of a shard. One that fails then holds up a single copy of each, which no output waits for.

const (
	// A worker gets another feeder if none of its copies has advanced for stalledTicks, and it is behindEpochs behind the lane.
	stalledTicks, behindEpochs = 3, 10
	// The follower may be the cause, so it then feeds nobody for restTicks.
	restTicks = 30
	// linkBytesPerS is what a replica may send of one lane: two thirds of a gigabit.
	linkBytesPerS = 84 << 20
)

type feeders struct {
	feeds      []*feeding
	restsUntil map[model.NodeID]int
	// whole are the workers whose feeder has room for whole entries.
	whole map[model.NodeID]bool
}

// seat is a worker that has begun to run some shards. Its foremost copy has reached an epoch.
type seat struct {
	worker  model.NodeID
	shards  feed.Shards
	reached model.Epoch
}

func (s seat) copies() int { return bits.OnesCount32(uint32(s.shards)) }

type feeding struct {
	follower, worker model.NodeID
	shards           feed.Shards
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

// fits reports whether a follower that feeds those workers can take one with those shards, and have no more than most.
func fits(feeds []*feeding, follower model.NodeID, shards feed.Shards, most int) bool {
	for _, fed := range feeds {
		if fed.follower == follower {
			if most--; fed.shards&shards != 0 {
				return false
			}
		}
	}
	return most > 0
}

func (c *Crew) planFeeders() {
	f, raft, seats := &c.feeders, c.log.Raft, c.seats()
	// A link carries so many times the lane. The followers' share is given out later than it is taken back, or feeds would flap.
	times := linkBytesPerS / max(1, raft.BytesPerS())
	byLeader, kept := times-raft.Addressees(), 0
	// Without a link to spare, the hop costs more than the bytes of those few workers that are sent whole entries in any case.
	for !raft.SparesLink() && kept < len(seats) && feed.Whole(seats[kept].copies()) {
		kept++
	}
	switch byLeader = max(byLeader, kept); {
	case raft.Heavy():
		c.shareFeeds(seats, 0, times)
	case len(seats) > byLeader || len(f.feeds) > 0 && len(seats) > byLeader*3/4:
		c.shareFeeds(seats[kept:], byLeader-kept, times)
	default:
		f.feeds = nil
	}
	f.whole = map[model.NodeID]bool{}
	for _, s := range seats {
		if f.of(s.worker) != 0 {
			f.whole[s.worker] = true
		} else if byLeader--; byLeader >= 0 {
			f.whole[s.worker] = true
		}
	}
}

// shareFeeds leaves the leader so many workers, if the followers can take the rest. It hands over one in a tick, since its copies pause while it changes its feed.
func (c *Crew) shareFeeds(seats []seat, byLeader, times int) {
	f, direct := &c.feeders, c.log.Raft.Feeders()
	able := func(s seat, follower model.NodeID, most int) bool {
		return !c.links.Fails(s.worker, follower) && fits(f.feeds, follower, s.shards, max(1, most))
	}
	earlier := f.feeds
	f.feeds = nil
	for _, fed := range earlier {
		at := slices.IndexFunc(seats, func(s seat) bool { return s.worker == fed.worker })
		if at < 0 {
			continue
		}
		s := seats[at]
		if fed.shards = s.shards; s.reached != fed.reached || s.reached+behindEpochs >= c.log.Ledger.Seal.Epoch {
			fed.reached, fed.reachedAt = s.reached, c.ticks
		}
		if c.ticks >= fed.reachedAt+stalledTicks {
			f.restsUntil[fed.follower] = c.ticks + restTicks
		} else if slices.Contains(direct, fed.follower) && able(s, fed.follower, times) {
			f.feeds = append(f.feeds, fed)
		}
	}
	for _, s := range seats {
		for _, node := range direct {
			if len(seats)-len(f.feeds) > byLeader && f.of(s.worker) == 0 && c.ticks >= f.restsUntil[node] && able(s, node, times-1) && c.heardOfLate(s.worker) {
				// The worker learns of it at its next hello.
				f.feeds = append(f.feeds, &feeding{node, s.worker, s.shards, s.reached, c.ticks + orderTicks})
				return
			}
		}
	}
}

// heardOfLate keeps a dead worker from putting one follower after another to rest.
func (c *Crew) heardOfLate(worker model.NodeID) bool {
	return c.env.Uptime()-c.hearings[worker].heardAt < stalledTicks*logbook.TickEvery
}

// seats lists those with the most copies first, for which whole entries are worth most.
func (c *Crew) seats() []seat {
	seats := map[model.NodeID]seat{}
	for shard, workers := range c.Placement.Workers {
		for _, worker := range workers {
			if run := c.shards[shard].Find(worker); run != nil {
				seats[worker] = seat{worker, seats[worker].shards | 1<<shard, max(seats[worker].reached, run.At)}
			}
		}
	}
	return slices.SortedFunc(maps.Values(seats), func(a, b seat) int {
		return cmp.Or(cmp.Compare(b.copies(), a.copies()), cmp.Compare(a.worker, b.worker))
	})
}

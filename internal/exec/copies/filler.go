package copies

import (
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/feed"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// Stir gives an actor a turn, in which to look at its window.
type Stir struct{}

// Filler keeps a worker's Window of one lane filled. It belongs to the actor at the lane's TapPort.
// It is fed by the lane's leader, but by another replica while it catches up, which then costs the leader nothing.
type Filler struct {
	env             actor.Env
	lane            model.LaneID
	window          *Window
	feed            subscription
	leader, replica model.NodeID
	current         bool
	// stirred are the copies that have something new to read.
	stirred feed.Shards
}

// NewFiller subscribes to nothing before some copy has a state.
func NewFiller(env actor.Env, lane model.LaneID, window *Window) *Filler {
	return &Filler{env: env, lane: lane, window: window, feed: subscription{env: env, lane: lane, session: env.Rand().Uint64()}}
}

// Follow takes the worker's shards, the lane's leader, and the replica to catch up from.
func (f *Filler) Follow(shards feed.Shards, leader, replica model.NodeID) {
	changed := shards != f.feed.shards
	if f.feed.shards, f.leader, f.replica = shards, leader, replica; shards == 0 {
		f.feed.stop()
		f.window.restart(0)
		f.feed.next, f.current = 0, false
	} else if changed && f.feed.open() {
		f.feed.renew()
	}
}

// Take puts a feed's entries in the window.
func (f *Filler) Take(m *meshpb.Feed) {
	if !f.feed.expects(m) {
		return
	}
	if m.News != nil {
		f.window.tell(m.News)
	}
	if m.Gone { // Each copy then learns that from a feed of its own.
		f.restart(m.Committed + 1)
		return
	}
	for _, data := range f.feed.take(m) {
		e := readEntry(f.lane, data, feed.Shards(m.Shards))
		f.window.add(e)
		f.stirred |= e.concerns
	}
	f.current = f.feed.next > m.Committed || f.current && f.feed.next+feed.NearEntries > m.Committed
}

// restart drops the window, and fills it again from an index.
func (f *Filler) restart(index uint64) {
	f.window.restart(index)
	f.feed.start(f.source(), index, f.window.span)
	f.stirred = f.feed.shards
}

func (f *Filler) source() model.NodeID {
	if f.current {
		return f.leader
	}
	return f.replica
}

func (f *Filler) room(unread uint64) uint64 { return f.window.span - min(f.window.span, unread) }

// Flush gives the feed more credit, and stirs the copies that have something to read. While the worker catches up,
// the credit follows the hindmost copy, since a replica must search the whole lane for each that is left behind.
func (f *Filler) Flush() {
	switch copies := f.window.trim(f.feed.shards); {
	case copies.foremost > f.feed.next:
		f.restart(copies.foremost)
	case f.feed.open() && f.feed.replica != f.source():
		f.feed.start(f.source(), f.feed.next, f.room(copies.leastUnread))
	case f.current:
		f.feed.allow(f.room(copies.leastUnread))
	default:
		f.feed.allow(f.room(copies.mostUnread))
	}
	for shard := range model.ShardsPerLane {
		if (f.stirred & f.feed.shards).Has(shard) {
			f.env.Send(actor.Addr{Node: f.env.Self().Node, Port: actor.ShardPort(f.lane, shard)}, Stir{})
		}
	}
	f.stirred = 0
}

// Tick is called every TickEvery. It moves on by a step, so that no copy holds up those that catch up for long.
func (f *Filler) Tick() {
	f.feed.allow(min(f.room(f.window.trim(f.feed.shards).leastUnread), f.window.span/4))
}

package copies

import (
	"math/bits"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/fence"
	"github.com/reprise-grid/reprise/internal/journal/lane/feed"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// Stir gives an actor a turn, in which to look at its window.
type Stir struct{}

// Filler keeps a worker's Window of one lane filled. It belongs to the actor at the lane's TapPort.
// It is fed by the lane's leader or a follower that the leader names, but by any follower while it catches up, which then costs the leader nothing.
type Filler struct {
	env             actor.Env
	lane            model.LaneID
	window          *Window
	feed            subscription
	feeder, replica model.NodeID
	current         bool
	// Whole says that the feeder has room for whole entries, which come before their commit.
	Whole  bool
	shards feed.Shards
	// tail decides which entries enter the window before their commit, and pending are those.
	tail    fence.Tail
	pending []*entry
	// stirred are the copies that have something new to read.
	stirred feed.Shards
}

// NewFiller subscribes to nothing before some copy has a state.
func NewFiller(env actor.Env, lane model.LaneID, window *Window) *Filler {
	return &Filler{env: env, lane: lane, window: window, feed: subscription{env: env, lane: lane, session: env.Rand().Uint64()}}
}

// Follow takes the worker's shards, the replica that feeds it once it is current, and the one to catch up from.
func (f *Filler) Follow(shards feed.Shards, feeder, replica model.NodeID) {
	if f.shards, f.feeder, f.replica = shards, feeder, replica; shards == 0 {
		f.stop()
	}
}

// stop leaves it to the first copy that loads a checkpoint to say where the window begins.
func (f *Filler) stop() {
	f.feed.stop()
	f.undo(0)
	f.window.restart(0)
	f.current = false
}

// wanted returns the shards to be fed. A worker that gives up whole entries first lets those that it has run be committed, as it may have to compare them.
func (f *Filler) wanted() (_ feed.Shards, committedOnly bool) {
	whole := f.Whole && f.current && f.shards != 0 || feed.Whole(bits.OnesCount32(uint32(f.shards)))
	if whole || len(f.pending) > 0 {
		return feed.All(f.lane), !whole
	}
	return f.shards, false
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
	taken := fence.Feed{First: m.First, Entries: f.feed.take(m), Committed: m.Committed, Checks: m.Checks, Term: m.Term}
	before := f.tail.Committed()
	kept := f.tail.Take(taken, func(data []byte, term uint64) {
		e := readEntry(f.lane, data, feed.Shards(m.Shards))
		if e.term = term; term != 0 {
			e.fate.Store(pending)
		}
		f.window.add(e)
		f.pending, f.stirred = append(f.pending, e), f.stirred|e.concerns
	})
	for _, e := range f.pending[:f.tail.Committed()-before] {
		e.fate.Store(committed)
	}
	if f.pending = slices.Delete(f.pending, 0, int(f.tail.Committed()-before)); !kept {
		// Were the window to stay in the present, the replica would read the whole lane once for each copy.
		if f.undo(f.tail.Committed()); f.window.deserted(f.shards) {
			f.stop()
			return
		}
	}
	if f.tail.NeedsAgain(taken, f.feed.next) {
		f.feed.rewind(f.tail.Committed() + 1)
	}
	f.current = f.feed.next > m.Committed || f.current && f.feed.next+feed.NearEntries > m.Committed
}

// Answer answers a replica that would lead.
func (f *Filler) Answer(m *meshpb.Fence) *meshpb.Fenced {
	answer := f.tail.Answer(m)
	if f.current {
		answer.Shards = uint32(f.window.keepingUp())
	}
	return answer
}

// undo sends the copies that have run uncommitted entries back to their checkpoints, and goes on after a committed entry.
func (f *Filler) undo(after uint64) {
	if len(f.pending) > 0 {
		f.window.undo(f.pending)
		f.pending, f.stirred = nil, f.shards
	}
	f.tail.Reset(after)
}

// restart drops the window, and fills it again from an index.
func (f *Filler) restart(index uint64) {
	f.undo(index - 1)
	f.window.restart(index)
	f.feed.start(f.source(), index, f.window.span)
	f.stirred = f.shards
}

func (f *Filler) source() model.NodeID {
	if f.current {
		return f.feeder
	}
	return f.replica
}

func (f *Filler) room(unread uint64) uint64 { return f.window.span - min(f.window.span, unread) }

// Flush gives the feed more credit, and stirs the copies that have something to read. While the worker catches up,
// the credit follows the hindmost copy, since a replica must search the whole lane for each that is left behind.
func (f *Filler) Flush() {
	if wanted, committedOnly := f.wanted(); wanted != f.feed.shards || committedOnly != f.feed.committedOnly {
		if f.feed.shards, f.feed.committedOnly = wanted, committedOnly; f.feed.open() {
			f.feed.renew()
		}
	}
	switch copies := f.window.trim(f.shards); {
	case copies.beyond:
		f.restart(copies.foremost)
	case f.feed.open() && f.feed.replica != f.source():
		f.feed.start(f.source(), f.tail.Committed()+1, f.room(copies.leastUnread))
	case f.current:
		f.feed.allow(f.room(copies.leastUnread))
	default:
		f.feed.allow(f.room(copies.mostUnread))
	}
	for shard := range model.ShardsPerLane {
		if (f.stirred & f.shards).Has(shard) {
			f.env.Send(actor.Addr{Node: f.env.Self().Node, Port: actor.ShardPort(f.lane, shard)}, Stir{})
		}
	}
	f.stirred = 0
}

// Tick is called every TickEvery. It moves on by a step, so that no copy holds up those that catch up for long.
func (f *Filler) Tick() {
	f.feed.allow(min(f.room(f.window.trim(f.shards).leastUnread), f.window.span/4))
}

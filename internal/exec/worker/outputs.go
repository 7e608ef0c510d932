package worker

import (
	"errors"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/exec/worker/vouch"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// reviewEvery paces the look for outputs to repeat, while any is open.
	reviewEvery = 50 * time.Millisecond
	// vouchBytes closes one message to the gate.
	vouchBytes = 1 << 20
)

type reviewOutputs struct{}

// outputs is all that the cells have sent and the gate may still need. Nothing leaves a copy in any other way.
type outputs struct {
	book *vouch.Book
	// coverage is the book's, as of the last report.
	coverage *meshpb.Coverage
	// commands are encoded, and go with the next flush.
	commands [][]byte
}

// Crossing implements shard.Sink.
func (c *shardCopy) Crossing(in *model.Input, last bool) {
	k := c.outbox.add(in)
	c.subscriber.AddCrossing(in)
	c.outputs.book.AddCrossing(vouch.Crossing{Input: *in, Shelved: k.shelved, Last: last, Unkept: k.forgotten})
	// A cell that catches up would send much more before the next flush.
	if k.forgotten && !slices.Contains(c.governor.unstamped, model.CellID(in.Source)) {
		c.limitOutputs()
	}
}

// Output implements shard.Sink.
func (c *shardCopy) Output(out *meshpb.Output) {
	if out.Reservation == 0 {
		c.outputs.book.AddReply(out)
	} else if model.Epoch(out.Epoch) > c.subscriber.News.VerifiedAtStart {
		c.commands.note(out, c.env.Uptime())
		c.outputs.commands = append(c.outputs.commands, gate.EncodeCommand(out))
	}
}

// follow takes the manager's orders. A new leader's gate knows nothing, and the last one's relay may have died with commands in hand.
func (c *shardCopy) follow(next orders) {
	elected := next.term != c.orders.term
	c.orders, c.subscriber.Hurried, c.subscriber.Coming = next, next.hurried, next.coming
	if c.subscriber.SetReplica(next.replica); elected && c.subscriber.Restored() {
		c.outputs.book.SetTerm(next.term)
		c.tellManager()
		c.commands.windows = nil
		c.sendCommands()
	}
}

func (c *shardCopy) hearGate(m *meshpb.Passed) {
	switch {
	case !c.subscriber.Restored():
	case m.Refusal != "":
		c.giveUp(errors.New(m.Refusal))
	default:
		c.outputs.book.Hear(m, c.env.Uptime())
	}
}

// giveUp is for an output that cannot pass. Either a copy is damaged or its cell has met a bug, so this one derives its outputs anew.
func (c *shardCopy) giveUp(cause error) {
	c.env.Log().Error("a shard will start again from a checkpoint", "lane", c.lane, "shard", c.shard, "reason", cause)
	c.closeCells()
	c.subscriber.Stall(cause)
}

func (c *shardCopy) reviewOutputs() {
	if c.reviewing = false; !c.subscriber.Restored() {
		return
	}
	news := c.subscriber.News
	c.outputs.book.Forget(news.Settled, news.Delivered)
	if open, err := c.outputs.book.Review(c.env.Uptime(), news.Verified); err != nil {
		c.giveUp(err)
	} else if open {
		c.reviewSoon()
	}
}

func (c *shardCopy) reviewSoon() {
	if !c.reviewing {
		c.reviewing = true
		actor.OnBeat(c.env, reviewEvery, reviewOutputs{})
	}
}

func (c *shardCopy) sendOutputs() {
	o := &c.outputs
	all := c.vouches(o.commands)
	if err := o.book.Runs(c.env.Uptime(), c.orders.terse, all.add); err != nil {
		c.governor.lost = err
		return
	}
	for _, m := range all.messages {
		if m.AheadTerm, m.AheadIndex = c.subscriber.Ahead(); len(m.Runs) > 0 {
			c.reviewSoon()
		}
		c.toLeader(m)
	}
	o.commands = nil
	c.limitOutputs()
}

// vouches cuts runs and commands into messages, since all of a shard's may be more than the mesh carries in one.
type vouches struct {
	of       *shardCopy
	messages []*meshpb.Vouch
	// size is about that of the last.
	size int
}

func (c *shardCopy) vouches(commands [][]byte) vouches {
	all := vouches{of: c}
	for _, command := range commands {
		m := all.roomFor(len(command))
		m.Commands = append(m.Commands, command)
	}
	return all
}

func (v *vouches) roomFor(bytes int) *meshpb.Vouch {
	if len(v.messages) == 0 || v.size >= vouchBytes {
		v.messages, v.size = append(v.messages, &meshpb.Vouch{Shard: uint32(v.of.shard), Coverage: v.of.outputs.coverage}), 0
	}
	v.size += bytes
	return v.messages[len(v.messages)-1]
}

func (v *vouches) add(run *gate.Run) {
	const headBytes, outputBytes, usualRuns = 24, 16, 4
	m := v.roomFor(headBytes + outputBytes*len(run.Marks) + totalSize(run.Bodies))
	if m.Runs == nil {
		m.Runs, m.Bodies = make([]byte, 0, usualRuns*headBytes), make([][]byte, 0, usualRuns*min(len(run.Bodies), 1))
	}
	run.AddTo(m)
}

// vouchSize is about the size of the message, and cheaper to find.
func vouchSize(m *meshpb.Vouch) int { return len(m.Runs) + totalSize(m.Bodies) + totalSize(m.Commands) }

func totalSize(bodies [][]byte) (size int) {
	for _, body := range bodies {
		size += len(body)
	}
	return size
}

// limitOutputs has the cells wait that have too much on its way.
func (c *shardCopy) limitOutputs() {
	if cells := c.outputs.book.Throttled(c.governor.pool.Jammed()); !slices.Equal(cells, c.governor.unstamped) {
		c.governor.unstamped = cells
		c.throttle()
		c.runSoon()
	}
}

// tellManager brings the coverage up to date, and gives the manager what its next hello says of this copy.
func (c *shardCopy) tellManager() {
	o, news := &c.outputs, c.subscriber.News
	o.book.Forget(news.Settled, news.Delivered)
	s := standing{of: c.placed, bytes: c.governor.bytes, crossingBytes: int64(o.book.CrossingBytes())}
	s.stamped, o.coverage = o.book.Progress(c.complete())
	c.env.Send(actor.Addr{Node: c.env.Self().Node, Port: actor.PortMain}, s)
}

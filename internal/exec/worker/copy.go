package worker

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/exec/copies"
	"github.com/reprise-grid/reprise/internal/exec/worker/vouch"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/history/cache"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// sliceFuel is about half a millisecond: the longest that an output or a new
	// input waits for the cells that are running.
	sliceFuel = 500_000
	// loadPeriod is the time over which a copy's share of a core is measured.
	loadPeriod = 2 * time.Second
)

// orders tell a copy its part, and are sent again when they change.
type orders struct {
	leader, replica                  model.NodeID
	term                             uint64
	uploader, terse, hurried, coming bool
}

type (
	dismiss   struct{}
	dismissed struct{}
	copyTick  struct{}
	runMore   struct{}
)

// shardCopy is the actor that runs one copy of a shard. It is the
// copies.Machine that takes the feed, and the shard.Sink that takes the results.
type shardCopy struct {
	env        actor.Env
	lane       model.LaneID
	shard      int
	orders     orders
	placed     *placedCopy // only a name for the manager; never read here
	programs   *cell.Programs
	telemetry  *cache.Writer
	subscriber *copies.Subscriber

	cells    *shard.Governed
	outbox   outbox
	errands  *errands
	governor governor

	outputs  outputs
	commands commandSender
	// running and reviewing say that a runMore or a reviewOutputs is to come.
	running, reviewing, leaving, hasRun bool

	loadSince, busy time.Duration
	millicores      int
	// marked is the epoch of the latest marker, and rested the latest in which nothing light was left to run.
	marked, rested model.Epoch
}

func newShardCopy(env actor.Env, lane model.LaneID, index int, o orders, placed *placedCopy, window *copies.Window,
	programs *cell.Programs, writer *cache.Writer, means means,
) *shardCopy {
	c := &shardCopy{env: env, lane: lane, shard: index, orders: o, placed: placed, programs: programs, telemetry: writer, loadSince: env.Uptime()}
	c.subscriber = copies.New(env, lane, index, window, o.replica, c, c.toLeader)
	c.subscriber.Hurried, c.subscriber.Coming = o.hurried, o.coming
	c.startGoverning(means)
	actor.OnBeat(env, copies.TickEvery, copyTick{})
	return c
}

// toLeader sends the frequent messages by way of the tap.
func (c *shardCopy) toLeader(msg any) {
	switch msg.(type) {
	case *meshpb.Vouch, *meshpb.Report:
		c.env.Send(actor.Addr{Node: c.env.Self().Node, Port: actor.TapPort(c.lane)}, msg)
	default:
		c.env.Send(actor.Addr{Node: c.orders.leader, Port: actor.LanePort(c.lane)}, msg)
	}
}

func (c *shardCopy) Receive(from actor.Addr, msg any) {
	if done, ok := msg.(errandDone); ok {
		c.governor.lost = done.err
		c.restartIfLost()
		c.guard(func() { done.then(done.took) })
		return
	}
	c.guard(func() { c.receive(from, msg) })
}

func (c *shardCopy) receive(from actor.Addr, msg any) {
	if c.leaving || c.subscriber.Receive(from, msg) {
		return
	}
	switch msg := msg.(type) {
	case runMore:
		c.running = false
	case retryHeld:
		if c.governor.retrying = false; c.subscriber.Restored() {
			c.cells.Retry()
		}
	case *meshpb.GetProgress:
		c.tellProgress(from, msg)
	case *meshpb.Passed:
		c.hearGate(msg)
	case *meshpb.ReportAck:
		c.subscriber.Acknowledged(msg)
	case reviewOutputs:
		c.reviewOutputs()
	case copyTick:
		actor.OnBeat(c.env, copies.TickEvery, copyTick{})
		c.tick()
	case orders:
		c.follow(msg)
	case dismiss:
		c.leaving = true
		c.closeCells()
		c.governor.pool.Release(&c.governor)
		c.telemetry.Flush(c.env)
	}
}

// leave stops a dismissed copy, once none of its cells is away.
func (c *shardCopy) leave() {
	if c.governor.errands == 0 {
		c.env.Send(actor.Addr{Node: c.env.Self().Node, Port: actor.PortMain}, dismissed{})
		c.env.Stop()
	}
}

func (c *shardCopy) Flush() { c.guard(c.flush) }

func (c *shardCopy) flush() {
	if c.leaving {
		c.leave()
		return
	}
	left := c.subscriber.Draw()
	if !c.subscriber.Restored() {
		return
	}
	began := c.env.Uptime()
	if !c.subscriber.Deciding() && c.cells.Run(sliceFuel) {
		c.runSoon()
	}
	c.busy += c.env.Uptime() - began
	if c.governor.lost != nil {
		return
	}
	c.govern()
	if !left && c.cells.Rested() {
		c.rested = c.marked
	}

	if c.commands.due() {
		c.sendCommands()
	}
	if c.sendOutputs(); c.governor.lost != nil {
		return
	}
	if complete := c.complete(); c.subscriber.ReportDue(complete) {
		c.tellManager()
		c.telemetry.Flush(c.env)
		c.subscriber.Report(copies.Status{
			Complete: complete, Coverage: c.outputs.coverage, Wake: c.cells.Wake(), Millicores: c.millicores, Rested: c.rested,
		})
		c.subscriber.Upload(c.orders.uploader, complete)
	}
	if c.subscriber.Flush(); left && c.subscriber.HasRoom() {
		c.runSoon()
	}
}

// complete returns the epoch through which the cells are done, with inputs that are all committed.
func (c *shardCopy) complete() model.Epoch { return min(c.cells.Complete(), c.subscriber.Firm()) }

func (c *shardCopy) runSoon() {
	if !c.running {
		c.running = true
		c.env.Send(c.env.Self(), runMore{})
	}
}

// Brief implements actor.Brief. Loading a checkpoint takes long, and a copy with a backlog, or with outputs on the disk, needs a thread of its own.
func (c *shardCopy) Brief() bool {
	return c.subscriber.Restored() && !c.running && c.outbox.onDisk == 0 && (c.outputs.book == nil || c.outputs.book.OnDisk() == 0)
}

func (c *shardCopy) tick() {
	c.subscriber.Tick()
	if !c.subscriber.Restored() {
		return
	}
	c.outbox.trim()
	c.review()
	c.tellManager()
	c.subscriber.Upload(c.orders.uploader, c.cells.Complete())
	now := c.env.Uptime()
	c.sendCommands()
	if elapsed := now - c.loadSince; elapsed >= loadPeriod {
		c.millicores, c.busy, c.loadSince = int(1000*c.busy/elapsed), 0, now
	}
}

func (c *shardCopy) Restore(_ model.Epoch, checkpoint *journalpb.ShardCheckpoint) error {
	return c.RestoreStaged(stored.Memory(checkpoint.State), stored.Memory(checkpoint.Outbox))
}

func (c *shardCopy) RestoreStaged(state, outboxed stored.Bytes) (err error) {
	if c.hasRun {
		c.programs.Forget() // The last run may have gone wrong by a flipped bit in a decoded program.
	}
	c.hasRun = true
	c.closeCells()
	news := c.subscriber.News
	c.outputs = outputs{book: vouch.New(c.outbox.purse, c.orders.term, news.Origin)}
	c.outputs.book.Shelve = c.governor.shelve
	c.outputs.book.Forget(news.Settled, news.Delivered)
	_, c.outputs.coverage = c.outputs.book.Progress(0)
	c.governor.bytes = state.Size()
	defer c.governor.pool.Release(&c.governor)
	var cells *shard.Set
	if bug := c.errands.contain(func() { cells, err = shard.Open(state, c.programs, c) }); bug != nil || err != nil {
		return cmp.Or(bug, err)
	}
	cells.PaceCommands()
	c.commands = commandSender{freshAt: c.env.Uptime()}
	c.cells = cells.Govern(&c.governor)
	c.throttle()
	return unpack(outboxed, c.Crossing)
}

func (c *shardCopy) Advance(marker model.Seal, in *model.Input) error {
	c.outbox.advance(marker)
	c.marked = marker.Epoch
	c.commands.markedAt, c.commands.freshAt = marker.Time, c.env.Uptime()
	return c.cells.Push(in)
}

func (c *shardCopy) Push(in *model.Input) error {
	if c.cells.Unfinished() > farBehind {
		in.Body = bytes.Clone(in.Body) // or an input that waits would keep its whole message, which no backlog counts
	}
	return c.cells.Push(in)
}

func (c *shardCopy) Block(d model.CellDigest, records []byte) {
	c.subscriber.AddDigest(d)
	if c.orders.uploader {
		c.telemetry.Add(c.env, d, records)
	}
}

// Checkpoint keeps none that could not be loaded, so the shard's last good one stays its latest.
func (c *shardCopy) Checkpoint(epoch model.Epoch, state shard.State) {
	if c.subscriber.Troubles.Saving = nil; state.Unloadable != 0 {
		state.Stored = nil
		c.subscriber.Troubles.Saving = fmt.Errorf("the state of %v could not be loaded again; please report this, and cancel that job", state.Unloadable)
		c.env.Log().Error("a checkpoint is skipped", "epoch", epoch, "error", c.subscriber.Troubles.Saving)
	}
	c.subscriber.AddHashedCheckpoint(state.Stored, state.Sum, &c.outbox)
}

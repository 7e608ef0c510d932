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
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/history/cache"
	"github.com/reprise-grid/reprise/internal/journal/replies"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// sliceFuel is about half a millisecond: the longest that an output or a new
	// input waits for the cells that are running.
	sliceFuel = 500_000
	// keptCrossings is the most room that a copy makes for its next batch, by the size of the last.
	keptCrossings = 1024
	// loadPeriod is the time over which a copy's share of a core is measured.
	loadPeriod = 2 * time.Second
)

// orders tell a copy its part, and are sent again when they change.
type orders struct {
	leader, replica   model.NodeID
	uploader, standby bool
	quarantined       model.CellID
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
	orders     orders
	placed     *placedCopy // only a name for the manager; never read here
	programs   *cell.Programs
	telemetry  *cache.Writer
	subscriber *copies.Subscriber

	cells    *shard.Governed
	outbox   outbox
	parked   parked
	errands  *errands
	governor governor
	// What the cells have sent since the last Flush, and what quarantine holds back.
	ready, held      sent
	unsure           unsure
	replies          *replies.Sender
	undelivered      undelivered
	questions        questions
	addressees       addressees
	running, leaving bool

	commands commandSender
	twinning twinning

	loadSince, busy time.Duration
	millicores      int
}

type sent struct {
	crossings []crossing
	outputs   []*meshpb.Output
}

func newShardCopy(env actor.Env, lane model.LaneID, index int, o orders, placed *placedCopy,
	programs *cell.Programs, writer *cache.Writer, means means,
) *shardCopy {
	c := &shardCopy{env: env, lane: lane, orders: o, placed: placed, programs: programs, telemetry: writer, loadSince: env.Uptime()}
	c.subscriber = copies.New(env, lane, index, o.replica, c, func(msg any) {
		env.Send(actor.Addr{Node: c.orders.leader, Port: actor.LanePort(lane)}, msg)
	})
	c.subscriber.SetStandby(o.standby)
	c.startGoverning(means)
	actor.OnBeat(env, copies.TickEvery, copyTick{})
	return c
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
			c.unpark()
		}
	case *meshpb.GetProgress:
		c.tellProgress(from, msg)
	case *meshpb.OutputsTaken:
		c.confirmReplies(from, msg)
	case *meshpb.Delivered:
		c.deliveredElsewhere(msg)
	case refusal:
		c.refused(msg)
	case throttle:
		c.governor.unstamped = msg
		c.throttle()
	case copyTick:
		actor.OnBeat(c.env, copies.TickEvery, copyTick{})
		c.tick()
	case orders:
		if msg.quarantined != c.orders.quarantined {
			c.ready.crossings = append(c.ready.crossings, c.held.crossings...)
			c.ready.outputs = append(c.ready.outputs, c.held.outputs...)
			c.held = sent{}
		}
		c.orders = msg
		c.setReplica(msg.replica)
		c.subscriber.SetStandby(msg.standby)
	case dismiss:
		c.leaving = true
		c.closeCells()
		c.governor.pool.Release(&c.governor)
		c.telemetry.Flush(c.env)
	default:
		c.receiveAboutTwins(from, msg)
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

	complete := c.complete()
	report := c.subscriber.ReportDue(complete)
	c.ready.crossings = c.twinning.siftCrossings(c.ready.crossings, c.env.Uptime())
	c.ready.crossings = c.unsure.sift(c.ready.crossings, c.lane, c.subscriber)
	if report || len(c.ready.crossings) > 0 {
		c.handOver(complete)
	}
	if c.commands.due() {
		c.sendCommands()
	}
	c.holdOutputs()
	c.sendOutputs()
	if report {
		c.telemetry.Flush(c.env)
		c.subscriber.Report(copies.Status{Complete: c.reportable(complete), Delivered: c.undelivered.delivered(), Wake: c.cells.Wake(), Millicores: c.millicores})
		c.subscriber.Upload(c.orders.uploader, complete)
	}
	c.subscriber.Flush()
}

func (c *shardCopy) runSoon() {
	if !c.running {
		c.running = true
		c.env.Send(c.env.Self(), runMore{})
	}
}

// complete returns the epoch through which the cells are done, on committed entries alone.
func (c *shardCopy) complete() model.Epoch { return c.subscriber.Confirmed(c.cells.Complete()) }

// Brief implements actor.Brief. Loading a checkpoint takes long, and a copy with a backlog, or with crossings on the disk, needs a thread of its own.
func (c *shardCopy) Brief() bool {
	return c.subscriber.Restored() && !c.running && c.outbox.onDisk == 0
}

func (c *shardCopy) handOver(complete model.Epoch) {
	complete = c.twinning.complete(c.parked.complete(complete))
	for i := range c.held.crossings {
		complete = min(complete, c.held.crossings[i].Epoch-1)
	}
	for i := range c.unsure {
		complete = min(complete, c.unsure[i].Epoch-1)
	}
	c.env.Send(actor.Addr{Node: c.env.Self().Node, Port: actor.PortMain},
		&crossings{
			of: c.placed, lane: c.lane, session: c.subscriber.Session(), basis: c.subscriber.Basis(),
			batch: c.ready.crossings, complete: complete, bytes: c.governor.bytes,
		})
	c.ready.crossings = make([]crossing, 0, min(len(c.ready.crossings)*5/4, keptCrossings))
}

func (c *shardCopy) tick() {
	c.subscriber.Tick()
	if !c.subscriber.Restored() {
		return
	}
	if c.outbox.trim(); len(c.parked.jamming) > 0 {
		c.parked.jamming = nil
		c.throttle()
	}
	if c.replies.Waiting() {
		c.probeReplies()
	}
	c.review()
	c.reviewReplies()
	c.subscriber.Upload(c.orders.uploader, c.complete())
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
	c.closeCells()
	c.inheritReplies()
	c.questions, c.addressees = questions{}, addressees{}
	c.replies = replies.NewSender(c.env, false) // The last one's may rest on entries that are lost.
	c.governor.bytes = state.Size()
	defer c.governor.pool.Release(&c.governor)
	var cells *shard.Set
	if bug := c.errands.contain(func() { cells, err = shard.Open(state, c.programs, c) }); bug != nil || err != nil {
		return cmp.Or(bug, err)
	}
	cells.PaceCommands()
	c.commands, c.twinning = commandSender{freshAt: c.env.Uptime()}, twinning{}
	c.cells = cells.Govern(&c.governor)
	c.throttle()
	return unpack(outboxed, c.Crossing)
}

func (c *shardCopy) Advance(marker model.Seal, in *model.Input) error {
	c.outbox.advance(marker)
	c.undelivered.advance(marker)
	c.twinning.advance(marker)
	c.questions.epoch = marker.Epoch
	c.commands.markedAt, c.commands.freshAt = marker.Time, c.env.Uptime()
	return c.cells.Push(in)
}

func (c *shardCopy) Push(in *model.Input) error {
	c.questions.note(in, c.subscriber.News.VerifiedAtStart)
	if c.cells.Unfinished() > farBehind {
		in.Body = bytes.Clone(in.Body) // or an input that waits would keep its whole message, which no backlog counts
	}
	return c.cells.Push(in)
}

// destination returns where something that a cell sends should go.
func (c *shardCopy) destination(from model.CellID) *sent {
	if from == c.orders.quarantined {
		return &c.held
	}
	return &c.ready
}

func (c *shardCopy) Output(out *meshpb.Output) {
	if c.addressees.note(out); c.sends(out) {
		to := c.destination(model.CellID(out.Cell))
		to.outputs = append(to.outputs, out)
		c.commands.note(out, c.env.Uptime())
	}
}

func (c *shardCopy) Block(d model.CellDigest, records []byte) {
	c.subscriber.AddDigest(d)
	c.twinning.testimony.note(d, records)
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

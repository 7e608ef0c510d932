package lane

import (
	"cmp"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/placement"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/fair"
)

const (
	// idleCheckpoints is how many periods pass between checkpoints while nothing happens.
	idleCheckpoints = 120
	// Every shard keeps the first checkpoint of each lastingEvery, about 73 minutes. As a power of two, it picks one that most keep anyway.
	lastingEvery = model.Time(1 << 42)
	// maxUnsealed entries may be uncommitted before seals pause.
	maxUnsealed = 64
	// Past maxUnchained epochs without a hash, about three hours, epochs are as long as idle ones: every replica keeps something of each.
	maxUnchained = 1 << 20
	// A new leader waits rosterTicks to hear from every worker before it moves any.
	rosterTicks = int(2500 * time.Millisecond / leaderTickEvery)
	// goneTicks without word, a worker leaves the roster.
	goneTicks = int(6 * time.Second / leaderTickEvery)
)

// controlDuties are those of the control lane's leader. Its fields include
// what is proposed and not yet committed.
type controlDuties struct {
	*leader
	topology *journalpb.Topology
	seal     model.Seal
	helm     helm
	calendar calendar
	// sealedAt is when the latest seal was due, and timerAt when the timer will next fire.
	sealedAt, timerAt time.Duration

	checkpointTime  model.Time
	checkpointEpoch model.Epoch
	// changed says that the cluster has been busy since the last checkpoint.
	changed        bool
	wantCheckpoint []actor.Addr

	chain chain

	roster     placement.Roster
	rosterWait int
	unbalanced bool
	// room is the roster's, as of the last tick; 0 before the first.
	room      int64
	crowding  []string
	spreading spreading
	rushes    rushes
	intake    intake
}

func newControlDuties(l *leader) *controlDuties {
	c := &controlDuties{
		leader: l, topology: l.ledger.Topology, seal: l.ledger.Seal, checkpointTime: l.ledger.CheckpointTime,
		helm:  helm{logicalClock: &l.logical},
		chain: chain{epoch: l.ledger.Chained, hash: l.ledger.Hash, divergences: l.ledger.Divergences},
	}
	l.logical.doubted = l.logical.doubted || c.seal.Doubted
	if c.topology == nil {
		c.topology = l.Topology
		l.record(model.KindTopology, c.topology)
	}
	return c
}

func (c *controlDuties) receive(from actor.Addr, msg any) {
	if m, ok := msg.(*meshpb.Enlist); ok && from.Node.Role() == model.Worker {
		c.enlist(from.Node, m)
	}
	if m, ok := msg.(*meshpb.GetTime); ok && c.helm.steered {
		if c.watchForSleep(); !c.sleep.waking {
			c.env.Send(from, &meshpb.Time{Question: m, Time: int64(c.logical.now(c.env.Uptime()))})
		}
	}
	if from.Node.Role() != model.Journal {
		return
	}
	switch m := msg.(type) {
	case *meshpb.GridAnswer:
		c.heardCancelling(from.Node, m.Answer)
	case *journalpb.Overload:
		c.journalCeilings(from.Node, m)
	case FirstWindow:
		c.calendar.FirstWindow = m
	case LiveJobs:
		c.intake.live = fair.Tally(m)
	case *meshpb.TakeCheckpoint:
		c.wantCheckpoint, c.busyUntil = append(c.wantCheckpoint, from), c.env.Uptime()+busyFor
	case *meshpb.GetSealed:
		c.env.Send(from, &meshpb.Sealed{
			Epoch: uint64(c.ledger.Seal.Epoch), ChainedEpoch: uint64(c.ledger.Chained), Problems: c.problems(), Topology: c.ledger.Topology,
			Shortage:    c.shortage(),
			WrongClocks: c.wrongClocks(),
			SilentLanes: c.silentLanes(),
		})
	case *meshpb.SetTopology:
		if next, err := NextTopology(c.topology, m.Topology, c.epoch); err == nil && c.admitting() {
			if m.Author != nil { // It goes first, so that no topology is committed without it.
				c.control(&journalpb.Control{Kind: &journalpb.Control_ChangeTopology{ChangeTopology: m.Request}, Author: m.Author})
			}
			c.topology, c.unbalanced = next, true
			c.record(model.KindTopology, next)
			c.tellRemovedAgents()
		}
		c.answerOnCommit(from, c.topology)
	}
}

// control adds an input for the grid in this node's own name.
func (c *controlDuties) control(control *journalpb.Control) {
	c.add(&model.Input{Kind: model.KindControl, Source: model.SourceOf(c.env.Self().Node, 0), Body: model.Marshal(control)})
}

func (c *controlDuties) flush() {
	c.extendChain()
	now, period := c.env.Uptime(), idleEpoch
	if c.busy(now) && c.raft.Writable() && c.epoch-c.chain.epoch < maxUnchained {
		period, c.changed = cmp.Or(c.Epoch, DefaultEpoch), true
	}
	if due := c.sealedAt + period; now >= due && c.raft.Pending() < maxUnsealed && c.trySeal() {
		// Keeping to the beat stops the timer's lateness from stretching epochs.
		if c.sealedAt = now; now-due < period/2 {
			c.sealedAt = due
		}
	}
	if due := c.sealedAt + period; due > now && (c.timerAt <= now || due < c.timerAt) {
		c.timerAt = due
		c.env.After(due-now, wakeUp{})
	}
}

func (c *controlDuties) busy(now time.Duration) bool {
	for _, r := range c.reports {
		if r != nil && r.Busy && now < r.at+2*busyFor {
			return true
		}
	}
	return now < c.busyUntil
}

func (c *controlDuties) trySeal() bool {
	wall, uptime := c.wallTime()
	if c.sleep.waking && !wall.known {
		return false
	}
	first := !c.helm.steered || c.sleep.waking
	c.sleep.waking = false
	now, known := c.helm.steer(wall, c.seal.Time, uptime)
	if !known {
		return false
	}
	if first {
		c.tellClocks()
	}
	c.endEarlierRules()
	next := model.Seal{
		Epoch: c.epoch + 1, Time: now, Lanes: len(c.topology.Lanes) - 1,
		Semantics: c.semantics(), Settled: max(c.seal.Settled, c.settled()), Chained: c.chain.epoch, Doubted: c.helm.doubted,
	}
	if c.checkpointTime == 0 {
		c.checkpointTime = next.Time
	}
	period := c.checkpointPeriod(model.Time(cmp.Or(c.CheckpointEvery, DefaultCheckpointEvery)))
	if !c.changed {
		period *= idleCheckpoints
	}
	// Checkpoints are not piled on a cluster that has yet to verify the last one.
	if len(c.wantCheckpoint) > 0 || next.Time >= c.checkpointTime+period && c.chain.epoch >= c.checkpointEpoch {
		hourly := next.Time/lastingEvery != c.checkpointTime/lastingEvery
		next.Lasting = hourly || len(c.wantCheckpoint) > 0
		next.Checkpoint, c.checkpointTime, c.checkpointEpoch, c.changed = true, next.Time, next.Epoch, false
	}
	c.proposeSeal(next)
	c.recordSwitch()
	for _, to := range c.wantCheckpoint {
		c.answerOnCommit(to, &meshpb.Sealed{Epoch: uint64(next.Epoch), ChainedEpoch: uint64(c.ledger.Chained)})
	}
	c.wantCheckpoint = nil
	return true
}

func (c *controlDuties) proposeSeal(seal model.Seal) {
	c.seal = seal
	in := seal.Input(model.KindSeal)
	c.beginEpoch(seal, in.Append(nil))
}

func (c *controlDuties) enlist(node model.NodeID, m *meshpb.Enlist) {
	if c.roster.Len() == 0 && len(m.Lanes) > 0 {
		c.rosterWait = rosterTicks
	}
	w, isNew := c.roster.Enlist(node, m.Lanes)
	reseated := w.Review(c.env.Uptime(), isNew, func(lane uint32) placement.Standing { return c.standing(node, lane) })
	c.unbalanced, w.Share, w.Crowding = c.unbalanced || isNew || reseated, int64(m.ShareBytes), m.Crowding
	w.Cores, w.Holdings = int(m.Cores), make(map[string]int64, len(m.Holdings))
	for _, holding := range m.Holdings {
		w.Holdings[holding.Owner] = int64(holding.Bytes)
	}
	c.sendRoster(w)
}

func (c *controlDuties) sendRoster(w *placement.Enlisted) {
	c.env.Send(actor.Addr{Node: w.Node, Port: actor.PortMain}, &meshpb.Roster{Lanes: w.Lanes, TopologyVersion: c.topology.Version})
}

func (c *controlDuties) tick() {
	c.timeCommits()
	c.askCancelling()
	c.demoteSlowWorkers()
	c.advise(0, func(model.NodeID) bool { return false })
	c.unbalanced = c.roster.Age(goneTicks) || c.unbalanced
	c.room, c.crowding = c.roster.Room(c.topology.Drained), c.roster.Crowding()
	if c.rosterWait > 0 {
		c.staffNewLanes()
		if c.rosterWait--; c.rosterWait == 0 {
			c.adoptLoans()
		}
	} else if c.unbalanced {
		c.unbalanced = false
		for _, w := range c.roster.Balance(len(c.topology.Lanes)-1, c.topology.Drained) {
			c.sendRoster(w)
		}
	}
	c.spreadLoad()
	c.rushes.tick(c.roster.Cores(), c.env.Uptime())
}

package control

import (
	"cmp"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
)

const (
	// DefaultCheckpointEvery is the usual logical time between checkpoints while the cluster is busy.
	DefaultCheckpointEvery = 30 * time.Second
	// idleCheckpoints is how many periods pass between checkpoints while nothing happens.
	idleCheckpoints = 120
	// Every shard keeps the first checkpoint of each lastingEvery, about 73 minutes. As a power of two, it picks one that most keep anyway.
	lastingEvery = model.Time(1 << 42)
	// maxUnsealed entries may be uncommitted before seals pause.
	maxUnsealed = 64
	// Past maxUnchained epochs without a hash, about three hours, epochs are as long as idle ones: every replica keeps something of each.
	maxUnchained = 1 << 20
)

// StepsLeft comes from the leader's own grid, at each tick while it has work that goes by epochs.
type StepsLeft struct{}

// sealDue only makes Flush look at the time.
type sealDue struct{}

func (c *Leader) sealIfDue() {
	now, period := c.env.Uptime(), logbook.IdleEpoch
	if c.busy(now) && c.log.Raft.AboveReserve() && c.writer.Epoch-c.chain.epoch < maxUnchained {
		period, c.changed = cmp.Or(c.settings.Epoch, logbook.DefaultEpoch), true
	}
	if due := c.sealedAt + period; now >= due && c.log.Raft.Pending() < maxUnsealed && c.trySeal() {
		// Keeping to the beat stops the timer's lateness from stretching epochs.
		if c.sealedAt = now; now-due < period/2 {
			c.sealedAt = due
		}
	}
	if due := c.sealedAt + period; due > now && (c.timerAt <= now || due < c.timerAt) {
		c.timerAt = due
		c.env.After(due-now, sealDue{})
	}
}

func (c *Leader) busy(now time.Duration) bool {
	for _, r := range c.standby.reports {
		if r != nil && r.Busy && now < r.at+2*logbook.BusyFor {
			return true
		}
	}
	return c.writer.Busy()
}

func (c *Leader) trySeal() bool {
	now, known := c.pilot.Next(c.seal, c.topology)
	if !known {
		return false
	}
	switches := !c.writer.Switched()
	c.endEarlierRules()
	next := model.Seal{
		Epoch: c.writer.Epoch + 1, Time: max(now, c.seal.Time+1), Lanes: len(c.topology.Lanes) - 1,
		Semantics: c.writer.Semantics(), Settled: max(c.seal.Settled, c.settled()), Chained: c.chain.epoch, Doubted: c.pilot.Doubted(),
	}
	next.Leapt = rules.Of(next).OutwaitsLeaps() && c.pilot.LeaptSince(c.seal)
	if c.checkpointTime == 0 {
		c.checkpointTime = next.Time
	}
	period := c.standby.checkpointPeriod(model.Time(cmp.Or(c.settings.CheckpointEvery, DefaultCheckpointEvery)))
	if !c.changed {
		period *= idleCheckpoints
	}
	// Checkpoints are not piled on a cluster that has yet to verify the last one.
	// One at a switch spares later starts the older checkpoints, of which the oldest have no digest to be checked against.
	wanted := len(c.wantCheckpoint) > 0 || switches
	if wanted || next.Time >= c.checkpointTime+period && c.chain.epoch >= c.intake.checkpointEpoch {
		hourly := next.Time/lastingEvery != c.checkpointTime/lastingEvery
		next.Lasting = hourly || wanted
		next.Checkpoint, c.checkpointTime, c.intake.checkpointEpoch, c.changed = true, next.Time, next.Epoch, false
	}
	if c.topology.Semantics == next.Semantics {
		c.proposeSeal(next)
	} else {
		c.proposeSwitch(next)
	}
	for _, to := range c.wantCheckpoint {
		c.writer.AnswerOnCommit(to, &meshpb.Sealed{Epoch: uint64(next.Epoch), ChainedEpoch: uint64(c.log.Ledger.Chained)})
	}
	c.wantCheckpoint = nil
	return true
}

// proposeSeal begins an entry with a seal, and with any inputs that must not be parted from it.
func (c *Leader) proposeSeal(seal model.Seal, with ...*model.Input) {
	c.seal = seal
	first := seal.Input(model.KindSeal)
	packed := first.Append(nil)
	for _, in := range with {
		packed = in.Append(packed)
	}
	c.desk.BeginEpoch(seal, packed)
}

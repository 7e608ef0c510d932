package sim

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

const (
	year = 365 * 24 * time.Hour
	// mostAhead is how far logical time may be ahead of true time. No run is long enough for it to follow a wrong clock further.
	mostAhead = 6 * time.Second
	// frozenSeals in a row that are next to no time apart mean that logical time stands still.
	frozenSeals = 4
)

// clocks is what a run knows of its logical time.
type clocks struct {
	last   model.Time
	frozen int
	// skipped is time that a test has let pass without simulating it.
	skipped time.Duration
	// restarted has a journal node for each of its restarts, and believable says that their clocks have been an hour ahead.
	restarted  []model.NodeID
	believable bool
	// lead is the most that a seal has been ahead of the run's own time. The latest jump added leapt to that, at leaptAt.
	lead, leapt, leaptAt time.Duration
	// measuredFrom is the first seal's time, plus all that later ones need not have measured. lastSeal is the time of the latest.
	measuredFrom, lastSeal model.Time
}

// checkLeap demands that logical time gain on the run's own only at seals that say so, since a wait for an agent trusts all others.
func (w *world) checkLeap(seal model.Seal) {
	const smallSteps = 250 * time.Millisecond
	c := &w.clocks
	if c.lastSeal == 0 || seal.Leapt || !rules.Of(seal).OutwaitsLeaps() {
		c.measuredFrom += seal.Time - c.lastSeal
	}
	c.lastSeal = seal.Time
	if gain := time.Duration(seal.Time-c.measuredFrom) - w.net.Now(); gain > smallSteps {
		w.violated(Containment, "logical time has gained %v by epoch %d, and no seal says so", gain, seal.Epoch)
	}
}

// noteLead follows each seal.
func (w *world) noteLead() {
	c, now := &w.clocks, w.net.Now()
	gain := max(time.Duration(c.last-simnet.Origin)-now-c.lead, 0)
	if c.lead += gain; gain > time.Duration(grid.Lead) && w.majorityRestarted() {
		c.leapt, c.leaptAt = gain, now
	}
}

// knowableTime is that of the latest seal. For one lease it leaves out a start's jump ahead of true time, of which no agent need have heard.
func (w *world) knowableTime() model.Time {
	if c := &w.clocks; w.net.Now() < c.leaptAt+time.Duration(model.Lease) {
		return c.last - model.Time(c.leapt)
	}
	return w.clocks.last
}

func (w *world) trueTime() model.Time {
	return simnet.Origin + model.Time(w.net.Now()+w.clocks.skipped)
}

func (w *world) setClocks(skew time.Duration, nodes []*simnet.Node) {
	for _, n := range nodes {
		n.Skew = skew
	}
}

// jumpClocks steps every clock, or those of the journal nodes or of the agents. A new cluster has nothing but those clocks to go by,
// so they jump only once it runs.
func (w *world) jumpClocks() (model.NodeID, func()) {
	nodes := pick(w.rand, w.machines(), w.machines()[:len(w.journals)], w.agents)
	skew := pick(w.rand, time.Hour, year) * pick[time.Duration](w.rand, 1, -1)
	if w.clocks.last == 0 {
		return 0, func() {}
	}
	w.setClocks(skew, nodes)
	w.clocks.believable = w.clocks.believable || skew == time.Hour && nodes[0] == w.journals[0].Node
	return 0, func() { w.setClocks(0, nodes) }
}

// allowStop takes a time that is an hour ahead for true from then on, if a majority may have started afresh with such clocks. It cannot tell them from a stop.
func (w *world) allowStop(now model.Time) {
	c := &w.clocks
	if c.believable && c.skipped == 0 && w.majorityRestarted() && (time.Duration(now-w.trueTime())-time.Hour).Abs() <= mostAhead {
		c.skipped = time.Hour
	}
}

// majorityRestarted reports whether that may be so. In a cluster that has yet to grow, fewer restarts will do, if they are of the control lane's own replicas.
func (w *world) majorityRestarted() bool {
	replicas, own := w.latestTopology().Lanes[model.ControlLane].Replicas, 0
	for _, id := range replicas {
		if slices.Contains(w.clocks.restarted, model.NodeID(id)) {
			own++
		}
	}
	return 2*own > len(replicas) || 2*len(w.clocks.restarted) > max(len(replicas), w.replicas)
}

// checkTime is given the time of the latest seal after each entry that has one.
func (w *world) checkTime(sealed model.Time) {
	c := &w.clocks
	if c.frozen++; time.Duration(sealed-c.last) > time.Microsecond {
		c.frozen = 0
	}
	if c.last = sealed; c.frozen >= frozenSeals {
		w.violated(Progress, "logical time stands still at %v", w.net.Now())
	}
	w.allowStop(sealed)
	w.noteLead()
	if ahead := time.Duration(sealed - w.trueTime()); ahead > mostAhead {
		w.violated(Progress, "logical time has jumped %v ahead", ahead)
	}
}

// checkPunctual is given the time by which a device opens a window or starts a command. Whatever the faults, that must not be long past.
func (w *world) checkPunctual(now model.Time) {
	if late := time.Duration(w.trueTime() - now); late > mostAhead {
		w.violated(Containment, "a device is put to work %v late in true time", late)
	}
}

// checkAgentTime is given the time by which an agent runs its devices. It may be behind only while it has yet to hear of a step.
func (w *world) checkAgentTime(now model.Time) {
	w.allowStop(now)
	if ahead := time.Duration(now - w.trueTime()); ahead > mostAhead || w.calm && -ahead > mostAhead {
		w.violated(Progress, "an agent runs its devices by a clock that is %v ahead", ahead)
	}
}

package sim

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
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
	// restarted says that a journal node has been started again, and endJump ends a jump of an hour, if there is one.
	restarted bool
	endJump   func()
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
// so they jump only once it runs. One that restarts takes an hour for a stop, which outlasts the request ids of the simulated
// client, so the journal nodes' clocks are an hour ahead only until one of them restarts.
func (w *world) jumpClocks() (model.NodeID, func()) {
	nodes := pick(w.rand, w.machines(), w.machines()[:len(w.journals)], w.agents)
	skew := pick(w.rand, time.Hour, year) * pick[time.Duration](w.rand, 1, -1)
	believable := skew == time.Hour && nodes[0] == w.journals[0].Node
	if w.clocks.last == 0 || w.clocks.endJump != nil || believable && w.clocks.restarted {
		return 0, func() {}
	}
	w.setClocks(skew, nodes)
	end := func() { w.setClocks(0, nodes) }
	if believable {
		w.clocks.endJump = end
	}
	return 0, end
}

func (c *clocks) noteRestart() {
	if c.restarted = true; c.endJump != nil {
		c.endJump()
	}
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
	if ahead := time.Duration(sealed - w.trueTime()); ahead > mostAhead {
		w.violated(Progress, "logical time has jumped %v ahead", ahead)
	}
}

// checkAgentTime is given the time by which an agent runs its devices. It may be behind only while it has yet to hear of a step.
func (w *world) checkAgentTime(now model.Time) {
	if ahead := time.Duration(now - w.trueTime()); ahead > mostAhead || w.calm && -ahead > mostAhead {
		w.violated(Progress, "an agent runs its devices by a clock that is %v ahead", ahead)
	}
}

package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

// everyMoment calls do every 5 ms, with the node that leads then, if any.
func (c *cluster) everyMoment(do func(leader *simnet.Node)) {
	if h := c.leader(0); h != nil {
		do(c.sim.Node(h.self))
	}
	c.sim.After(5*ms, func() { c.everyMoment(do) })
}

// keepBusy keeps a queue of chores at each host, behind which every other message waits for that long.
func (c *cluster) keepBusy(wait func(*host) time.Duration) {
	const chores = 16
	queued := map[*host]int{}
	var chore task = func(h *host) { queued[h]-- }
	c.sim.Observe = func(_, to actor.Addr, msg any) {
		n, h := c.sim.Node(to.Node), c.hosts[to.Node][0]
		if n.Work = 0; to != h.env.Self() {
			return
		}
		if _, isChore := msg.(task); isChore {
			n.Work = wait(h) / chores
		}
		for ; queued[h] <= chores && wait(h) > 0; queued[h]++ {
			h.env.Send(to, chore)
		}
	}
}

// loads slow whichever replica leads, by 60 to 230 ms as its followers see it.
var loads = map[string]func(c *cluster){
	// The lane's actor is hardly ever idle, and both a round trip and a write wait in its queue.
	"processor": func(c *cluster) {
		c.keepBusy(func(h *host) time.Duration {
			if !h.Leading() {
				return 0
			}
			return wave(c.sim.Now()) / 2
		})
	},
	// Its sends queue up, where it cannot see them.
	"network": func(c *cluster) {
		var queued *simnet.Node
		c.everyMoment(func(leader *simnet.Node) {
			if queued != nil && queued != leader {
				queued.SendDelay = 0
			}
			queued, leader.SendDelay = leader, min(leader.SendDelay+2*ms, wave(c.sim.Now()))
		})
	},
}

// wave rises from 60 to 230 ms and falls again, every 3.4 s.
func wave(now time.Duration) time.Duration { return 60*ms + (now%(3400*ms)-1700*ms).Abs()/10 }

// calm returns a cluster whose first election is forgotten.
func calm(t *testing.T, seed uint64, replicas int) *cluster {
	c := warm(t, seed, replicas, preferFirst)
	c.sim.Run(electionMemory)
	return c
}

func TestLoadThatMovesWithTheLeadDoesNotKeepItMoving(t *testing.T) {
	t.Parallel()
	// Load that no replica can see takes one trial, and another once it has grown.
	for name, most := range map[string]int{"processor": 0, "network": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var moves []int
			for seed := range uint64(4) {
				c := warm(t, seed, 3+2*int(seed%2), preferFirst)
				before := len(c.lanes[0].leaders)
				loads[name](c)
				c.sim.Run(50 * time.Second)
				c.check()
				moves = append(moves, len(c.lanes[0].leaders)-before)
			}
			if t.Logf("new leaders: %v", moves); slices.Max(moves) > most {
				t.Errorf("more than %d", most)
			}
		})
	}
}

func TestSickLeaderIsReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	for name, sicken := range map[string]func(*simnet.Node){
		"paused":       (*simnet.Node).Pause,
		"slow network": func(n *simnet.Node) { n.SendDelay = 200 * ms },
		"slow disk":    func(n *simnet.Node) { n.Disk().SetSpeed(slowDisk) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var took []time.Duration
			for seed := range uint64(6) {
				c := warm(t, seed, 3+2*int(seed%2))
				old := c.leader(0)
				c.keepBusy(func(h *host) time.Duration {
					if h != old {
						return 0
					}
					return 45 * ms
				})
				if c.sim.Run(6 * time.Second); c.leader(0) != old {
					t.Fatal("the load alone moved the lead")
				}
				took = append(took, c.timeToReplace(sicken))
			}
			t.Log(spread(took))
		})
	}
}

// timeToReplace harms the leader, and allows half a second for another to take its place.
func (c *cluster) timeToReplace(harm func(*simnet.Node)) time.Duration {
	c.t.Helper()
	old, start := c.leader(0).self, c.sim.Now()
	harm(c.sim.Node(old))
	c.await(500*ms, "a new leader", func() bool { return c.leader(0) != nil && c.leader(0).self != old })
	return c.sim.Now() - start
}

func spread(took []time.Duration) string {
	slices.Sort(took)
	return fmt.Sprintf("median %v, longest %v", took[len(took)/2].Round(ms), took[len(took)-1].Round(ms))
}

func TestTakeoverThatHelpedExcusesNoLaterLeader(t *testing.T) {
	t.Parallel()
	eachSeed(t, 5, func(t *testing.T, seed uint64) {
		c := warm(t, seed, 3)
		for range 2 {
			sick := c.sim.Node(c.leader(0).self)
			c.timeToReplace(func(n *simnet.Node) { n.SendDelay = 80 * ms })
			c.sim.Run(time.Second)
			sick.SendDelay = 0
			c.sim.Run(2 * time.Second)
		}
	})
}

func TestWeakMachineLosesTheLeadInTheEnd(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3)
	weak := c.leader(0)
	c.keepBusy(func(h *host) time.Duration {
		if h != weak || !h.Leading() {
			return 0
		}
		return 50 * ms
	})
	c.await(65*time.Second, "a new leader", func() bool { return c.leader(0) != nil && c.leader(0) != weak })
}

// silencers each make a leader miss its heartbeats.
var silencers = map[string]func(*simnet.Node){
	"crashed":      (*simnet.Node).Crash,
	"slow network": func(n *simnet.Node) { n.SendDelay = 200 * ms },
}

func TestPunctualMachinesReplaceALeaderSooner(t *testing.T) {
	t.Parallel()
	for name, harm := range silencers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var took []time.Duration
			for seed := range uint64(10) {
				took = append(took, calm(t, seed, 3+2*int(seed%2)).timeToReplace(harm))
			}
			if t.Log(spread(took)); slices.Max(took) > 130*ms {
				t.Error("too long")
			}
		})
	}
}

func TestLeaderThatStallsNowAndThenIsReplacedAtMostOnce(t *testing.T) {
	t.Parallel()
	eachSeed(t, 2, func(t *testing.T, seed uint64) {
		c := calm(t, seed, 3)
		before, preferred := len(c.lanes[0].leaders), c.sim.Node(node(1))
		for range 5 {
			preferred.Pause()
			c.sim.Run(120 * ms)
			preferred.Resume()
			c.sim.Run(2 * time.Second)
			c.name(node(1))
			c.sim.Run(10 * time.Second)
		}
		if moves := len(c.lanes[0].leaders) - before; moves > 2 || c.leader(0).self != node(1) {
			t.Errorf("the lead moved %d times, and ended at %s", moves, c.leader(0).self)
		}
	})
}

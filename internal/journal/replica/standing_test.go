package replica

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

func withCores(cores ...int) func(*cluster) {
	return func(c *cluster) {
		c.cores = map[model.NodeID]int{}
		for i, n := range cores {
			c.cores[node(i+1)] = n
		}
	}
}

// moves counts the leaders of every lane but its first.
func (c *cluster) moves() (n int) {
	for _, lane := range c.lanes {
		n += len(lane.leaders) - 1
	}
	return n
}

func TestLeadsThatHavePiledUpAreSpreadAndThenStay(t *testing.T) {
	t.Parallel()
	const lanes = 10
	eachSeed(t, 3, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, 5, lanes, preferFirst, withCores(8, 8, 8, 8, 8), func(c *cluster) { c.pace = 200 * ms })
		c.sim.Run(40 * time.Second)
		led, moves := map[model.NodeID]int{}, c.moves()
		for lane := range lanes {
			led[c.leader(lane).self]++
		}
		if c.sim.Run(time.Minute); slices.Max(slices.Collect(maps.Values(led))) > 3 || len(led) < 5 || moves > lanes || c.moves() != moves {
			t.Errorf("after %d moves the leads lay as %v, and %d more followed", moves, led, c.moves()-moves)
		}
	})
}

func TestTwoHeavyLanesDoNotKeepOneLeader(t *testing.T) {
	t.Parallel()
	for _, bytesPerS := range []int{0, 20 << 20} {
		c := newCluster(t, 1, 3, 5, withCores(1, 1, 1), func(c *cluster) {
			c.pace, c.started = 100*ms, func(g *Group) { g.SetPreferred(node(int(g.config.Lane)%3 + 1)) }
		})
		if c.sim.Run(2 * time.Second); c.leader(1).self != c.leader(4).self {
			t.Fatal("the two lanes began with different leaders")
		}
		for range 50 {
			for _, hosts := range c.hosts {
				hosts[1].weight.add(hosts[1].now, bytesPerS/10)
				hosts[4].weight.add(hosts[4].now, bytesPerS/10)
			}
			c.sim.Run(100 * ms)
		}
		if parted := c.leader(1).self != c.leader(4).self; parted != (bytesPerS > 0) {
			t.Errorf("at %d bytes a second, their leaders differ: %t", bytesPerS, parted)
		}
	}
}

func TestALeadGoesToASmallMachineOnlyWhileItMust(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3, preferFirst, withCores(8, 2, 2))
	large := c.sim.Node(node(1))
	large.SendDelay = 5 * ms
	if c.sim.Run(5 * time.Second); c.moves() > 0 {
		t.Fatal("5 ms moved the lead to a small machine")
	}
	c.timeToReplace(delayBy(20 * ms))
	if c.sim.Run(10 * time.Second); c.moves() != 1 {
		t.Fatalf("%d moves while the large machine was slow", c.moves())
	}
	large.SendDelay = 0
	c.await(10*time.Second, "the large machine to lead", func() bool { return c.ledBy(node(1)) })
}

func TestMachinesThatAreSlowInTurnKeepTheirLeader(t *testing.T) {
	t.Parallel()
	eachSeed(t, 3, func(t *testing.T, seed uint64) {
		c := calm(t, seed, 5)
		for _, n := range c.sim.Nodes() {
			var stall func()
			stall = func() {
				n.Pause()
				c.sim.After(25*ms, n.Resume)
				c.sim.After(100*ms+time.Duration(c.sim.Rand().Int64N(int64(200*ms))), stall)
			}
			stall()
		}
		c.sim.Run(3 * time.Second)
		for range 5 {
			leader := c.sim.Node(c.steadyLeader().self)
			leader.SendDelay = 10 * ms
			c.sim.Run(700 * ms)
			leader.SendDelay = 0
			c.sim.Run(3 * time.Second)
		}
		if c.moves() > 0 {
			t.Errorf("%d moves", c.moves())
		}
		c.sim.Node(c.steadyLeader().self).SendDelay = 20 * ms
		c.await(4*time.Second, "a leader that stays slow to go", func() bool { return c.moves() > 0 })
	})
}

func TestTheLeadStaysInThePreferredZoneWhileThatIsUp(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 5, func(c *cluster) { c.started = func(g *Group) { g.SetPreferred(node(1), node(1), node(4)) } })
	for _, dead := range []int{1, 4} {
		c.sim.Node(node(dead)).Crash()
		c.sim.Run(6 * time.Second)
		if !c.ledBy(node(5 - dead)) {
			t.Fatalf("without %s, %s leads", node(dead), c.leader(0).self)
		}
		moves := c.moves()
		c.sim.Node(node(dead)).Start()
		if c.sim.Run(10 * time.Second); c.moves() != moves {
			t.Fatalf("the return of %s moved the lead", node(dead))
		}
	}
}

func TestAnotherNodeOfThePreferredZoneLeadsInPlaceOfOneWhoseDiskFails(t *testing.T) {
	t.Parallel()
	for name, sicken := range sicknesses {
		c := warm(t, 1, 5, func(c *cluster) { c.started = func(g *Group) { g.SetPreferred(node(1), node(1), node(4)) } })
		c.await(5*time.Second, "the first leader", func() bool { return c.ledBy(node(1)) })
		sicken(c.sim.Node(node(1)).Disk())
		if c.sim.Run(10 * time.Second); !c.ledBy(node(4)) {
			t.Errorf("a disk %s, and the other node of its zone does not lead", name)
		}
	}
}

// The planted bug is a successor that waits for Raft's own invitation.
func TestAHandoverTakesThreeRoundTrips(t *testing.T) {
	t.Parallel()
	const roundTrip = 40 * ms
	for _, planted := range []bool{false, true} {
		c := warm(t, 1, 5, preferFirst, func(c *cluster) { c.sim.Network = simnet.Conditions{Latency: roundTrip / 2} })
		c.sim.Filter = func(_, _ actor.Addr, msg any) bool { return !planted || direct(msg).GetHandover() == nil }
		old := c.leader(0)
		c.name(node(3))
		c.await(2*time.Second, "the handover", func() bool { return !old.Leading() })
		began := c.sim.Now()
		c.await(time.Second, "the new leader", func() bool { return c.ledBy(node(3)) })
		if took := c.sim.Now() - began; took > 3*roundTrip != planted || old.lost() > 0 {
			t.Errorf("planted: %t; it took %v, and lost %d entries", planted, took, old.lost())
		}
	}
}

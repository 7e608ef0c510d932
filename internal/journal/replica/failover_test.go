package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// All times here are the simulator's.

func preferFirst(c *cluster) { c.config = func(config *Config) { config.Preferred = node(1) } }

// slowDisk stands for 20 operations a second, at 8 or so to a sync.
var slowDisk = disk.Speed{Access: 50 * ms, Sync: 400 * ms}

func TestFailedLeaderIsReplacedInTime(t *testing.T) {
	t.Parallel()
	faults := []struct {
		name   string
		limit  time.Duration
		inject func(*cluster, *simnet.Node)
	}{
		{"crashed", 400 * ms, func(_ *cluster, n *simnet.Node) { n.Crash() }},
		{"paused", 400 * ms, func(_ *cluster, n *simnet.Node) { n.Pause() }},
		{"isolated", 400 * ms, func(c *cluster, n *simnet.Node) { c.sim.Isolate(n.ID()) }},
		{"slow network", 500 * ms, func(_ *cluster, n *simnet.Node) { n.SendDelay = 200 * ms }},
		{"sluggish network", 500 * ms, func(_ *cluster, n *simnet.Node) { n.SendDelay = 80 * ms }},
		{"slow disk", 500 * ms, func(_ *cluster, n *simnet.Node) { n.Disk().SetSpeed(slowDisk) }},
		{"full disk", 500 * ms, func(_ *cluster, n *simnet.Node) { n.Disk().SetCapacity(n.Disk().Used()) }},
	}
	for _, fault := range faults {
		for _, pace := range []time.Duration{5 * ms, 60 * ms} {
			t.Run(fmt.Sprint(fault.name, " at a pace of ", pace), func(t *testing.T) {
				t.Parallel()
				var took []time.Duration
				for seed := range uint64(20) {
					c := warm(t, seed, 3+2*int(seed%2), func(c *cluster) { c.pace = pace })
					old, start := c.leader(0), c.sim.Now()
					fault.inject(c, c.sim.Node(old.self))
					c.await(fault.limit, "a new leader", func() bool { return c.leader(0) != nil && c.leader(0).self != old.self })
					took = append(took, c.sim.Now()-start)
					c.settle(time.Second, c.others(old.self)...)
				}
				slices.Sort(took)
				t.Logf("median %v, longest %v", took[len(took)/2].Round(ms), took[len(took)-1].Round(ms))
			})
		}
	}
}

func TestLeaderThatCannotHearStepsDown(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3)
	old := c.leader(0)
	for _, id := range c.others(old.self) {
		c.sim.Cut(id, old.self)
	}
	c.await(600*ms, "the leader to step down", func() bool { return !old.Leading() })
	c.settle(time.Second, c.others(old.self)...)
}

func TestANamedNodeLeadsOnlyOnceItIsFastAgain(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]func(*simnet.Node){
		"network": func(n *simnet.Node) { n.SendDelay = 200 * ms },
		"disk":    func(n *simnet.Node) { n.Disk().SetSpeed(slowDisk) },
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 5, func(t *testing.T, seed uint64) {
				c := warm(t, seed, 3, preferFirst)
				preferred := c.sim.Node(node(1))
				leads := func() bool { return c.leader(0) != nil && c.leader(0).self == node(1) }
				c.await(5*time.Second, "the preferred leader", leads)
				slow(preferred)
				c.sim.Run(time.Second)
				c.name(node(1))
				term := c.leader(0).Term()
				if c.sim.RunUntil(20*time.Second, leads) || c.leader(0).Term() != term {
					t.Fatal("the lead moved while the preferred node was slow")
				}
				preferred.SendDelay = 0
				preferred.Disk().SetSpeed(simnet.HealthyDisk)
				c.lanes[0].stall = 0
				c.await(10*time.Second, "the lead to return", leads)
				c.settle(time.Second, c.founders...)
				if stall := c.lanes[0].stall; stall > 50*ms {
					t.Errorf("the handover stalled the lane for %v", stall)
				}
			})
		})
	}
}

func TestLeaderStaysWhenNoPeerWouldDoBetter(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]func(*cluster, *simnet.Node){
		"every disk":    func(_ *cluster, n *simnet.Node) { n.Disk().SetSpeed(disk.Speed{Sync: 100 * ms}) },
		"every network": func(c *cluster, _ *simnet.Node) { c.sim.Network.Latency = 40 * ms },
		"one follower": func(c *cluster, n *simnet.Node) {
			if n.ID() == c.others(c.leader(0).self)[0] {
				n.SendDelay = 200 * ms
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 5, func(t *testing.T, seed uint64) {
				c := warm(t, seed, 3)
				leader := c.leader(0)
				term := leader.Term()
				for _, n := range c.sim.Nodes() {
					slow(c, n)
				}
				c.sim.Run(15 * time.Second)
				if leader.Term() != term || !leader.Leading() {
					t.Errorf("the term went from %d to %d", term, leader.Term())
				}
			})
		})
	}
}

func TestStarvedMachinesStopFlapping(t *testing.T) {
	t.Parallel()
	eachSeed(t, 5, func(t *testing.T, seed uint64) {
		c := warm(t, seed, 3)
		// Every node is frozen for up to 400 ms at a time, and for about half of all time.
		for _, n := range c.sim.Nodes() {
			var starve func()
			starve = func() {
				frozen := time.Duration(c.sim.Rand().Int64N(int64(400 * ms)))
				n.Pause()
				c.sim.After(frozen, n.Resume)
				c.sim.After(frozen+time.Duration(c.sim.Rand().Int64N(int64(400*ms))), starve)
			}
			starve()
		}
		c.sim.Run(20 * time.Second)
		leaders, entries := len(c.lanes[0].leaders), c.committed(0)
		c.sim.Run(time.Minute)
		c.check()
		leaders, entries = len(c.lanes[0].leaders)-leaders, c.committed(0)-entries
		t.Logf("%d leaders and %d entries in a minute", leaders, entries)
		if leaders > 3 || entries < 1500 {
			t.Error("too much flapping")
		}
	})
}

func TestSlowDisksStillElect(t *testing.T) {
	t.Parallel()
	eachSeed(t, 10, func(t *testing.T, seed uint64) {
		c := warm(t, seed, 3)
		for _, n := range c.sim.Nodes() {
			n.Disk().SetSpeed(slowDisk)
		}
		old := c.leader(0).self
		c.sim.Node(old).Crash()
		c.settle(20*time.Second, c.others(old)...)
	})
}

func TestLeadersSpreadAndIdleCheaply(t *testing.T) {
	t.Parallel()
	const lanes = 5
	c := newCluster(t, 1, 3, lanes, func(c *cluster) {
		c.pace = 0
		c.config = func(config *Config) { config.Preferred = c.founders[config.Lane%3] }
	})
	c.sim.Run(time.Second)
	for lane := range lanes {
		if leader := c.leader(lane); leader == nil || leader.self != c.founders[lane%3] {
			t.Errorf("lane %d is not led by its preferred node", lane)
		}
	}
	wakeUps := 0
	c.sim.Observe = func(_, to actor.Addr, msg any) {
		if _, own := msg.(tick); !own && to.Node == node(1) {
			wakeUps++
		}
	}
	c.sim.Run(10 * time.Second)
	t.Logf("%d wake-ups a second", wakeUps/10)
	if wakeUps/10 > 100 {
		t.Error("too many")
	}
}

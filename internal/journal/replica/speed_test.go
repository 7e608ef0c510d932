package replica

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

var speedSeeds = flag.Uint64("speed-seeds", 2, "how many seeds each test on realistic machines runs")

// realistic returns five replicas on machines that far apart, which jitter, and now and then stall for a few milliseconds.
func realistic(t *testing.T, seed uint64, roundTrip time.Duration) *cluster {
	c := warm(t, seed, 5, preferFirst, func(c *cluster) {
		c.pace, c.sim.Network = 4*ms, simnet.Conditions{Latency: roundTrip/2 - ms/2, Jitter: 3 * ms / 2}
	})
	for _, n := range c.sim.Nodes() {
		n.Disk().SetSpeed(disk.Speed{Access: 10 * time.Microsecond, Sync: ms})
		var hiccup func()
		hiccup = func() {
			n.Pause()
			c.sim.After(time.Duration(c.sim.Rand().ExpFloat64()*float64(2*ms)), n.Resume)
			c.sim.After(time.Duration(c.sim.Rand().ExpFloat64()*float64(100*ms)), hiccup)
		}
		hiccup()
	}
	c.sim.Run(electionMemory)
	return c
}

// steadyLeader waits out a stall of the leader.
func (c *cluster) steadyLeader() *host {
	c.await(50*ms, "a leader", func() bool { return c.leader(0) != nil })
	return c.leader(0)
}

func (c *cluster) ledBy(id model.NodeID) bool { return c.leader(0) != nil && c.leader(0).self == id }

// lost counts the entries that a replica has proposed and the lane has done without.
func (h *host) lost() (n int) {
	for index, own := range h.everProposed {
		if index >= uint64(len(h.truth.entries)) || string(h.truth.entries[index]) != own {
			n++
		}
	}
	return n
}

func delayBy(d time.Duration) func(*simnet.Node) { return func(n *simnet.Node) { n.SendDelay = d } }

func TestLeaderThatIsSlowerThanItsPeersHandsOver(t *testing.T) {
	t.Parallel()
	for _, fault := range []struct {
		name      string
		roundTrip time.Duration
		inject    func(*simnet.Node)
	}{
		{"5 ms", 2 * ms, delayBy(5 * ms)},
		{"20 ms", 2 * ms, delayBy(20 * ms)},
		{"20 ms between sites", 20 * ms, delayBy(20 * ms)},
		{"lost packets", 2 * ms, func(n *simnet.Node) { n.PacketLoss = 0.02 }},
		{"sluggish disk", 2 * ms, func(n *simnet.Node) { n.Disk().SetSpeed(disk.Speed{Sync: 10 * ms}) }},
		{"slow disk", 2 * ms, func(n *simnet.Node) { n.Disk().SetSpeed(slowDisk) }},
	} {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			var took []time.Duration
			for seed := range *speedSeeds {
				c := realistic(t, seed, fault.roundTrip)
				old, start := c.steadyLeader(), c.sim.Now()
				fault.inject(c.sim.Node(old.self))
				c.await(700*ms, "a new leader", func() bool { return c.leader(0) != nil && c.leader(0) != old })
				took = append(took, c.sim.Now()-start)
				c.sim.Run(4 * time.Second)
				if leaders, lost := len(c.lanes[0].leaders), old.lost(); leaders != 2 || lost > 0 {
					t.Fatalf("seed %d: %d leaders, and %d entries lost", seed, leaders, lost)
				}
				leader := c.steadyLeader()
				for _, id := range c.others(leader.self) {
					if leader.Slow(id) != (id == old.self) {
						t.Errorf("seed %d: %s is misjudged", seed, id)
					}
				}
				c.cure(c.sim.Node(old.self))
				if c.sim.Run(10 * time.Second); len(c.lanes[0].leaders) != 2 {
					t.Errorf("seed %d: the lead moved again", seed)
				}
			}
			t.Log(spread(took))
		})
	}
}

// It also shows that lost can count.
func TestASlowLeaderIsReplacedThoughItsInvitationsAreLost(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{20 * ms, 60 * ms} {
		c := realistic(t, 1, 2*ms)
		c.sim.Filter = func(_, _ actor.Addr, msg any) bool {
			return direct(msg).GetHandover() == nil && direct(msg).GetRaft().GetType() != int32(raftpb.MsgTimeoutNow)
		}
		old := c.steadyLeader()
		c.sim.Node(old.self).SendDelay = delay
		c.await(time.Second, fmt.Sprint("a new leader, for a delay of ", delay), func() bool { return c.leader(0) != nil && c.leader(0) != old })
		next := c.leader(0)
		c.sim.Isolate(next.self)
		if c.sim.Run(time.Second); next.lost() == 0 {
			t.Error("a leader that was cut off lost nothing, so a handover proves nothing")
		}
	}
}

// name has the topology choose a leader anew.
func (c *cluster) name(leader model.NodeID) {
	for _, id := range c.founders {
		c.on(id, 0, func(h *host) {
			h.SetPreferred(c.others(leader)[0])
			h.SetPreferred(leader)
		})
	}
}

func TestNoiseAndSlowFollowersLeaveTheLeadAlone(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{2 * ms, 20 * ms} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			t.Parallel()
			for seed := range *speedSeeds {
				c := realistic(t, seed, roundTrip)
				for i, delay := range []time.Duration{0, 5 * ms, 20 * ms, 200 * ms} {
					follower := c.sim.Node(node(2 + i))
					follower.SendDelay = delay
					c.sim.Run(3 * time.Second)
					follower.SendDelay = 0
				}
				if leaders := len(c.lanes[0].leaders); leaders > 1 {
					t.Errorf("seed %d: %d leaders", seed, leaders)
				}
			}
		})
	}
}

func TestLanesOfASlowNodeGoToDifferentNodes(t *testing.T) {
	t.Parallel()
	const lanes = 4
	c := newCluster(t, 1, 5, lanes, preferFirst)
	c.sim.Run(electionMemory)
	c.sim.Node(node(1)).SendDelay = 10 * ms
	c.sim.Run(time.Second)
	leaders := map[model.NodeID]bool{}
	for lane := range lanes {
		leaders[c.leader(lane).self] = true
	}
	if len(leaders) < lanes || leaders[node(1)] {
		t.Errorf("the leaders are %v", leaders)
	}
}

func TestLaneGoesOnSoonAfterItsLeaderIsLostAndReturns(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*cluster, *simnet.Node){
		"power loss": func(_ *cluster, n *simnet.Node) { n.Crash() },
		"cut off":    func(c *cluster, n *simnet.Node) { c.sim.Isolate(n.ID()) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var stalls []time.Duration
			for seed := range *speedSeeds {
				c := realistic(t, seed, 2*ms)
				c.lanes[0].stall = 0
				for range 2 {
					harm(c, c.sim.Node(node(1)))
					c.sim.Run(2 * time.Second)
					c.sim.Heal()
					c.sim.Node(node(1)).Start()
					c.sim.Run(2 * time.Second)
					c.name(node(1))
					c.await(8*time.Second, "the lead to return", func() bool { return c.ledBy(node(1)) })
					c.sim.Run(2 * time.Second)
				}
				stalls = append(stalls, c.lanes[0].stall)
			}
			if t.Log(spread(stalls)); slices.Max(stalls) > 110*ms {
				t.Error("too long")
			}
		})
	}
}

// The one follower that still hears the leader may pass its entries on to another, and then either may win.
func TestALongestLogWinsWithCouriers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		c, leader := paired(t, seed)
		followers := c.others(leader.self)
		for i, id := range followers {
			if i != int(seed) {
				c.sim.Cut(leader.self, id)
			}
		}
		c.sim.Run(10 * ms)
		c.sim.Node(leader.self).Crash()
		c.sim.Run(10 * ms)
		last := map[model.NodeID]uint64{}
		for _, id := range followers {
			last[id] = c.host(id, 0).last.index
		}
		c.await(time.Second, "a new leader", func() bool { return c.leader(0) != nil })
		if winner := c.leader(0).self; last[winner] != slices.Max(slices.Collect(maps.Values(last))) {
			t.Errorf("seed %d: %s leads, and the logs ended at %v", seed, winner, last)
		}
	}
}

// The planted bug is that followers learn nothing of each other's logs.
func TestLongestLogWinsAfterALeaderDies(t *testing.T) {
	t.Parallel()
	for _, planted := range []bool{false, true} {
		c := realistic(t, 1, 2*ms)
		c.steadyLeader().UseCouriers(0) // or the fifth would share its entries with another
		c.sim.Run(100 * ms)
		for _, id := range []model.NodeID{node(2), node(3), node(4)} {
			c.sim.Cut(node(1), id)
		}
		c.sim.Run(10 * ms)
		c.sim.Node(node(1)).Crash()
		c.sim.Filter = func(_, _ actor.Addr, msg any) bool {
			return !planted || direct(msg).GetReport() == nil
		}
		c.await(time.Second, "a new leader", func() bool { return c.leader(0) != nil })
		if c.ledBy(node(5)) == planted {
			t.Errorf("planted %v: %s leads", planted, c.leader(0).self)
		}
	}
}

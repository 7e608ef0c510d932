package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// beginWithout returns a lane that has committed entries, none of which reached its last replica.
func beginWithout(t *testing.T, replicas int) (c *cluster, behind model.NodeID) {
	c, behind = newCluster(t, 1, replicas, 1), node(replicas)
	c.sim.Filter = func(_, to actor.Addr, msg any) bool {
		return to.Node != behind || raftOf(msg) == nil
	}
	c.settle(5*time.Second, c.others(behind)...)
	return c, behind
}

// restartAll cuts the power, wipes those disks, and ends the faults of the network.
func (c *cluster) restartAll(wiped ...model.NodeID) {
	for _, n := range c.sim.Nodes() {
		n.Crash()
	}
	for _, id := range wiped {
		c.sim.Node(id).Disk().Wipe()
	}
	c.sim.Filter = nil
	for _, n := range c.sim.Nodes() {
		n.Start()
	}
}

func TestDiskThatNeverHeldAnEntryIsMerelyBehind(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			c, _ := beginWithout(t, replicas)
			c.sim.Run(time.Second)
			c.restartAll(c.founders[:replicas/2]...)
			c.settle(2*time.Second, c.founders...)
		})
	}
}

// Whenever in a lane's first moments a founder fails, it does not count against the disks that are wiped later.
func TestFounderThatFailsAtOnceIsMerelyBehind(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		for at := time.Duration(0); at < 20*ms; at += ms / 2 {
			t.Run(fmt.Sprint(replicas, " replicas at ", at), func(t *testing.T) {
				c := newCluster(t, 1, replicas, 1)
				c.sim.Run(at)
				c.sim.Node(node(replicas)).Crash()
				c.sim.Run(time.Second)
				for _, id := range c.founders[:replicas/2] {
					c.sim.Node(id).Crash()
					c.sim.Node(id).Disk().Wipe()
					c.sim.Node(id).Start()
				}
				c.sim.Node(node(replicas)).Start()
				c.settle(2*time.Second, c.founders...)
			})
		}
	}
}

// A copy from before the first entry bears the mark, though the replica has acknowledged entries since.
func TestMarkOnARolledBackDiskDoesNotLetItVote(t *testing.T) {
	t.Parallel()
	eachSeed(t, 5, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, 3, 1)
		early := map[model.NodeID]*disk.Mem{}
		c.await(time.Second, "the marks", func() bool {
			for _, id := range c.founders {
				if h := c.host(id, 0); h != nil && h.guard.founded && early[id] == nil {
					early[id] = c.sim.Node(id).Disk().Clone()
				}
			}
			return len(early) == 3
		})
		c.settle(time.Second, c.founders...)
		backup := early[c.others(c.leader(0).self)[0]]
		leader, forgetful, _ := forgetWhileLeaderIsDown(c, func(n *simnet.Node, _ *disk.Mem) { n.Disk().Restore(backup) })
		if h := c.host(forgetful.ID(), 0); !h.guard.founded || h.last.index != 0 {
			t.Fatal("the copy is not marked and empty")
		} else if c.leader(0) != nil || h.Current() {
			t.Fatal("it did not wait")
		}
		leader.Start()
		c.settle(2*time.Second, c.founders...)
	})
}

func TestWipedDisksDoNotMarkThemselvesAgain(t *testing.T) {
	t.Parallel()
	c, behind := beginWithout(t, 3)
	c.sim.Run(time.Second)
	c.restartAll(node(1), behind)
	for range 2 {
		c.sim.Run(10 * time.Second)
		if why := c.host(node(2), 0).Waiting(); c.leader(0) != nil || !strings.Contains(why, "2 of 3 replicas have empty or damaged logs") {
			t.Fatalf("the lane went on, or waits for another reason: %q", why)
		}
		c.restartAll()
	}
}

func TestLaneBeginsOnlyWhenEveryDiskIsMarked(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3, 1)
	full := c.sim.Node(node(3)).Disk()
	full.SetCapacity(0)
	c.sim.Run(10 * time.Second)
	if why := c.host(node(1), 0).Waiting(); c.committed(0) > 0 || !strings.Contains(why, "check that journal-3 can") {
		t.Fatalf("the lane began, or waits for another reason: %q", why)
	}
	full.SetCapacity(1 << 40)
	c.settle(time.Second, c.founders...)
}

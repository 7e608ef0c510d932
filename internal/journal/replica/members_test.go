package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

// The leader sends entries before its own disk has them, so a crash can leave the leaver with a longer log, and as the only one that knows of its removal.
func TestALaneOutlivesACrashOfItsLeaderAsALeaverIsRemoved(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{2, 3, 4} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			t.Parallel()
			eachSeed(t, 10, func(t *testing.T, seed uint64) {
				c := warm(t, seed, replicas, withWorkers, func(c *cluster) { c.pace = ms })
				stayer := c.leader(0).self
				leaver, slow := c.others(stayer)[0], simnet.HealthyDisk
				slow.Sync = 10 * ms
				c.sim.Node(stayer).Disk().SetSpeed(slow)
				c.wanted = c.others(leaver)
				c.await(5*time.Second, "the removal", func() bool { return !isVoter(c.host(leaver, 0).members, leaver) })
				c.sim.Node(stayer).Crash()
				c.start(stayer)
				c.settle(5*time.Second, c.wanted...)
			})
		})
	}
}

func TestALaneWithAFullDiskReplacesADeadReplica(t *testing.T) {
	t.Parallel()
	eachSeed(t, 5, func(t *testing.T, seed uint64) {
		c := warm(t, seed, 3, func(c *cluster) { c.pace = 100 * ms }) // which leaves the reserve some room
		followers := c.others(c.leader(0).self)
		c.wanted = append(c.others(followers[0]), node(4))
		c.sim.Node(followers[0]).Crash()
		full := c.sim.Node(followers[1]).Disk()
		full.SetCapacity(full.Used() + reserveBytes*3/4)
		c.add(node(4))
		c.await(20*time.Second, "the move", func() bool { return c.leader(0) != nil && slices.Equal(c.leader(0).Members(), c.wanted) })
		c.auditHistory(node(4), 0)
	})
}

func TestALaneWithFullDisksMovesToNewOnes(t *testing.T) {
	t.Parallel()
	eachSeed(t, 5, func(t *testing.T, seed uint64) {
		c := warm(t, seed, 3)
		for _, id := range c.founders {
			c.sim.Node(id).Disk().SetCapacity(c.sim.Node(id).Disk().Used() + reserveBytes*3/4)
		}
		c.await(time.Second, "the leader to refuse", func() bool { return c.leader(0) != nil && !c.leader(0).Writable() })
		c.wanted = []model.NodeID{node(3), node(4), node(5)}
		c.add(node(4))
		c.add(node(5))
		c.await(20*time.Second, "room on the new disks", func() bool {
			leader := c.leader(0)
			return leader != nil && leader.Writable() && len(leader.Members()) == len(c.wanted)
		})
		c.auditHistory(node(4), 0)
	})
}

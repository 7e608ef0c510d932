package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/wal"
)

func TestRandomDamageOnEveryReplicaIsRepaired(t *testing.T) {
	t.Parallel()
	eachSeed(t, 10, func(t *testing.T, seed uint64) {
		c := warm(t, seed, 3)
		c.sim.Run(10 * time.Second)
		c.pace = 0
		c.sim.Run(time.Second)
		for _, n := range c.sim.Nodes() {
			for range 3 {
				n.Disk().FlipBit(wal.Dir + "/00000000000")
			}
		}
		for _, id := range c.founders {
			c.auditHistory(id, 0)
		}
	})
}

func TestPowerCutAtTheMomentThatMembersChange(t *testing.T) {
	t.Parallel()
	eachSeed(t, 10, func(t *testing.T, seed uint64) {
		c := warm(t, seed, 3)
		c.wanted = []model.NodeID{node(4), node(5), node(6)}
		for _, id := range c.wanted {
			c.add(id)
		}
		var last model.NodeID
		c.await(15*time.Second, "the new members", func() bool {
			if c.leader(0) == nil {
				return false
			}
			members := convert(c.leader(0).members.GetVoters(), nodeID)
			if len(members) == 4 {
				last = members[0]
			}
			return slices.Equal(members, c.wanted)
		})
		if !slices.Contains(c.leader(0).Members(), last) || c.leader(0).Peers()[0].Node != last {
			t.Fatalf("%s was let go as soon as its removal was applied", last)
		}
		for _, n := range c.sim.Nodes() {
			n.Crash()
		}
		for _, id := range c.wanted {
			c.sim.Node(id).Start()
		}
		// Unless some disk has the news, the lane must wait for the node that it has not yet let go, and say so.
		if c.sim.Run(5 * time.Second); c.leader(0) == nil {
			if why := c.host(node(4), 0).Waiting(); !strings.Contains(why, "waiting to hear from "+last.String()+",") {
				t.Fatalf("it waits for another reason: %q", why)
			}
			c.sim.Node(last).Start()
		}
		c.settle(2*time.Second, c.wanted...)
	})
}

func TestFoundersThatHaveLeftDoNotBeginTheLaneAgain(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 3} {
		c := warm(t, 1, replicas)
		successors := []model.NodeID{node(4), node(5), node(6)}
		c.wanted = successors
		for _, id := range successors {
			c.add(id)
		}
		c.await(15*time.Second, "the new members", func() bool { return c.leader(0) != nil && slices.Equal(c.leader(0).Members(), successors) })
		c.sim.Isolate(c.founders...)
		c.wanted, c.config = c.founders, func(config *Config) { config.Begun = true }
		for _, id := range c.founders {
			c.sim.Node(id).Crash()
			c.sim.Node(id).Disk().Wipe()
			c.sim.Node(id).Start()
		}
		c.sim.Run(10 * time.Second)
		c.check()
		c.sim.Heal()
		c.await(15*time.Second, "the founders", func() bool { return c.leader(0) != nil && slices.Equal(c.leader(0).Members(), c.founders) })
		c.settle(time.Second, c.founders...)
	}
}

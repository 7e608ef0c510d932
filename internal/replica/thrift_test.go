package replica

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/actor"
	"github.com/reprise-grid/reprise/internal/model"
	"github.com/reprise-grid/reprise/internal/wal"
)

func thrifty(c *cluster) {
	c.pace, c.config = ms, func(config *Config) { config.Thrifty = true }
}

// syncsIn counts the times that each node's log answered during a period.
func (c *cluster) syncsIn(period time.Duration) map[model.NodeID]int {
	syncs, last := map[model.NodeID]int{}, map[model.NodeID]time.Duration{}
	c.sim.Observe = func(_, to actor.Addr, msg any) {
		if _, ok := msg.(wal.Written); ok && c.sim.Now() > last[to.Node]+ms/10 {
			syncs[to.Node]++
			last[to.Node] = c.sim.Now()
		}
	}
	c.sim.Run(period)
	return syncs
}

func TestAFollowerThatNoCommitNeedsSyncsLess(t *testing.T) {
	eachSeed(t, 5, func(t *testing.T, seed uint64) {
		c := warm(t, seed, 3, thrifty)
		followers := c.others(c.leader(0).self)
		syncs := c.syncsIn(time.Second)
		if a, b := syncs[followers[0]], syncs[followers[1]]; 3*min(a, b) > 2*max(a, b) {
			t.Errorf("the followers synced %d and %d times", a, b)
		}
		c.check()
	})
}

func TestLosingThePromptFollowerCostsOneBatch(t *testing.T) {
	eachSeed(t, 10, func(t *testing.T, seed uint64) {
		c := warm(t, seed, 3, thrifty)
		c.sim.Run(time.Second)
		usual, leader := c.lanes[0].slowest, c.leader(0)
		for _, p := range leader.peers {
			if p.prompt {
				c.sim.Node(p.node).Crash()
			}
		}
		if c.sim.Run(50 * ms); c.lanes[0].slowest > usual+2*batchEvery {
			t.Errorf("a commit took %v, and at most %v before", c.lanes[0].slowest, usual)
		}
		c.lanes[0].slowest = 0
		if c.sim.Run(time.Second); c.leader(0) != leader || c.lanes[0].slowest > usual+ms {
			t.Errorf("with the other follower, commits take up to %v, and %v before", c.lanes[0].slowest, usual)
		}
		c.check()
	})
}

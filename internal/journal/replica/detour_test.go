package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestFollowersRestartAcrossACutLink(t *testing.T) {
	t.Parallel()
	for fate, befall := range keptOrLost {
		t.Run(fmt.Sprint("disks ", fate), func(t *testing.T) {
			c := warm(t, 1, 3, withWorkers)
			backups, followers := c.backUp(), c.others(c.leader(0).self)
			c.cutLinks(followers[0], followers[1])
			for _, id := range followers {
				c.sim.Node(id).Crash()
				befall(c.sim.Node(id), backups[id])
				c.start(id)
				c.settle(2*time.Second, c.founders...)
			}
			c.cutPower()
			c.start(append(c.witnesses, c.founders...)...)
			c.await(5*time.Second, "a leader", func() bool { return c.leader(0) != nil })
		})
	}
}

func TestANewcomerFillsAcrossACutLink(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3, withWorkers)
	c.wanted = nodes(4)
	c.add(node(4))
	c.cutLinks(node(4), c.others(c.leader(0).self)[0])
	c.settle(2*time.Second, c.wanted...)
}

func TestANodeThatAPeerHearsIsNotTakenForLost(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3, withWorkers)
	followers := c.others(c.leader(0).self)
	c.cutLinks(followers[0], followers[1])
	c.sim.Node(followers[0]).Crash()
	c.start(followers[0])
	c.sim.Run(time.Second)
	c.declareLost([]model.NodeID{followers[1]}, followers[0])
	if c.sim.Run(ms); c.host(followers[0], 0).isLost(followers[1]) {
		t.Error("it believed the operator")
	}
}

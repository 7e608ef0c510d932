package replica

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

func TestAReplicaCatchesUpInTheSlack(t *testing.T) {
	t.Parallel()
	const away = 10 * time.Second
	slow := func(c *cluster, leader, other model.NodeID) {
		c.sim.SetRoute(leader, other, simnet.Conditions{Latency: 30 * ms})
	}
	for name, trial := range map[string]struct {
		harm        func(c *cluster, leader, other model.NodeID)
		least, most time.Duration
	}{
		"commits are prompt": {func(*cluster, model.NodeID, model.NodeID) {}, 0, 2 * time.Second},
		"commits are late":   {slow, away / 3, away + time.Second},
		"commits need it": {func(c *cluster, leader, other model.NodeID) {
			slow(c, leader, other)
			c.sim.After(time.Second, c.sim.Node(other).Kill)
		}, 0, 2500 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			c := warm(t, 1, 3, func(c *cluster) { c.entryBytes = 7 << 10 })
			leader := c.leader(0).self
			behind, other := c.others(leader)[0], c.others(leader)[1]
			c.sim.Isolate(behind)
			c.sim.Run(away)
			c.sim.Heal()
			trial.harm(c, leader, other)
			began := c.sim.Now()
			if c.settle(trial.most, behind); c.sim.Now()-began < trial.least {
				t.Errorf("it took only %v", c.sim.Now()-began)
			}
		})
	}
}

package replica

import (
	"testing"
	"time"
)

func TestAHeavyLanesLeadLeavesASlowNodeOnceAndLater(t *testing.T) {
	t.Parallel()
	c, old := paired(t, 5)
	for _, id := range c.founders {
		c.host(id, 0).SetHeavy(1)
	}
	c.sim.Node(old.self).SendDelay = 20 * ms
	if c.sim.Run(heavyPatience - 100*ms); c.leader(0) != old {
		t.Fatal("the lead moved before the leader could share its sending")
	}
	c.await(500*ms, "a new leader", func() bool { return c.leader(0) != nil && c.leader(0) != old })
	next := c.leader(0)
	c.sim.Node(old.self).SendDelay = 0
	c.await(time.Second, "couriers", func() bool { return len(next.lead.couriers.pairs) == 2 })
	if c.sim.Run(10 * time.Second); c.leader(0) != next {
		t.Fatal("the lead moved again under the load")
	}
}

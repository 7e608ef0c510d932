package replica

import (
	"testing"
	"time"
)

func TestAHeavyLanesLeadLeavesASlowNodeAndReturnsOnlyOnceItIsLight(t *testing.T) {
	t.Parallel()
	c, old := paired(t, 5)
	setHeavy := func(bytesPerS int) {
		for _, id := range c.founders {
			c.host(id, 0).SetHeavy(bytesPerS)
		}
	}
	setHeavy(1)
	c.sim.Node(old.self).SendDelay = 20 * ms
	if c.sim.Run(heavyPatience - 100*ms); c.leader(0) != old {
		t.Fatal("the lead moved before the leader could share its sending")
	}
	c.await(500*ms, "a new leader", func() bool { return c.leader(0) != nil && c.leader(0) != old })
	next := c.leader(0)
	c.sim.Node(old.self).SendDelay = 0
	c.await(time.Second, "couriers", func() bool { return len(next.lead.couriers.pairs) == 2 })
	if c.sim.Run(5 * probation); c.leader(0) != next {
		t.Fatal("the lead moved again under the load")
	}
	setHeavy(0)
	c.await(probation, "the lead to return", func() bool { return c.ledBy(old.self) })
}

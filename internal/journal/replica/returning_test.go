package replica

import (
	"testing"
	"time"
)

// A node that was frozen answers all the heartbeats that have queued for it, and a new leader probes it again for each answer.
func TestAFollowerThatThawsIsSentWhatItMissedAboutOnce(t *testing.T) {
	c := newCluster(t, 1, 3, 1, func(c *cluster) { c.entryBytes = 1000 })
	leader := c.steadyLeader()
	frozen, before := c.sim.Node(c.others(leader.self)[0]), c.committed(0)
	frozen.Pause()
	c.on(leader.self, 0, func(h *host) { h.Resign() })
	c.sim.Run(10 * time.Second)
	c.pace = 0
	c.sim.Run(time.Second)
	missed, sent := (c.committed(0)-before)*uint64(c.entryBytes), c.sim.Stats().Bytes
	frozen.Resume()
	c.await(10*time.Second, "the follower has caught up", func() bool { return c.host(frozen.ID(), 0).index == c.committed(0) })
	c.sim.Run(time.Second)
	if sent = c.sim.Stats().Bytes - sent; sent > 3*missed/2 || missed < 500_000 {
		t.Errorf("%d bytes were sent for the %d that it had missed", sent, missed)
	}
}

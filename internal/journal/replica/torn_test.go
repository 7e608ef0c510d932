package replica

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/journal/wal"
)

func TestAnOldLeaderStopsNoReplicaThatSavedASnapshotButNotItsTerm(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3)
	old := c.leader(0)
	others := c.others(old.self)
	torn := c.sim.Node(others[0])
	c.sim.Node(old.self).Pause()
	c.settle(2*voteLifetime, others...)
	for _, id := range others {
		c.sim.Node(id).Pause()
	}
	torn.Resume()
	c.on(torn.ID(), 0, func(h *host) {
		h.compact()
		h.writes.state = wal.State{Term: old.Term(), Founded: true}
		h.write(new(wal.Write), nil)
	})
	c.sim.Run(20 * ms)
	torn.Crash()
	c.sim.Isolate(others[1])
	torn.Start()
	c.sim.Run(20 * ms)
	if h := c.host(torn.ID(), 0); h.Term() >= h.committed.term {
		t.Fatalf("its term is %d, and its snapshot's %d", h.Term(), h.committed.term)
	} else if old.diverged(h.report(0)) {
		t.Error("the old leader takes it for diverged")
	}
}

package replica

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

func TestSilentWorkersAreAwaitedLongerIfTheyHaveMuchToRunAgain(t *testing.T) {
	t.Parallel()
	for bytes, want := range map[uint64]time.Duration{1 << 20: fenceWait, 1 << 30: longFenceWait} {
		c := warm(t, 1, 3, func(c *cluster) { c.config = func(config *Config) { config.Tap = actor.TapPort(1) } })
		for _, id := range c.founders {
			c.on(id, 0, func(h *host) {
				h.NoteUncheckpointed(bytes)
				for worker := range 3 {
					h.Group.Receive(actor.Addr{Node: model.NodeOf(model.Worker, worker+1)}, new(meshpb.WhoLeads))
				}
			})
		}
		old, began := c.leader(0).self, c.sim.Now()
		c.sim.Node(old).Crash()
		c.await(want+time.Second/2, "a new leader", func() bool { return c.leader(0) != nil && c.leader(0).self != old })
		if took := c.sim.Now() - began; took < want {
			t.Errorf("with %d bytes since the checkpoint, the election took only %v", bytes, took)
		}
	}
}

package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestALaneThatIsAddedAgainTakesNothingFromTheOneThatWasGivenUp(t *testing.T) {
	t.Parallel()
	eachSeed(t, 5, func(t *testing.T, seed uint64) {
		c := warm(t, seed, 3)
		c.cutPower()
		// Only the founders that have no log have heard of the recovery.
		returned := c.sim.Node(node(3))
		c.started = func(g *Group) {
			if g.self != returned.ID() || g.config.Log.Last(0) == 0 {
				g.SetRecoveries([]*journalpb.Kept{{Term: eraTerms}})
			}
		}
		c.sim.Node(node(1)).Disk().Wipe()
		c.sim.Node(node(2)).Disk().Wipe()
		c.start(c.founders...)
		c.sim.Run(5 * time.Second)
		if err := returned.Err(); err == nil || !strings.Contains(err.Error(), "start the node with an empty one") {
			t.Fatalf("the error of the node that returned: %v", err)
		}
		c.lanes[0].chain, c.lanes[0].entries = c.lanes[0].chain[:1], c.lanes[0].entries[:1]
		returned.Disk().Wipe()
		returned.Start()
		c.settle(5*time.Second, c.founders...)
		if term := c.leader(0).term; term <= eraTerms {
			t.Errorf("the new lane is in term %d", term)
		}
	})
}

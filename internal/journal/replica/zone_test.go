package replica

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/test/knownbug"
)

// The third replica moves to a fourth node in its zone.
func TestALaneOutlivesAZoneWithinWhichAReplicaMoves(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, "still waiting for progress")
	c := warm(t, 1, 3, withWorkers, preferFirst)
	c.wanted = among(node(1), node(2), node(4))
	c.add(node(4))
	c.await(5*time.Second, "the promotion", func() bool { return isVoter(c.host(node(1), 0).members, node(4)) })
	c.sim.Node(node(3)).Crash()
	c.sim.Node(node(4)).Crash()
	c.settle(10*time.Second, node(1), node(2))
}

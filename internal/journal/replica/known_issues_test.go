package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/test/knownbug"
)

func TestAnEvenLaneStartsWithoutAReplicaAndASpare(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, "(?s)cluster lost journal-4.*still waiting for progress")
	c := warm(t, 1, 4, withWorkers)
	c.cutPower()
	left := slices.Concat(nodes(3), c.witnesses)
	c.witnesses = append(c.witnesses, node(5))
	c.start(left...)
	c.settle(10*time.Second, nodes(3)...)
}

func TestAnEvenLaneWithALearnerStartsWithoutAReplica(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, "(?s)cluster lost journal-4.*still waiting for progress")
	c := warm(t, 1, 4, withWorkers)
	c.wanted = nodes(5)
	c.add(node(5))
	c.sim.Isolate(node(5))
	c.sim.Run(2 * time.Second)
	c.cutPower()
	c.sim.Heal()
	c.start(slices.Concat(nodes(3), among(node(5)), c.witnesses)...)
	c.settle(10*time.Second, nodes(3)...)
}

func TestAReplicaRestartsWithoutADeadOneThoughNoWitnessEverHadRoom(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, "(?s)cluster lost journal-3.*still waiting for progress")
	c := warm(t, 1, 3, withWorkers, func(c *cluster) {
		for _, id := range c.witnesses {
			c.sim.Node(id).Disk().SetCapacity(1)
		}
	})
	c.sim.Node(node(3)).Crash()
	c.sim.Run(3 * settledWithin)
	c.sim.Node(node(2)).Crash()
	c.start(node(2))
	c.settle(10*time.Second, nodes(2)...)
}

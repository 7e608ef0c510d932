package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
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

func TestAMachineThatWasAwayStandsInForOneThatHasFailed(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, "after 10s, still waiting for progress")
	c := warm(t, 1, 3, withWorkers)
	c.sim.Isolate(node(3), worker(3))
	c.sim.Run(2 * settledWithin)
	c.sim.Node(node(1)).Crash()
	c.sim.Node(worker(1)).Crash()
	c.sim.Heal()
	c.settle(10*time.Second, node(2), node(3))
}

// The third witness hears nothing of the absence's end.
func TestTwoRolledBackWitnessesCostNoEntry(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, "differs from the committed log")
	c := warm(t, 1, 3, withWorkers)
	c.sim.Filter = func(_, to actor.Addr, msg any) bool {
		m, _ := msg.(*meshpb.Attest)
		return to.Node != worker(3) || m.GetRecord().GetAbsence().GetStage() < journalpb.Absence_STAGE_ENDING && m.GetRecord().GetTerm() <= 1
	}
	_, absent, other, backups := standIn(c)
	c.sim.Node(absent).Crash()
	for _, id := range among(other, worker(1), worker(2)) {
		c.sim.Node(id).Crash()
		c.sim.Node(id).Disk().Restore(backups[id])
	}
	c.start(other, worker(1), worker(2))
	c.sim.Heal()
	c.sim.Run(5 * time.Second)
	c.check()
}

func TestALaneGoesOnThoughANewcomerDiesJustAfterItsReport(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, "after 10s, still waiting for progress")
	p := &play{cluster: warm(t, 1, 4, withWorkers), befall: keptOrLost["rolled back"]}
	p.backups = p.backUp()
	leader := p.leader(0).self
	p.forgetBesideANewcomer(append(among(leader), p.others(leader)...))
	p.await(time.Second, "its report", func() bool { h := p.host(leader, 0); return h != nil && h.guard.fenced })
	p.sim.Node(node(5)).Crash()
	p.settle(10*time.Second, p.founders...)
}

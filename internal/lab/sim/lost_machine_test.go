package sim

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// The wait guards saved inputs against old disks; journal/bugs/waiting-for-a-lost-machine.md has the argument.
func TestAMajorityGoesOnUnaidedAfterAPowerCutTakesAMachine(t *testing.T) {
	knownbug.Fails(t, "still waits.*reprise cluster lost")
	w := calmWorld(0, func(w *world) bool { return w.replicas == 5 })
	for _, n := range w.machines() {
		n.Crash()
	}
	w.lose(w.journals[4].ID())
	for _, n := range w.survivors() {
		n.Start()
	}
	w.net.Run(time.Second)
	before := w.journal.ledgers[model.ControlLane].Seal.Epoch
	if w.net.Run(20 * time.Second); w.journal.ledgers[model.ControlLane].Seal.Epoch == before {
		t.Errorf("a majority with sound disks still waits: %s", w.journals[0].running.Stuck())
	}
}

// Each rule that gets a cluster past a lost machine is taken away in turn. Its seed must then fail, and otherwise pass.
func TestEachRuleForALostMachineIsNeeded(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		seed   uint64
		detail string
		keeps  func(w *world, from actor.Addr, msg any) bool
	}{
		"no witness saves an absence": {16, "not finished", func(_ *world, _ actor.Addr, msg any) bool {
			m, _ := msg.(*meshpb.Attest)
			return m.GetRecord().GetAbsence() == nil
		}},
		"a lane does not know its elders": {254, "not finished", func(_ *world, _ actor.Addr, msg any) bool {
			if m, ok := msg.(*meshpb.SetTopology); ok {
				clear(m.Topology.Lanes[len(m.Topology.Lanes)-1].FoundingRuns)
			}
			return true
		}},
		"a leaver's grid is silent": {169, "epochs stopped", func(w *world, from actor.Addr, _ any) bool {
			return from != actor.Addr{Node: model.NodeID(w.latestTopology().Lanes[0].Leaving), Port: actor.PortGrid}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if violations := Run(test.seed, nil).Violations; len(violations) > 0 {
				t.Fatal(violations)
			}
			w := newWorld(test.seed, nil)
			w.tamper = append(w.tamper, func(from, _ actor.Addr, msg any) bool { return test.keeps(w, from, msg) })
			mustViolate(t, w, Progress, test.detail)
		})
	}
}

func TestWitnessesWithFullDisksStillSaveAnAbsence(t *testing.T) {
	t.Parallel()
	w := calmWorld(0, func(w *world) bool { return len(w.journals) == 3 })
	// Whatever room a witness leaves, its worker's spills may take.
	fill := func(d time.Duration) {
		for range d / watchEvery {
			for _, n := range w.workers {
				n.Disk().SetCapacity(n.Disk().Used())
			}
			w.net.Run(watchEvery)
		}
	}
	fill(time.Second)
	w.lose(w.journals[2].ID())
	fill(3 * time.Second)
	w.journals[1].Crash()
	w.journals[1].Start()
	fill(time.Second)
	before := w.journal.ledgers[model.ControlLane].Seal.Epoch
	if fill(5 * time.Second); w.journal.ledgers[model.ControlLane].Seal.Epoch == before {
		t.Errorf("a majority with sound disks still waits: %s", w.journals[1].running.Stuck())
	}
}

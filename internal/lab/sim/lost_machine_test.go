package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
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

func withoutAbsences(_, _ actor.Addr, msg any) bool {
	m, _ := msg.(*meshpb.Attest)
	return m.GetRecord().GetAbsence() == nil
}

// Each rule that gets a cluster past a lost machine is taken away in turn. Its play must then fail, and otherwise pass.
func TestEachRuleForALostMachineIsNeeded(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		play   func() *world
		detail string
		keeps  func(w *world, from actor.Addr, msg any) bool
	}{
		"no witness saves an absence": {loseOneOfThreeThenRestartAnother, "not finished", func(_ *world, from actor.Addr, msg any) bool {
			return withoutAbsences(from, actor.Addr{}, msg)
		}},
		"a leaver's grid is silent": {func() *world { return newWorld(169, nil) }, "epochs stopped", func(w *world, from actor.Addr, _ any) bool {
			return from != actor.Addr{Node: model.NodeID(w.latestTopology().Lanes[0].Leaving), Port: actor.PortGrid}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if violations := test.play().run().Violations; len(violations) > 0 {
				t.Fatal(violations)
			}
			w := test.play()
			w.tamper = append(w.tamper, func(from, _ actor.Addr, msg any) bool { return test.keeps(w, from, msg) })
			mustViolate(t, w, Progress, test.detail)
		})
	}
}

// loseOneOfThreeThenRestartAnother names its victims, since a seed's own draws change with the course of its run.
func loseOneOfThreeThenRestartAnother() *world {
	w := newWorld(16, nil)
	w.calm = true
	replica := func(i int) model.NodeID { return model.NodeID(w.topology.Lanes[model.ControlLane].Replicas[i]) }
	w.net.After(time.Second, func() { w.lose(replica(2)) })
	w.net.After(time.Second+absenceSettles, func() {
		w.net.Node(replica(1)).Crash()
		w.net.Node(replica(1)).Start()
	})
	return w
}

// Only some of the seeds that lose a machine draw that play.
func TestSeedsDrawARestartThatNeedsAnAbsence(t *testing.T) {
	t.Parallel()
	for turn := range uint64(12) {
		seed := lossEvery - 1 + turn*2*lossEvery
		if violations := Run(seed, nil).Violations; len(violations) > 0 {
			t.Fatal(seed, violations)
		}
		w := newWorld(seed, nil)
		w.tamper = append(w.tamper, withoutAbsences)
		if slices.ContainsFunc(w.run().Violations, func(v Violation) bool { return v.Promise == Progress && strings.Contains(v.Detail, "not finished") }) {
			return
		}
	}
	t.Error("the planted bug went unnoticed")
}

// The same for a lane's elders. The founder that is lost is none of the control lane's, whose leader would take the change with it.
func TestALaneThatLosesAFounderBeginsOnlyIfItKnowsItsElders(t *testing.T) {
	t.Parallel()
	const seed = 254
	if violations := Run(seed, nil).Violations; len(violations) > 0 {
		t.Fatal(violations)
	}
	for _, planted := range []bool{false, true} {
		w := newWorld(seed, nil)
		w.start()
		lane := len(w.topology.Lanes)
		w.net.Run(time.Millisecond)
		w.operator.changes = []*reprisev1.ChangeTopologyRequest{{Change: &reprisev1.ChangeTopologyRequest_Lanes{Lanes: uint32(lane)}}}
		w.tamper = append(w.tamper, func(_, _ actor.Addr, msg any) bool {
			if m, ok := msg.(*meshpb.SetTopology); ok && planted {
				clear(m.Topology.Lanes[lane].FoundingRuns)
			}
			return true
		})
		w.onChange(func(m *meshpb.SetTopology) { w.lose(model.NodeID(slices.Max(m.Topology.Lanes[lane].Replicas))) })
		w.net.Run(faultsFor)
		if lanes := w.latestTopology().Lanes; len(lanes) == lane || !slices.Contains(lanes[lane].Founders, uint32(w.gone)) {
			t.Fatalf("%s is lost, and is no founder of a new lane", w.gone)
		}
		if w.heal(); w.settle() {
			w.check()
		}
		stalls := slices.ContainsFunc(w.result.Violations, func(v Violation) bool {
			return v.Promise == Progress && strings.Contains(v.Detail, "not finished")
		})
		if planted && !stalls || !planted && len(w.result.Violations) > 0 {
			t.Errorf("planted: %t; violations: %v", planted, w.result.Violations)
		}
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

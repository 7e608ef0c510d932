package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// skewedWorld returns the first calm one with three journal nodes, so that lanes 1 and 4 share a leader, and with workers to lend.
func skewedWorld() *world {
	for seed := uint64(0); ; seed++ {
		if w := newWorld(seed, nil); w.skewed() && !w.reshapes() && !w.grows() {
			if w.start(); len(w.journals) == 3 && len(w.workers) == 7 {
				w = newWorld(seed, nil)
				w.calm = true
				return w
			}
		}
	}
}

func TestLoadLeavesHeavyLanesTheirWorkers(t *testing.T) {
	t.Parallel()
	w := skewedWorld()
	// The workers go back some time after the load ends, and a run lasts for as long as its lanes are steered.
	const keptFor = 4 * time.Second
	var loadedAt time.Duration
	loaded, served := map[model.NodeID][]uint32{}, map[model.NodeID][]uint32{}
	w.tamper = append(w.tamper, func(_, to actor.Addr, msg any) bool {
		if m, ok := msg.(*meshpb.Roster); ok {
			if !w.healed {
				loaded[to.Node], loadedAt = m.Lanes, w.net.Now()
			}
			if w.net.Now() <= loadedAt+keptFor {
				served[to.Node] = m.Lanes
			}
		}
		return true
	})
	if result := w.run(); len(result.Violations) > 0 || result.Coverage.Steered == 0 {
		t.Fatalf("%d lanes were passed over; violations: %v", result.Coverage.Steered, result.Violations)
	}
	for when, rosters := range map[string]map[model.NodeID][]uint32{"under load": loaded, "after it": served} {
		workers := map[uint32]int{}
		for _, lanes := range rosters {
			for _, lane := range lanes {
				workers[lane]++
			}
		}
		if workers[1] <= workers[2] {
			t.Errorf("%s, the lanes have these numbers of workers: %v", when, workers)
		}
	}
}

// The planted bug is a grid that heeds a load which is not in the journal.
func TestSteeringThatIsNotJournaledIsNoticed(t *testing.T) {
	t.Parallel()
	w := skewedWorld()
	w.misread = func(p *past) {
		for i, in := range p.inputs[model.ControlLane] {
			if in.Kind == model.KindControl && must[journalpb.Control](in.Body).GetSteer() != nil {
				p.inputs[model.ControlLane][i].Body = nil
			}
		}
	}
	if violations := w.run().Violations; !slices.ContainsFunc(violations, func(v Violation) bool { return v.Promise == Replay }) {
		t.Errorf("replay did not notice; violations: %v", violations)
	}
	w.result.Violations = nil
	if w.checkSteering(newPast(w)); len(w.result.Violations) != 1 || !strings.Contains(w.result.Violations[0].Detail, "skipped is true") {
		t.Errorf("the rule's own check found %v", w.result.Violations)
	}
}

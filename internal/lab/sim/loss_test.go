package sim

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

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
		"a lane does not know its elders": {84, "not finished", func(_ *world, _ actor.Addr, msg any) bool {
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

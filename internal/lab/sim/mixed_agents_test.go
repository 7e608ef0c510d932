package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// unfinalizedWorld is calm, and is never finalized. Its one data lane has three replicas, which it returns, the first leader first.
func unfinalizedWorld() (w *world, replicas []uint32, leaders *[]model.NodeID) {
	for seed := uint64(0); w == nil; seed++ {
		tried := newWorld(seed, nil)
		if tried.start(); len(tried.topology.Lanes) == 2 && len(tried.journals) == 3 && !tried.reshapes() && !tried.grows() {
			w, replicas = newWorld(seed, nil), tried.topology.Lanes[1].Replicas
		}
	}
	w.calm, w.rules, leaders = true, rules.Oldest(), new([]model.NodeID)
	w.tamper = append(w.tamper, func(from, _ actor.Addr, msg any) bool {
		if is[*meshpb.LaneReport](msg) && w.net.Now() >= 900*time.Millisecond {
			*leaders = slices.Compact(append(*leaders, from.Node))
		}
		return true
	})
	return w, replicas, leaders
}

func TestAnAgentIsServedBeforeTheUpgradeIsFinalized(t *testing.T) {
	t.Parallel()
	for _, cut := range [][]int{{0}, {0, 1}} {
		t.Run(fmt.Sprint("cut off from ", cut), func(t *testing.T) {
			t.Parallel()
			w, replicas, leaders := unfinalizedWorld()
			w.net.After(time.Second, func() {
				for _, agent := range w.agents {
					for _, place := range cut {
						bothWays(w.net, model.NodeID(replicas[place]), agent.ID())
					}
				}
			})
			if violations := w.run().Violations; len(violations) > 0 || len(*leaders) != 1 {
				t.Errorf("the leaders were %v of %v; violations: %v", *leaders, replicas, violations)
			}
		})
	}
}

func TestAnAgentsLieMovesNoLeadBeforeTheUpgradeIsFinalized(t *testing.T) {
	t.Parallel()
	for _, named := range [][]int{{0}, {0, 1}} {
		t.Run(fmt.Sprint("named ", named), func(t *testing.T) {
			t.Parallel()
			w, replicas, leaders := unfinalizedWorld()
			w.start()
			w.net.Run(2 * time.Second)
			liar, lie := w.agents[1], &meshpb.WhoLeads{}
			for _, place := range named {
				lie.Unreached = append(lie.Unreached, replicas[place])
			}
			w.drop(func(from, _ actor.Addr, msg any) bool {
				asked, ok := msg.(*meshpb.WhoLeads)
				return ok && from.Node == liar.ID() && len(asked.Unreached) == 0
			})
			for range 100 {
				for _, m := range w.journals {
					liar.Post(actor.Addr{Node: m.ID(), Port: actor.LanePort(1)}, lie)
				}
				w.net.Run(50 * time.Millisecond)
			}
			if len(*leaders) != 1 {
				t.Errorf("the leaders were %v", *leaders)
			}
		})
	}
}

package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

func TestPlantedBugsInTheStoreOfPacksAreNoticed(t *testing.T) {
	for want, bug := range map[string]func(from actor.Addr, msg any) bool{
		// Replicas say that they hold what they have yet to fetch.
		"before it has it": func(_ actor.Addr, msg any) bool {
			if held, ok := msg.(*meshpb.HeldPacks); ok {
				held.Count = 1 << 20
			}
			return true
		},
		// Replicas say that they hold what they have failed to fetch.
		"that no disk held": func(_ actor.Addr, msg any) bool {
			if held, ok := msg.(*meshpb.HeldPacks); ok {
				held.Count = 1 << 20
			}
			_, piece := msg.(*meshpb.GotPiece)
			return !piece
		},
		// Replicas do not repair each other.
		"lacks the checkpoint": func(from actor.Addr, msg any) bool {
			piece, ok := msg.(*meshpb.GotPiece)
			return !ok || from.Port != actor.PacksPort(1) || piece.Asked.Tag != 0 || piece.Asked.Offset != 0
		},
	} {
		w := newWorld(1, nil)
		w.calm = true
		plant := func() { w.tamper = append(w.tamper, func(from, _ actor.Addr, msg any) bool { return bug(from, msg) }) }
		if want == "that no disk held" {
			w.net.After(0, plant) // behind the check of claims, which would see it first
		} else {
			plant()
		}
		if violations := w.run().Violations; !slices.ContainsFunc(violations, func(v Violation) bool { return strings.Contains(v.Detail, want) }) {
			t.Errorf("no violation says %q: %v", want, violations)
		}
	}
}

// Checkpoints can be made again, so losing all of them at once costs only time.
func TestAClusterOutlivesEveryCopyOfItsPacks(t *testing.T) {
	for seed := range uint64(4) {
		w := newWorld(seed, nil)
		w.calm = true
		w.net.After(faultsFor*3/4, func() {
			for _, m := range w.journals {
				m.Kill()
				for lane := range w.latestTopology().Lanes {
					if err := m.packs(model.LaneID(lane)).Forget(); err != nil {
						t.Error(err)
					}
				}
				m.Start()
			}
			for _, worker := range w.workers {
				worker.Kill()
				worker.Start()
			}
			if len(w.journal.lasting) == 0 {
				t.Errorf("seed %d: no checkpoint was lost", seed)
			}
			w.journal.lasting = nil
		})
		if violations := w.run().Violations; len(violations) > 0 {
			t.Errorf("seed %d: %v", seed, violations)
		}
	}
}

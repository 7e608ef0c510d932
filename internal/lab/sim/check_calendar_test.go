package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

func TestPlantedCalendarBugsAreFound(t *testing.T) {
	t.Parallel()
	for want, plant := range map[string]func(*world){
		// Every outage revokes all of its devices' windows, as under the first rules.
		"beyond its reach": func(w *world) {
			w.tamper = append(w.tamper, func(from, _ actor.Addr, msg any) bool {
				if offer, ok := msg.(*meshpb.Offer); ok && from.Node.Role() == model.Agent {
					offer.Inputs = revokingAll(offer.Inputs)
				}
				return true
			})
		},
		// The grid hands out freed time, and logs no heir.
		"is not in its scope": func(w *world) {
			w.misread = func(p *past) {
				for i, b := range p.blocks {
					p.blocks[i].records = slices.DeleteFunc(b.records, func(r *reprisev1.Record) bool { return r.GetScope().GetHeir() })
				}
			}
		},
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			const mostSeeds = 40
			for seed := range uint64(mostSeeds) {
				w := newWorld(3*seed+2, nil) // these plan
				plant(w)
				if slices.ContainsFunc(w.run().Violations, func(v Violation) bool { return strings.Contains(v.Detail, want) }) {
					return
				}
			}
			t.Error("the planted bug went unnoticed")
		})
	}
}

func revokingAll(inputs []byte) (changed []byte) {
	for in := range model.Inputs(inputs) {
		if in.Kind == model.KindControl {
			control := must[journalpb.Control](in.Body)
			if down := control.GetDevicesDown(); down != nil {
				down.ForGood = true
			}
			in.Body = model.Marshal(control)
		}
		changed = in.Append(changed)
	}
	return changed
}

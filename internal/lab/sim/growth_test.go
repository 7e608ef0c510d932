package sim

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// TestSeeds has the same seeds with nothing planted.
func TestWitnessesThatForgetAGrowthAreNoticed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20 * grownEvery) {
		w := newWorld(seed, nil)
		if !w.grows() {
			continue
		}
		w.tamper = append(w.tamper, func(_, _ actor.Addr, msg any) bool {
			if m, ok := msg.(*meshpb.Testimony); ok {
				m.Record = nil
			}
			return true
		})
		if slices.ContainsFunc(w.run().Violations, func(v Violation) bool { return v.Promise == Saved }) {
			return
		}
	}
	t.Error("no seed lost an entry")
}

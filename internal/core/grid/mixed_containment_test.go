package grid_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// This is TestDeletingAFaultChangesNoOutsider for lanes that also have plans, losses and all else.
func TestDeletingAFaultChangesNoOutsiderAmongPlans(t *testing.T) {
	for i := range uint64(*seeds / 4) {
		seed := *firstSeed + i
		m, d := newMixer(seed), newDriver()
		m.vouched = true
		var lane [][]model.Input
		var seals []model.Seal
		var with []*grid.Outcome
		for range mixedEpochs / 2 {
			inputs, seal := m.next()
			seal.Semantics = model.Semantics
			d.apply(inputs...)
			lane, seals, with = append(lane, inputs), append(seals, seal), append(with, d.Seal(seal))
			m.watch(with[len(with)-1])
		}
		faults := faultsOf(with)
		for _, id := range slices.Sorted(maps.Keys(faults)) {
			var without []*grid.Outcome
			d = newDriver()
			d.Omit(id)
			for e, inputs := range lane {
				d.apply(inputs...)
				without = append(without, d.Seal(seals[e]))
			}
			if _, leaked := leaks(t, id, with, without); len(leaked) > 0 {
				t.Errorf("seed %d: %v changed %v", seed, faults[id], leaked[0])
			}
		}
	}
}

package grid_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// onceEntangled are lanes in which an outage decided whether a lapse was raised, whom it listed, and who inherited from a loss,
// or in which a fault put off the retry of an array that it did not list.
var onceEntangled = []uint64{7002035, 7200142, 7200156, 100281, 100291, 100321, 100384, 100393, 300057}

// This is TestDeletingAFaultChangesNoOutsider for lanes that also have plans, losses and all else.
func TestDeletingAFaultChangesNoOutsiderAmongPlans(t *testing.T) {
	tried := slices.Clone(onceEntangled)
	for i := range uint64(*seeds / 4) {
		tried = append(tried, *firstSeed+i)
	}
	for _, seed := range tried {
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

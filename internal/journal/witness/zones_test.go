package witness

import (
	"fmt"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/zones"
)

func TestWitnessesOutlastAnyZone(t *testing.T) {
	for _, racks := range []int{3, 20} {
		for _, inARow := range []int{1, 2, 4, 20} {
			topology := new(journalpb.Topology)
			first := Of(topology, nil)
			for i := range racks * 20 {
				zones.Assign(topology, fmt.Sprint(i/inARow%racks), uint32(model.NodeOf(model.Worker, i+1)))
			}
			all, tally := Of(topology, nil), zones.Tally{}
			for _, node := range all {
				tally[zones.Of(topology, uint32(node))]++
			}
			// A disk from before the zones asks the first ones, so they must stay.
			if len(all)-tally.With("") < 3 || len(all) > 8 || !slices.Equal(all[:len(first)], first) {
				t.Errorf("%d racks, %d in a row: the witnesses are %v", racks, inARow, all)
			}
		}
	}
}

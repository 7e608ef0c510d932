package placement

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestANewLaneIsStaffedFromThoseHeardSoFar(t *testing.T) {
	var r Roster
	staff := func(worker model.NodeID, lanes ...uint32) (joined []model.NodeID) {
		r.Enlist(worker, lanes)
		for _, w := range r.Staff(3, []uint32{2}) {
			if joined = append(joined, w.Node); len(w.Lanes) < 2 {
				t.Errorf("worker %d has only the lanes %v", w.Node, w.Lanes)
			}
		}
		return joined
	}
	first, drained, second := staff(1, 1), staff(2), staff(3, 2)
	r.Enlist(4, []uint32{1, 2})
	if got := slices.Concat(first, drained, second, staff(5, 1), staff(6, 1)); !slices.Equal(got, []model.NodeID{1, 3, 5}) {
		t.Errorf("the lane got the workers %v", got)
	}
}

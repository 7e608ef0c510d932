package horizon

import (
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

func TestStepsCoverOnlyTheLivesOfKeptJobs(t *testing.T) {
	cells := []uint64{1}
	all := []*historypb.KeptJob{{Id: 1, StartEpoch: 100, EndEpoch: 130, Cells: cells}, {Id: 2, StartEpoch: 200}, {Id: 3, StartEpoch: 1000, Cells: cells}}
	var steps [][3]uint64
	for jobs, from, through := nextStep(all, 1, 1600); len(jobs) > 0 && len(steps) < 9; jobs, from, through = nextStep(all, through+1, 1600) {
		steps = append(steps, [3]uint64{jobs[0].Id, from, through})
	}
	if want := [][3]uint64{{1, 100, 130}, {3, 1000, 1511}, {3, 1512, 1600}}; !slices.Equal(steps, want) {
		t.Errorf("got %v, want %v", steps, want)
	}
	if text := stuckOn(all[2:], 1000, 1511, history.ErrDamaged).Error(); !strings.Contains(text, "jobs [3]") || !strings.Contains(text, "unhold") {
		t.Error(text)
	}
}

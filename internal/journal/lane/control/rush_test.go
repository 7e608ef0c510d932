package control

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestARushIsMoreCellsOfOneOwnerAtOnceThanThereAreCores(t *testing.T) {
	for name, c := range map[string]struct {
		every  time.Duration
		parts  uint32
		owners []string
		want   []int
	}{
		"at once":     {0, 1, []string{"ada"}, []int{8}},
		"and on":      {25 * time.Millisecond, 1, []string{"ada"}, []int{8, 96}},
		"at leisure":  {40 * time.Millisecond, 1, []string{"ada"}, nil},
		"in turns":    {20 * time.Millisecond, 1, []string{"ada", "bob"}, nil},
		"of 16 parts": {0, 16, []string{"ada"}, []int{0}},
	} {
		var r rushes
		var got []int
		for i := range 100 {
			now := time.Duration(i) * c.every
			if r.tick(8, now); r.begins(&journalpb.Submit{Owner: c.owners[i%len(c.owners)], Spec: &reprisev1.JobSpec{Parts: c.parts}}, now) {
				got = append(got, i)
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: the grid is told at submissions %v, want %v", name, got, c.want)
		}
	}
}

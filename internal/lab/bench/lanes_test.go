package bench

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
)

func TestLargeAnswersOfAServiceGetLanes(t *testing.T) {
	for bytes, want := range map[int]int{8: 1, 6000: 2, 60_000: 3} {
		w := &workload.Workload{Classes: []*workload.Class{
			{Shape: workload.Stream, Linked: true, ClientPerS: 5000, MessageBytes: 8},
			{Shape: workload.Service, MessageBytes: bytes},
		}}
		if got := lanesFor(w); got != want {
			t.Errorf("5,000 answers a second of %d bytes get %d lanes, want %d", bytes, got, want)
		}
	}
}

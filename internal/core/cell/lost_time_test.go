package cell_test

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// The grid counts a window as use unless it is kept before it begins.
func TestAWindowThatWaitsIsKeptThoughNoQuotaHasPaid(t *testing.T) {
	l := newLane(t)
	l.semantics = model.Semantics
	l.mark(0)
	l.decide(job1, startUnder(t, model.Semantics, slowStreamer, nil))
	l.mark(1)
	l.decide(job1, &journalpb.Decision{Kind: &journalpb.Decision_Waiting{Waiting: &journalpb.Waiting{Id: 1, Device: "p/q", Fault: 9}}})
	l.mark(1)
	l.end()
	if last := requestsOf(t, l.crossings[len(l.crossings)-1]); !slices.Equal(last[0].GetKeep().GetIds(), []uint64{1}) {
		t.Errorf("its last requests are %v", last)
	}
}

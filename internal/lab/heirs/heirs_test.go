package heirs_test

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/lab/heirs"
)

func TestAnUnlistedHeirAndAnIdleOneAreBothFound(t *testing.T) {
	window := func(kind reprisev1.ReservationEvent_Kind, job, fault uint64, start int64) *reprisev1.Record {
		return &reprisev1.Record{Kind: &reprisev1.Record_Reservation{Reservation: &reprisev1.ReservationEvent{
			Kind: kind, Job: job, Fault: fault, Device: "p/0", Start: start * 1e9, End: (start + 10) * 1e9,
		}}}
	}
	heir := func(job uint64) *reprisev1.Record {
		return &reprisev1.Record{Kind: &reprisev1.Record_Scope{Scope: &reprisev1.ScopeChange{Fault: 7, Job: job, Heir: true, Device: "p/0"}}}
	}
	const granted = reprisev1.ReservationEvent_KIND_GRANTED
	w := heirs.New()
	for i, record := range []*reprisev1.Record{
		{Kind: &reprisev1.Record_Fault{Fault: &reprisev1.Fault{Id: 7}}}, window(reprisev1.ReservationEvent_KIND_FORFEITED, 1, 7, 10),
		heir(2), window(granted, 2, 0, 5), heir(3), window(granted, 3, 0, 30),
	} {
		if err := w.Observe(0, record); err != nil {
			t.Fatalf("record %d: %v", i, err)
		}
	}
	if w.Observe(0, window(granted, 4, 0, 15)) == nil {
		t.Error("an outsider got freed time unnoticed")
	}
	if got := w.Unexplained(); !slices.Equal(got, []heirs.Member{{Fault: 7, Job: 3}}) {
		t.Errorf("the heirs that got nothing are %v", got)
	}
}

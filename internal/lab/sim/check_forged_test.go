package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// A wrong copy books a window alone, and its device sends results before the audit ends the job.
func TestOnlyAForgedWindowsResultsAreUnknown(t *testing.T) {
	t.Parallel()
	const unknown = reprisev1.Reason_REASON_UNKNOWN_RESERVATION
	m := newMisled("    if wrong:\n        book('quantum', 0.3, wait = False)\n    sleep(8)\n")
	m.linger = 8 * time.Second
	m.vanish()
	m.mustRun(t)
	for want, misread := range map[string]func(r *reprisev1.Record){
		"only a wrong copy had booked": func(r *reprisev1.Record) {
			if e := r.GetRejection(); e.GetReason() == unknown {
				r.Kind = &reprisev1.Record_Delivery{Delivery: &reprisev1.Delivery{Kind: e.Kind, Sender: e.Sender, Tag: e.Tag}}
			}
		},
		"from an open window": func(r *reprisev1.Record) {
			if d := r.GetDelivery(); d != nil {
				r.Kind = &reprisev1.Record_Rejection{Rejection: &reprisev1.Rejection{Kind: d.Kind, Sender: d.Sender, Tag: d.Tag, Reason: unknown}}
			}
		},
	} {
		p := newPast(m.world)
		for _, b := range p.blocks {
			for _, r := range b.records {
				misread(r)
			}
		}
		m.result.Violations = nil
		if m.checkResults(p); !strings.Contains(fmt.Sprint(m.result.Violations), want) {
			t.Errorf("want %q, got %v", want, m.result.Violations)
		}
	}
}

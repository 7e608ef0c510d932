package script

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/script/record"
)

func TestAContinuationTriesAgainWhatItsScriptMayHaveFailedOf(t *testing.T) {
	refused := record.Entry{Place: record.Place{Strand: record.MainStrand, Position: 1}, Op: record.OpCall, Answer: `{"refused":{}}`}
	r := &record.Record{
		Entries: []record.Entry{
			submitAt(record.MainStrand, 0, "retried"), refused, submitAt(record.MainStrand, 2, "retried"),
			submitAt(record.MainStrand, 3, "left"), submitAt(record.MainStrand, 4, "sound"), refused,
		},
		Replies: map[int64][]string{1: {`{"error":"outcome_unknown"}`}, 4: {`{"error":"outcome_unknown"}`}},
	}
	r.Entries[5].Position = 5
	for failure, want := range map[string]string{"": "......", "AssertionError": "...F.F"} {
		r.End = &record.End{Error: failure}
		got, fatal := "", fatalAnswers(r)
		for _, e := range r.Entries {
			got += map[bool]string{true: "F", false: "."}[fatal[e.Place]]
		}
		if got != want {
			t.Errorf("after %q, it tries %s again, want %s", failure, got, want)
		}
	}
}

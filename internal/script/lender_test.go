package script

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/script/record"
)

func TestAContinuationBorrowsNothingAcrossAChange(t *testing.T) {
	const main, step, task = record.MainStrand, "main/measure.0", "main/item:.0"
	at := func(strand string, position int, op string, session int64) record.Entry {
		return record.Entry{Place: record.Place{Strand: strand, Position: position}, Op: op, Session: session}
	}
	old := []record.Entry{
		at(main, 0, record.OpOpen, 0),
		at(main, 1, record.OpNow, 0),
		at(main, 2, record.OpStep, 0),
		at(step, 0, record.OpPoll, 1),
		at(main, 3, record.OpPoll, 1),
		at(task, 0, record.OpPoll, 1),
	}
	for name, c := range map[string]struct {
		changed int
		lent    string
	}{
		"nothing":             {-1, ".L.LLL"},
		"the session":         {0, "......"},
		"a request before it": {1, ".....L"},
		"a request within it": {3, ".L...L"},
	} {
		// The continuation may be resumed before any request. A step that had not ended is then begun again.
		for resumed := range len(old) {
			l, lent := lenderOf(&record.Record{Entries: old}, nil), ""
			var own []record.Entry
			for i, e := range old {
				if i == 4 {
					own = append(own, old[2])
				}
				if i == resumed {
					if l = lenderOf(l.record, own); i == 3 {
						l.lend(&request{Entry: old[2], Name: step})
					}
				}
				if i == c.changed {
					e.Hash = "other"
				}
				_, _, e.Borrowed = l.lend(&request{Entry: e, Name: step})
				if lent += map[bool]string{true: "L", false: "."}[e.Borrowed]; e.Op != record.OpStep {
					own = append(own, e)
				}
			}
			if lent != c.lent {
				t.Errorf("with a step, a change of %s and a resume at %d, it lends %s, want %s", name, resumed, lent, c.lent)
			}
		}
	}
}

package copies

import (
	"fmt"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

func TestALateFeedWaitsForItsCommitOrForAFreshOne(t *testing.T) {
	const ms = time.Millisecond
	var s stale
	for i, step := range []struct {
		late                   time.Duration
		term, entry, committed uint64
		runs                   string
	}{
		{0, 1, 1, 0, "[1]"},
		{20 * ms, 1, 2, 1, "[2]"},
		{100 * ms, 1, 3, 1, "[]"},
		{90 * ms, 1, 4, 2, "[]"},
		{80 * ms, 1, 5, 3, "[3]"},
		{5 * ms, 1, 6, 3, "[4 5 6]"},
		{200 * ms, 1, 7, 6, "[]"},
		{200 * ms, 0, 8, 8, "[8]"}, // it has resigned, so 7 may be lost
		{900 * ms, 2, 9, 8, "[9]"}, // another leader's clock
	} {
		now := time.Duration(i) * ms
		var ran []uint64
		for _, m := range s.sift(&meshpb.Feed{
			AheadTerm: step.term, From: step.entry, Next: step.entry + 1, Committed: step.committed, HealthyAt: int64(time.Hour + now - step.late),
		}, now) {
			ran = append(ran, m.From)
		}
		if fmt.Sprint(ran) != step.runs {
			t.Errorf("entry %d lets %v run, want %s", step.entry, ran, step.runs)
		}
	}
}

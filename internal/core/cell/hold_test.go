package cell_test

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// A schedule from before the switch starts programs of the earlier language.
func TestAHeldPartAnswersButRunsNothingBeforeItsGo(t *testing.T) {
	for _, language := range []uint32{5, model.Semantics} {
		for want, last := range map[reprisev1.JobState]*journalpb.Decision{
			reprisev1.JobState_JOB_STATE_SUCCEEDED: {Kind: &journalpb.Decision_Go{Go: true}},
			reprisev1.JobState_JOB_STATE_CANCELLED: {Kind: &journalpb.Decision_Stop{Stop: reprisev1.JobState_JOB_STATE_CANCELLED}},
		} {
			l := newLane(t)
			l.checkpoint = true
			l.mark(0)
			start := startUnder(t, language, "def main(args):\n    return 1\n", new(reprisev1.JobSpec))
			start.GetStart().Held = true
			l.decide(job1, start, &journalpb.Decision{Kind: &journalpb.Decision_Settle{Settle: 1}})
			for range 3 {
				if l.restore(); len(l.crossings) != 1 || len(requestsOf(t, l.crossings[0])) != 1 || l.set.Wake() != 0 {
					t.Fatalf("a held part has sent %d crossings, and wakes at %d", len(l.crossings), l.set.Wake())
				}
				l.mark(time.Hour)
			}
			l.decide(job1, last)
			l.end()
			if told := requestsOf(t, l.crossings[len(l.crossings)-1]); !slices.ContainsFunc(told, func(r *journalpb.Request) bool { return r.GetEnded().GetState() == want }) {
				t.Errorf("after %v it says %v", last, told)
			}
		}
	}
}

package copies

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// The copy has taken entries 11 to 14 from the leader of term 3, who had committed entry 10.
func runningAhead() *Subscriber {
	f := &Subscriber{}
	f.ahead.take(&meshpb.Feed{From: 11, Next: 15, AheadTerm: 3, Committed: 10, CommittedTerm: 3})
	f.ahead.passMarker(12, 7)
	f.ahead.passMarker(14, 8)
	return f
}

func TestAFeedShowsWhetherEntriesWereLost(t *testing.T) {
	for name, c := range map[string]struct {
		feed         *meshpb.Feed
		lost, unsure bool
	}{
		"the same leader goes on":           {&meshpb.Feed{From: 15, Next: 17, AheadTerm: 3, Committed: 12, CommittedTerm: 3}, false, true},
		"the same leader has committed all": {&meshpb.Feed{From: 15, Next: 15, AheadTerm: 3, Committed: 14, CommittedTerm: 3}, false, false},
		"a follower is behind":              {&meshpb.Feed{From: 15, Next: 15, Committed: 13, CommittedTerm: 3}, false, true},
		"a follower is a term behind":       {&meshpb.Feed{From: 15, Next: 15, Committed: 4, CommittedTerm: 2}, false, true},
		"the next leader kept them":         {&meshpb.Feed{From: 15, Next: 19, AheadTerm: 4, Committed: 16, CommittedTerm: 4, FromTerm: 3}, false, false},
		"a late feed of another range":      {&meshpb.Feed{From: 17, Next: 19, Committed: 18, CommittedTerm: 4, FromTerm: 4}, false, true},
		"the next leader's log is shorter":  {&meshpb.Feed{From: 15, Next: 15, Committed: 13, CommittedTerm: 4}, true, true},
		"the next leader has other entries": {&meshpb.Feed{From: 15, Next: 16, Committed: 15, CommittedTerm: 4, FromTerm: 4}, true, true},
		"a replica does not say":            {&meshpb.Feed{From: 15, Next: 16}, true, true},
	} {
		a := &runningAhead().ahead
		if lost := a.lost(c.feed); lost != c.lost || a.unsure() != c.unsure {
			t.Errorf("%s: lost is %v and unsure is %v", name, lost, a.unsure())
		}
	}
}

func TestAnEpochIsReportedOnceTheMarkerAfterItHasCommitted(t *testing.T) {
	f := runningAhead()
	for _, step := range [][2]uint64{{11, 5}, {12, 6}, {13, 6}, {14, 7}} {
		f.ahead.lost(&meshpb.Feed{From: 15, Next: 15, AheadTerm: 3, Committed: step[0], CommittedTerm: 3})
		if got := f.Confirmed(7); uint64(got) != step[1] {
			t.Errorf("with entry %d committed, epoch %d may be reported, not %d", step[0], got, step[1])
		}
	}
}

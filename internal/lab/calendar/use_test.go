package calendar_test

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Both book 20 s that begin in 2 s, on devices that are down. Only Bob's is back in time.
func TestAWindowThatWaitsInVainIsNoUse(t *testing.T) {
	tell(t, present, func(s *story) {
		s.Fail("p/0", "p/1")
		s.pass(0.5)
		s.start("ada", "book('p/0', 20, at = now() + 2)"+stay, nil)
		s.start("bob", "book('p/1', 20, at = now() + 2)"+stay, nil)
		s.pass(0.5)
		s.Restore("p/1")
		s.pass(30)
		used := map[string]float64{}
		for _, share := range s.Grid.Query(&journalpb.Query{Kind: &journalpb.Query_Shares{}}).Shares {
			used[share.Project] = share.RecentUse.AsDuration().Seconds()
		}
		if used["ada"] != 0 || used["bob"] < 19 {
			t.Errorf("their use is %v", used)
		}
	})
}

// The holder's part gets no result, and cannot know what the other got.
func TestASpreadWindowListsItsDeviceOnceItHasOpened(t *testing.T) {
	tell(t, present, func(s *story) {
		for lines, want := range map[string]int{"release(w)": 0, "sleep(1)": 1, "sleep(1)\nrelease(w)": 1, "sleep(4)": 1} {
			job := s.start("ada", "if part():\n  sleep(100)\nw = book('p/0', 3, spread=True)\n"+lines, &reprisev1.JobSpec{Parts: 2})
			if s.pass(6); len(s.Jobs[job].Devices) != want {
				t.Errorf("after %q, the job is %v", lines, s.Jobs[job])
			}
		}
	})
}

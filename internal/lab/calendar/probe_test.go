package calendar_test

import (
	"os"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

// Both of the probe's bookings are postponed together, so the first has its answer when the second has.
func TestASessionTakesNoPostponedBookingForAnOutage(t *testing.T) {
	source := "def main(args):\n    sleep(0.1)\n    began = now()\n    return [is_down('p/0'), now() - began > 2, is_down('p/1')]\n"
	for _, name := range []string{"session", "clocks", "flights", "windows", "sweeps"} {
		text, err := os.ReadFile("../../../python/src/reprise/" + name + ".star")
		if err != nil {
			t.Fatal(err)
		}
		source += string(text)
	}
	j := journaltest.New(1, 2)
	j.StartAgent("p", reprisev1.Domain_DOMAIN_QUANTUM, 2)
	j.Run(2)
	id, err := j.Submit("ana", source, nil)
	if err != nil {
		t.Fatal(err)
	}
	j.Fail("p/1")
	j.Control(&journalpb.Control{Kind: &journalpb.Control_Overload{Overload: &journalpb.Overload{Backlogged: []string{"ana"}}}})
	if j.Run(600); j.Jobs[id].GetResult().GetJson() != "[false,true,true]" {
		t.Errorf("got %v", j.Jobs[id])
	}
}

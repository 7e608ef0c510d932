package agent_test

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// A cell fails a window's commands when it hears of the outage, so a result that follows is lost.
func TestReturnedResultsGoBeforeAnOutageThoughAnotherWindowEnds(t *testing.T) {
	knownbug.Fails(t, "the outage has overtaken the result")
	w := delivering(t)
	w.grant(2, 1, 600*ms, 2*time.Second)
	w.tell(func(r agent.Reporter) {
		r.Down(at(w.sim.Now()), []int{0, 1}, reprisev1.Reason_REASON_PROVIDER_OUTAGE, "")
	})
	w.runTo(2 * time.Second)
	for _, control := range w.controls {
		if down := control.GetDevicesDown().GetDevices(); len(down) > 0 && down[0] == "lab/q0" {
			t.Error("the outage has overtaken the result")
		}
	}
	w.driver.holding = false
	w.runTo(2100 * ms)
	w.checkStarted("1:1")
}

package agent_test

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/test/knownbug"
)

// By then the grid may have given the device to a successor. journal/bugs/command-runs-on-without-news.md has the argument.
func TestADeviceIsLeftAloneThoughItsAgentIsFrozen(t *testing.T) {
	knownbug.Fails(t, "its command runs on")
	w := newWorld(t, 1)
	w.schedule.Leased, w.driver.holding = true, true
	w.grant(1, 0, 100*ms, time.Hour)
	w.runTo(110 * ms)
	w.command(1, 1)
	w.runTo(205 * ms)
	w.frozen = true
	w.node.Pause()
	if w.runTo(6 * time.Second); w.driver.open[0] != nil {
		t.Error("the window is still open, and its command runs on")
	}
}

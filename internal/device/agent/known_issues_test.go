package agent_test

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/test/knownbug"
)

func TestTimeThatADeviceIdlesForADrainWhichIsCalledOffIsReported(t *testing.T) {
	knownbug.Fails(t, "reported no lost time")
	w := newWorld(t, 1)
	w.schedule.Leased, w.schedule.Agreed, w.driver.holding = true, true, true
	w.grant(1, 0, 100*ms, time.Minute)
	w.grant(2, 1, 100*ms, time.Minute)
	w.runTo(200 * ms)
	w.command(1, 1)
	w.runTo(300 * ms)
	w.schedule.Drain = &journalpb.AgentDrain{Lasts: int64(time.Minute)}
	w.runTo(400 * ms)
	w.command(2, 1)
	w.runTo(10 * time.Second)
	w.checkStarted("1:1")
	w.schedule.Drain = nil
	w.runTo(12 * time.Second)
	w.checkStarted("1:1", "2:1")
	isLoss := func(c *journalpb.Control) bool {
		return c.GetHeard().GetHeldUp() != nil || c.GetHeard().GetLapse() != nil
	}
	if !t.Failed() && !slices.ContainsFunc(w.controls, isLoss) {
		t.Error("the second device's command waited for 9 s, and the agent reported no lost time")
	}
}

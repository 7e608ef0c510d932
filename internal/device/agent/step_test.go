package agent_test

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

func TestAStepOfTimeEndsAWindowThoughItsNewsComesAfterAGap(t *testing.T) {
	w := newWorld(t, 1)
	w.grant(1, 0, 300*ms, 800*ms)
	w.runTo(200 * ms)
	w.tellTime(0)
	w.command(1, 1)
	w.runTo(250 * ms)
	w.frozen = true
	w.post(&meshpb.ScheduleUpdate{Since: w.epoch + 1, Epoch: w.epoch + 2, Time: int64(at(1100 * ms))})
	w.runTo(900 * ms)
	w.checkStarted()
}

// The seal after a leap may have it wait longer for its predecessor.
func TestALeapOfTimeOpensNoWindowBeforeItsSealComes(t *testing.T) {
	w := newWorld(t, 1)
	w.schedule.Leased = true
	w.grant(1, 0, 700*ms, 2000*ms)
	w.runTo(200 * ms)
	w.frozen = true
	w.tellTime(600 * ms)
	if w.runTo(250 * ms); w.driver.open[0] != nil {
		t.Fatal("it has opened the window on a schedule from before the leap")
	}
	w.post(&meshpb.ScheduleUpdate{Since: w.epoch, Epoch: w.epoch + 1, Time: int64(at(800 * ms))})
	if w.runTo(260 * ms); w.driver.open[0] == nil {
		t.Error("the seal has come, and the window is not open")
	}
}

// The update that it has missed may be the one that has it wait.
func TestALeapThatFollowsAGapOpensNoWindow(t *testing.T) {
	w := newWorld(t, 1)
	w.schedule.Leased = true
	w.grant(1, 0, 700*ms, 2000*ms)
	w.runTo(200 * ms)
	w.command(1, 1)
	w.frozen, w.stepped = true, true
	w.post(&meshpb.ScheduleUpdate{Since: w.epoch + 1, Epoch: w.epoch + 2, Time: int64(at(800 * ms)), Doubted: true})
	if w.runTo(250 * ms); w.driver.open[0] != nil {
		t.Error("it has opened the window on a schedule from before the leap")
	}
	w.checkStarted()
}

func TestAWindowThatPassesWhileALeapsSealIsAwaitedIsReportedLost(t *testing.T) {
	w := newWorld(t, 1)
	w.schedule.Leased = true
	w.grant(1, 0, 320*ms, 420*ms)
	w.runTo(200 * ms)
	w.command(1, 1)
	w.frozen = true
	w.tellTime(70 * ms)
	w.runTo(400 * ms)
	w.post(&meshpb.ScheduleUpdate{Since: w.epoch, Epoch: w.epoch + 1, Time: int64(at(470 * ms))})
	w.runTo(600 * ms)
	for _, in := range w.unapplied {
		w.apply(in)
	}
	w.checkStarted()
	if !slices.ContainsFunc(w.controls, func(c *journalpb.Control) bool {
		lapse := c.GetHeard().GetLapse()
		return lapse != nil && lapse.Start <= int64(at(320*ms)) && lapse.End >= int64(at(420*ms)) && len(lapse.Opened) == 0
	}) {
		t.Errorf("no lapse covers the window: %v", w.controls)
	}
}

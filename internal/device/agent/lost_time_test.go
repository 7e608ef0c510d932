package agent_test

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// draining returns a world at 400 ms, whose drain has waited since 300 for a command on the first device. The second has a window until some time.
func draining(t *testing.T, end time.Duration) *world {
	w := newWorld(t, 1)
	w.schedule.Leased, w.schedule.Agreed, w.driver.holding = true, true, true
	w.grant(1, 0, 100*ms, time.Minute)
	w.grant(2, 1, 100*ms, end)
	w.runTo(200 * ms)
	w.command(1, 1)
	w.runTo(300 * ms)
	w.schedule.Drain = &journalpb.AgentDrain{Lasts: int64(time.Minute)}
	w.runTo(400 * ms)
	return w
}

// checkRefunds compares what the second window is said to have lost. The first must have lost nothing.
func (w *world) checkRefunds(want ...time.Duration) {
	w.Helper()
	var got []time.Duration
	for _, c := range w.controls {
		if held := c.GetHeard().GetHeldUp(); held != nil {
			if got = append(got, time.Duration(held.Lost).Round(100*ms)); held.Id != 2 {
				w.Errorf("it reported %v", held)
			}
		}
	}
	if !slices.Equal(got, want) {
		w.Errorf("it reported the losses %v, want %v", got, want)
	}
}

func TestTimeThatADeviceIdlesForADrainWhichIsCalledOffIsReported(t *testing.T) {
	w := draining(t, time.Minute)
	w.command(2, 1)
	w.runTo(10 * time.Second)
	w.checkStarted("1:1")
	w.schedule.Drain = nil
	w.runTo(12 * time.Second)
	w.checkStarted("1:1", "2:1")
	w.checkRefunds(9600 * ms)
}

func TestAWindowThatEndsDuringADrainHasLostWhatItsCommandWaited(t *testing.T) {
	w := draining(t, 900*ms)
	w.command(2, 1)
	w.runTo(2 * time.Second)
	w.checkRefunds(500 * ms)

	unused := draining(t, 900*ms)
	unused.runTo(2 * time.Second)
	unused.checkRefunds()
}

func TestTimeThatARunningCommandWaitsForNewsIsReported(t *testing.T) {
	w := newWorld(t, 1)
	w.schedule.Leased, w.schedule.Agreed, w.driver.holding = true, true, true
	w.grant(1, 0, 100*ms, time.Minute)
	w.grant(2, 1, 100*ms, time.Minute)
	w.runTo(200 * ms)
	w.command(1, 1)
	w.command(2, 1)
	w.runTo(300 * ms)
	w.frozen = true
	for now := 3 * time.Second; now <= 8*time.Second; now += 10 * ms { // Its first row has taken until then.
		if w.runTo(now); w.driver.running[0].MayStart(at(now)) {
			t.Fatalf("it may start a row at %v", now)
		}
	}
	w.frozen = false
	w.runTo(9 * time.Second)
	if lost := w.lostBy(); lost[1] != 5*time.Second || lost[2] != 0 {
		t.Errorf("the windows lost %v", lost)
	}
}

package agent_test

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// delivering returns a world at 200 ms, whose first device has returned a result that its driver still holds.
func delivering(t *testing.T) *world {
	w := newWorld(t, 1)
	w.grant(1, 0, 100*ms, time.Minute)
	w.runTo(115 * ms)
	w.driver.holding = true
	w.command(1, 1, 2)
	w.runTo(200 * ms)
	return w
}

func (w *world) failAndRestore(device int) {
	w.tell(func(r agent.Reporter) {
		r.Down(at(w.sim.Now()), []int{device}, reprisev1.Reason_REASON_DEVICE_CRASH, "")
		r.Up([]int{device})
	})
}

func (w *world) checkBulletins(want ...string) {
	w.Helper()
	var got []string
	for _, c := range w.controls {
		switch kind := c.Kind.(type) {
		case *journalpb.Control_DevicesDown:
			got = append(got, "down "+kind.DevicesDown.Devices[0])
		case *journalpb.Control_DevicesUp:
			got = append(got, "up "+kind.DevicesUp.Devices[0])
		}
	}
	if !slices.Equal(got, want) {
		w.Errorf("at %v it has reported %v, want %v", w.sim.Now(), got, want)
	}
}

func TestResultsThatWereReturnedGoBeforeAnOutage(t *testing.T) {
	w := delivering(t)
	w.failAndRestore(0)
	w.failAndRestore(1)
	w.runTo(2 * time.Second)
	w.checkBulletins("down lab/q1", "up lab/q1")
	w.driver.holding = false
	w.runTo(2100 * ms)
	w.checkBulletins("down lab/q1", "up lab/q1", "down lab/q0", "up lab/q0")
	w.checkJournal("1:1 1:closed")
	w.checkStarted("1:1")
}

func TestAnOutageDoesNotWaitForEverForResults(t *testing.T) {
	w := delivering(t)
	w.failAndRestore(0)
	w.runTo(4 * time.Second)
	w.checkBulletins("down lab/q0", "up lab/q0")
}

func TestAnOutageIsReportedBeforeAnotherWindowPassesUnused(t *testing.T) {
	for device := range 2 {
		w := newWorld(t, 1)
		w.grant(1, 0, 100*ms, 500*ms)
		w.grant(2, device, 600*ms, 2*time.Second)
		w.runTo(115 * ms)
		w.driver.holding = true
		w.command(1, 1, 2)
		w.runTo(200 * ms)
		w.tell(func(r agent.Reporter) {
			r.Down(at(w.sim.Now()), []int{0, 1}, reprisev1.Reason_REASON_PROVIDER_OUTAGE, "")
		})
		w.runTo(time.Second)
		w.checkBulletins()
		w.runTo(1900 * ms)
		w.checkBulletins("down lab/q0")
	}
}

func TestAnOutageWaitsForResultsThroughAStall(t *testing.T) {
	w := delivering(t)
	w.frozen = true
	w.failAndRestore(0)
	w.runTo(6 * time.Second)
	w.frozen = false
	w.runTo(7 * time.Second)
	w.checkBulletins()
	w.driver.holding = false
	w.runTo(7100 * ms)
	w.checkBulletins("down lab/q0", "up lab/q0")
}

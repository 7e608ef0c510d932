package agent_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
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

func TestAnAgentWhoseDevicesAreLostSavesWhatTheyHaveReturned(t *testing.T) {
	w, savedThen := delivering(t), -1
	w.node.Spawn(actor.PortGrid, func(env actor.Env) actor.Actor {
		env.Send(agentAddr, agent.Salvage{Patience: 4 * time.Second})
		return simnet.Func(func(actor.Addr, any) {
			if savedThen < 0 {
				savedThen = w.driver.saved
			}
		})
	})
	w.runTo(time.Second)
	w.driver.holding = false
	if w.runTo(2 * time.Second); savedThen != 1 {
		t.Errorf("it was ready to stop with %d results saved", savedThen)
	}
	w.checkStarted("1:1")
}

func TestAnAgentWhoseDevicesAreLostStaysForAsLongAsResultsAreBeingSaved(t *testing.T) {
	w := newWorld(t, 1)
	w.driver.period = 100 * ms
	w.grant(1, 0, 100*ms, 10*time.Second)
	w.runTo(200 * ms)
	w.driver.delivering = true
	var readyAt time.Duration
	w.node.Spawn(actor.PortGrid, func(env actor.Env) actor.Actor {
		env.Send(agentAddr, agent.Salvage{Patience: 4 * time.Second})
		return simnet.Func(func(actor.Addr, any) { readyAt = cmp.Or(readyAt, w.sim.Now()) })
	})
	if w.runTo(20 * time.Second); readyAt < 13*time.Second || readyAt > 15*time.Second {
		t.Errorf("its last result was saved after 10 s, and it was ready to stop after %v", readyAt)
	}
}

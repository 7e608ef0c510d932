package sim

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// Each step is a planted call: a for Acquire, r for Release, and s for Release by an agent that is out of news. A capital is for another window.
func TestOnlyASuspendedWindowMayOpenAgain(t *testing.T) {
	for steps, violations := range map[string]int{"asa": 0, "asasa": 0, "ara": 1, "aa": 1, "asaa": 1, "asara": 1, "asARa": 1} {
		w := newWorld(0, nil)
		d, now := newDriver(w, 0, w.rand), w.trueTime()
		windows := map[bool]*agent.Window{true: {Reservation: 1, End: now + 1, Fence: 1}, false: {Reservation: 2, End: now + 1, Fence: 1}}
		for step := range strings.SplitSeq(steps, "") {
			call := strings.ToLower(step)
			if d.outOfNews = func() bool { return call == "s" }; call == "a" {
				d.Acquire(now, windows[call == step])
			} else {
				d.Release(now, windows[call == step])
			}
		}
		if got := w.result.Violations; len(got) != violations {
			t.Errorf("%s gave %v, want %d", steps, got, violations)
		}
	}
}

func TestTheIncarnationThatTheGridReplacedMustLetGo(t *testing.T) {
	for successor := range 2 { // in the order in which the processes started
		w := newWorld(0, nil)
		drivers, now := []*driver{newDriver(w, 0, w.rand), newDriver(w, 0, w.rand)}, w.trueTime()
		for turn, process := range []int{1 - successor, successor} {
			fence := uint64(process + 1)
			w.net.Filter(actor.Addr{}, actor.Addr{}, &meshpb.ScheduleUpdate{Time: int64(turn + 1), Schedule: &journalpb.Schedule{Incarnation: fence}})
			drivers[process].Acquire(now, &agent.Window{Reservation: fence, Start: now, Fence: fence})
		}
		for violations, process := range []int{successor, 1 - successor} {
			if drivers[process].checkAlone(now + 2*grid.Lead); len(w.result.Violations) != violations {
				t.Errorf("process %d succeeds, and the check of %d gave %v", successor, process, w.result.Violations)
			}
		}
	}
}

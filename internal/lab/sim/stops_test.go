package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/test/tier"
)

var bookingJob = compiled("booking.star", []byte(`
def operate(start, length):
    run(book("p0/q1", length, at = now() + start), "once")

def main(args):
    spawn(operate, args["start"], args["length"], domain = "quantum", watch = True)
    recv(kind = "exit")
`))

// After a true stop with a booking in it, logical time goes on from its last seal for a while, and then jumps.
func TestNoCommandIsLeftWaitingAfterALongStop(t *testing.T) {
	const stop = 6 * time.Minute
	for name, c := range map[string]struct {
		start, length, runs int
		agentSurvives       bool
	}{
		"time jumps into its window":                 {100, 1000, 1, false},
		"time jumps over its window":                 {100, 10, 0, false},
		"its agent's time steps back and then jumps": {100, 1000, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := cast(0, nil)
			w.calm = false
			w.net.After(500*time.Millisecond, func() {
				w.client.submitProgram(bookingJob(), &reprisev1.JobSpec{ArgsJson: fmt.Sprintf(`{"start": %d, "length": %d}`, c.start, c.length)})
				w.client.jobs[len(w.client.jobs)-1].ending = true
			})
			w.net.After(1500*time.Millisecond, func() {
				for _, n := range w.machines() {
					if !c.agentSurvives || n != w.agents[0] {
						n.Crash()
						w.net.After(stop, n.Start)
					}
				}
			})
			w.start()
			w.net.Run(stop + 45*time.Second)
			state := w.client.jobs[len(w.client.jobs)-1].job.State
			if state != reprisev1.JobState_JOB_STATE_SUCCEEDED || len(w.devices.runs) != c.runs || len(w.result.Violations) > 0 {
				t.Errorf("the job is %v, and %d commands ran; violations: %v", state, len(w.devices.runs), w.result.Violations)
			}
		})
	}
}

// The start has clocks that are ten days ahead. Whether those are right reaches no node.
func TestNoWindowRunsLateAfterATrueStop(t *testing.T) {
	t.Parallel()
	w := restartedAhead(map[time.Duration]string{500: "queues"}, true)
	w.start()
	if w.net.Run(4 * time.Second); len(w.devices.runs) > 0 {
		t.Errorf("%d commands ran ten days late", len(w.devices.runs))
	}
}

// The clocks were wrong, and are set right at 2.5 s.
func TestWindowsRunOnceAStartsClocksAreSetRight(t *testing.T) {
	t.Parallel()
	w := restartedAhead(map[time.Duration]string{500: "queues"}, false)
	w.net.After(2500*time.Millisecond, func() { w.setClocks(0, w.machines()) })
	p := mustKeepPromises(t, w)
	if !slices.ContainsFunc(p.faults, func(f *reprisev1.Fault) bool { return grid.IsLapse(f) && len(f.Affected) == 1 }) {
		t.Errorf("no fault tells the job of the windows that it lost: %v", p.faults)
	}
	if len(w.devices.runs) == 0 {
		t.Error("no command ran")
	}
}

// sleep suspends every machine for a time, which its monotonic clock leaves out.
func (w *world) sleep(d time.Duration) {
	w.calm, w.clocks.skipped = false, w.clocks.skipped+d
	for _, n := range w.machines() {
		n.Sleep(d)
	}
}

func TestNoWindowRunsLateAfterEveryMachineHasSlept(t *testing.T) {
	t.Parallel()
	w := cast(0, map[time.Duration]string{500: "queues"})
	w.net.After(time.Second, func() { w.sleep(time.Hour) })
	mustKeepPromises(t, w)
}

// No system counts the pause as a sleep, and each then sets its clock right.
func TestNoWindowRunsLateAfterEveryVirtualMachineWasPaused(t *testing.T) {
	t.Parallel()
	w := cast(0, map[time.Duration]string{500: "queues"})
	w.net.After(time.Second, func() {
		w.calm, w.clocks.skipped = false, time.Hour
		w.setClocks(time.Hour, w.machines())
	})
	w.start()
	if w.net.Run(3 * time.Second); len(w.result.Violations) > 0 {
		t.Error(w.result.Violations[0])
	}
}

func TestLogicalTimeJumpsAtOnceAfterEachSleep(t *testing.T) {
	t.Parallel()
	w := calmWorld(0, anyWorld)
	// This client's retries do not say how old they are, as a gateway's do, so none may span a sleep.
	w.client.finish()
	w.net.Run(time.Second)
	for _, d := range []time.Duration{time.Hour, 10 * time.Second, 48 * time.Hour} {
		w.sleep(d)
		w.net.Run(time.Second)
		if seal := w.journal.ledgers[model.ControlLane].Seal; seal.Doubted || time.Duration(w.trueTime()-seal.Time) > time.Second {
			t.Errorf("after a sleep of %v, logical time is %v behind; doubted: %t", d, time.Duration(w.trueTime()-seal.Time), seal.Doubted)
		}
	}
	if len(w.result.Violations) > 0 {
		t.Error(w.result.Violations)
	}
}

// Each journal node in turn, and so the leader too, has a clock that counts a year for a moment's sleep.
func TestOneMachinesWrongSleepMovesNoTime(t *testing.T) {
	t.Parallel()
	w := calmWorld(0, func(w *world) bool { return len(w.journals) == 3 })
	w.calm = false
	for _, n := range w.journals {
		n.Sleep(year)
		w.net.Run(3 * time.Second)
		if seal := w.journal.ledgers[model.ControlLane].Seal; seal.Doubted || time.Duration(w.trueTime()-seal.Time).Abs() > time.Second {
			t.Errorf("logical time is %v behind; doubted: %t", time.Duration(w.trueTime()-seal.Time), seal.Doubted)
		}
		n.Skew = 0
		w.net.Run(4 * time.Second)
	}
}

func TestPromisesHoldThroughASleep(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		w := newWorld(seed, nil)
		w.calm = true
		w.net.After(w.between(time.Second, 3*time.Second), func() { w.sleep(6 * time.Minute) })
		mustKeepPromises(t, w)
	}
}

// stopped has a seed's load meet a true stop of six minutes, and then the restart of a journal node, which may be the leader.
func stopped(seed uint64) *world {
	const stop = 6 * time.Minute
	w := newWorld(seed, nil)
	w.calm, w.faultsEnd = true, 40*time.Second
	w.net.After(w.between(time.Second, 3*time.Second), func() {
		_, restore := w.powerCut()
		w.setClocks(stop, w.machines())
		w.calm, w.clocks.skipped = false, stop
		w.net.After(100*time.Millisecond, restore)
		w.net.After(w.between(500*time.Millisecond, 3*time.Second), func() {
			_, start := pick(w.rand, (*world).crash, (*world).powerCut)(w)
			w.net.After(100*time.Millisecond, start)
		})
	})
	return w
}

func TestPromisesHoldThroughALongStop(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for seed := range uint64(3) {
		mustKeepPromises(t, stopped(seed))
	}
}

// Clocks that a power cut has reset say nothing of how long it lasted.
func TestNoWindowRunsLateAfterAStartWithClocksThatAreBehind(t *testing.T) {
	t.Parallel()
	for _, stop := range []time.Duration{10 * time.Second, 10 * time.Minute} {
		w := cast(0, map[time.Duration]string{500: "queues"})
		w.net.After(time.Second, func() {
			_, restore := w.powerCut()
			w.setClocks(-year, w.machines())
			w.calm, w.clocks.skipped = false, stop
			restore()
			w.net.After(3*time.Second, func() { w.setClocks(stop, w.machines()) })
		})
		mustKeepPromises(t, w)
	}
}

// The planted bug is an agent that is not told of the doubt.
func TestAWindowThatRunsLateIsNoticed(t *testing.T) {
	t.Parallel()
	w := restartedAhead(map[time.Duration]string{500: "queues"}, true)
	w.net.After(time.Second, func() { w.calm = false })
	w.tamper = append(w.tamper, func(_, _ actor.Addr, msg any) bool {
		if update, ok := msg.(*meshpb.ScheduleUpdate); ok {
			update.Doubted = false
		}
		return true
	})
	mustViolate(t, w, Containment, "late in true time")
}

// The job ends long before the doubt does.
func TestTimeThatIsLostWhileTheClocksAreInDoubtIsToldAndRefunded(t *testing.T) {
	t.Parallel()
	w := restartedAhead(map[time.Duration]string{500: "queues"}, false)
	w.net.After(12*time.Second, func() { w.setClocks(0, w.machines()) })
	w.faultsEnd = 14 * time.Second
	told := 0
	for _, f := range mustKeepPromises(t, w).faults {
		if strings.Contains(f.Detail, "the clocks are ahead") && len(f.Affected) == 1 {
			told++
		}
	}
	if told < 2 || len(w.devices.opened) > 0 {
		t.Errorf("%d faults name the clocks, and %d windows were opened", told, len(w.devices.opened))
	}
}

func TestPromisesHoldThroughAPowerCutWithClocksAnHourAhead(t *testing.T) {
	t.Parallel()
	for seed, at := range []time.Duration{150 * time.Millisecond, time.Second} {
		w := newWorld(uint64(seed), nil)
		w.calm, w.faultsEnd, w.clocks.believable = true, 4*time.Second, true
		w.net.After(at, func() {
			_, restore := w.powerCut()
			w.setClocks(time.Hour, w.machines())
			w.net.After(100*time.Millisecond, restore)
		})
		w.net.After(4*time.Second, func() { w.setClocks(0, w.machines()) })
		if mustKeepPromises(t, w); seed == 0 && w.clocks.skipped == 0 {
			t.Error("nothing was booked yet, and still the clocks were not believed")
		}
	}
}

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

var steadyJob = compiled("steady.star", []byte(`
def operate(role):
    if role == "short windows":
        for i in range(60):
            emit("outcome", run(book("p0/q1", 0.5), "short").error or "ok")
        return
    if role == "booked ahead":
        begun = now()
        for after in (3, 8, 10, 12, 22):
            run(book("p0/q1", 0.5, at = begun + after), "short", wait = False)
        for i in range(5):
            emit("outcome", recv(kind = "result").error or "ok")
        return
    window = book("p0/q1", 100)
    if role == "long":
        for command in ("short", "long", "short"):
            emit("outcome", run(window, command).error or "ok")
    elif role == "ahead":
        for i in range(600):
            run(window, "short", wait = False)
        for i in range(600):
            emit("outcome", recv(kind = "result").error or "ok")
    else:
        for i in range(300):
            emit("outcome", run(window, "short").error or "ok")
            sleep(0.1)
    release(window)

def main(args):
    spawn(operate, args["role"], domain = "quantum", watch = True)
    recv(kind = "exit")
`))

// rivalledWorld has one job, which starts at once, and no faults but those that the test adds.
func rivalledWorld(role string, onFault reprisev1.OnFault) *world {
	w := cast(0, nil)
	w.rivalled = true
	w.net.After(time.Second, func() {
		w.client.submitProgram(steadyJob(), &reprisev1.JobSpec{ArgsJson: `{"role": "` + role + `"}`, OnFault: onFault})
		w.client.jobs[len(w.client.jobs)-1].ending = true
	})
	w.linger = 30 * time.Second
	return w
}

// outcomes counts what the job has emitted, and the windows that were revoked.
func outcomes(p *past) (counts map[string]int) {
	counts = map[string]int{}
	for _, b := range p.blocks {
		for _, r := range b.records {
			if e := r.GetTelemetry(); e.GetName() == "outcome" {
				counts[e.GetValue().GetJson()]++
			} else if b.Cell == model.Grid && r.GetReservation().GetKind() == reprisev1.ReservationEvent_KIND_REVOKED {
				counts["revoked"]++
			}
		}
	}
	return counts
}

// longestIdle returns the longest time between the starts of two commands.
func (w *world) longestIdle() (longest time.Duration) {
	for i := 1; i < len(w.devices.runs); i++ {
		longest = max(longest, time.Duration(w.devices.runs[i].at-w.devices.runs[i-1].at))
	}
	return longest
}

func TestADrainOrAStallCostsAJobNothing(t *testing.T) {
	t.Parallel()
	for _, what := range []mishap{drained, stalled, frozen, signalled} {
		for role, commands := range map[string]int{"long": 3, "ahead": 600, "loop": 300} {
			if what.name == signalled.name && role == "long" {
				continue
			}
			t.Run(what.name+" "+role, func(t *testing.T) {
				t.Parallel()
				w := rivalledWorld(role, reprisev1.OnFault_ON_FAULT_ABORT)
				w.befall(what, 3*time.Second, 8*time.Second)
				got := outcomes(mustKeepPromises(t, w))
				if len(got) != 1 || got[`"ok"`] != commands || len(w.devices.runs) != commands {
					t.Errorf("of %d commands, %d ran, and the job had %v", commands, len(w.devices.runs), got)
				}
				if hands := what.name == drained.name || what.name == signalled.name; hands != (w.devices.taken["p0/q1"].incarnation > 1) {
					t.Errorf("the window ended with incarnation %d", w.devices.taken["p0/q1"].incarnation)
				}
			})
		}
	}
}

func TestWindowsThatPassBetweenTwoHoldersLeaveNoOutcomeUnknown(t *testing.T) {
	t.Parallel()
	w := rivalledWorld("short windows", reprisev1.OnFault_ON_FAULT_ABORT)
	w.net.After(2*time.Second, func() { w.rivals.do(func() { w.rivals.machines[1].kill(); w.rivals.machines[2].kill() }) })
	w.befall(signalled, 3*time.Second, 5*time.Second)
	for at := 10 * time.Second; at < 12*time.Second; at += 330 * time.Millisecond {
		w.befall(signalled, at, 200*time.Millisecond)
	}
	got := outcomes(mustKeepPromises(t, w))
	if got[`"ok"`] != len(w.devices.runs) || got[`"ok"`]+got[`"window_ended"`] != 60 || got["revoked"] != 0 {
		t.Errorf("%d commands ran, and the job had %v", len(w.devices.runs), got)
	}
}

func TestAStandbyTakesOverWithin15Seconds(t *testing.T) {
	t.Parallel()
	for _, what := range []mishap{killed, stalled, frozen} {
		t.Run(what.name, func(t *testing.T) {
			t.Parallel()
			w := rivalledWorld("loop", reprisev1.OnFault_ON_FAULT_RETRY)
			w.befall(what, 3*time.Second, 25*time.Second)
			w.net.After(26*time.Second, func() {
				if idle := w.longestIdle(); idle < 11*time.Second || idle > 15*time.Second {
					t.Errorf("the device stood idle for %v", idle)
				}
			})
			mustKeepPromises(t, w)
			if holders := slices.DeleteFunc(slices.Clone(w.rivals.machines), func(m *machine) bool { return m.holder == nil }); len(holders) != 1 {
				t.Errorf("%d machines are in charge at the end", len(holders))
			}
		})
	}
}

func TestAHolderThatIsCutOffLetsGoBeforeItsStandbyTakesOver(t *testing.T) {
	t.Parallel()
	for _, oneWay := range []bool{false, true} {
		w := rivalledWorld("long", reprisev1.OnFault_ON_FAULT_RETRY)
		w.befall(stalled, 3*time.Second, 25*time.Second)
		if oneWay {
			w.net.After(3001*time.Millisecond, func() { w.rivals.machines[0].hears = true })
		}
		if mustKeepPromises(t, w); w.devices.taken["p0/q1"].incarnation == 1 {
			t.Error("the standby has not had the device")
		}
	}
}

// The planted bug is a driver that keeps a device which it is told to release.
func TestTwoAgentsOnOneDeviceAreNoticed(t *testing.T) {
	t.Parallel()
	w := rivalledWorld("loop", reprisev1.OnFault_ON_FAULT_RETRY)
	w.net.After(2*time.Second, func() { w.rivals.machines[0].driver.deaf = true })
	w.befall(stalled, 3*time.Second, 25*time.Second)
	mustViolate(t, w, Containment, "p0/q1")
}

// The planted bug is a grid that leaves a standby the window of a holder that died.
func TestAWindowThatIsTakenOverUnhandedIsNoticed(t *testing.T) {
	t.Parallel()
	w := rivalledWorld("loop", reprisev1.OnFault_ON_FAULT_RETRY)
	var announced []*journalpb.Window
	w.changeSchedules(func(_ actor.Addr, s *journalpb.Schedule) {
		if w.net.Now() < 3*time.Second {
			announced = append(announced, s.Added...)
		} else {
			s.Added, s.Removed = append(s.Added, announced...), nil
		}
	})
	w.befall(killed, 3*time.Second, 25*time.Second)
	mustViolate(t, w, Delivery, "twice")
}

// Only the window that the dead holder's lease still covered is in doubt.
func TestWindowsThatPassAfterADeadHoldersLeaseFailAtOnce(t *testing.T) {
	t.Parallel()
	w := rivalledWorld("booked ahead", reprisev1.OnFault_ON_FAULT_RETRY)
	w.befall(killed, 3*time.Second, 25*time.Second)
	got := outcomes(mustKeepPromises(t, w))
	if got[`"outcome_unknown"`] != 1 || got[`"window_ended"`] != 3 || got[`"ok"`] != 1 || len(w.devices.runs) != 1 {
		t.Errorf("%d commands ran, and the job had %v", len(w.devices.runs), got)
	}
}

package sim

import (
	"slices"
	"strings"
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
	w.submitSteady(time.Second, role, onFault)
	w.linger = 30 * time.Second
	return w
}

func (w *world) submitSteady(at time.Duration, role string, onFault reprisev1.OnFault) {
	w.net.After(at, func() {
		w.client.submitProgram(steadyJob(), &reprisev1.JobSpec{ArgsJson: `{"role": "` + role + `"}`, OnFault: onFault})
		w.client.jobs[len(w.client.jobs)-1].ending = true
	})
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
	w.net.After(2*time.Second, func() {
		w.rivals.do(func() {
			for _, m := range w.rivals.machines {
				if m != w.rivals.inCharge() {
					m.kill()
				}
			}
		})
	})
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
			w.net.After(3001*time.Millisecond, func() { w.rivals.inCharge().hears = true })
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
	w.net.After(2*time.Second, func() { w.rivals.inCharge().driver.deaf = true })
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

func TestOnlyItsDeathExcusesAHolderFromItsReplies(t *testing.T) {
	t.Parallel()
	w := rivalledWorld("long", reprisev1.OnFault_ON_FAULT_ABORT)
	w.start()
	w.befall(frozen, 2*time.Second, 500*time.Millisecond)
	w.befall(killed, 4*time.Second, time.Minute)
	w.net.Run(3 * time.Second)
	heard := w.rivals.inCharge().driver.heard
	if heard.excused {
		t.Error("a holder that lives is excused")
	}
	if w.net.Run(2 * time.Second); !heard.excused || w.rivals.inCharge() != nil {
		t.Errorf("the dead holder is excused: %t, and in charge is %v", heard.excused, w.rivals.inCharge())
	}
}

// The holder is cut off in an open window, and lets go 11 s later by its own clock. Meanwhile all clocks come to be ahead, and journal nodes restart.
func TestALeapOfTimeShortensNoWaitForAHolder(t *testing.T) {
	t.Parallel()
	const cut = 3 * time.Second
	for name, c := range map[string]struct {
		at, ahead time.Duration
		// At evictsAt, unless that is 0, another process starts, and not as a standby.
		evictsAt           time.Duration
		onlyLeaderRestarts bool
	}{
		"while a standby waits":      {at: 6 * time.Second, ahead: 5 * time.Second},
		"past its window's end":      {at: 6 * time.Second, ahead: 3 * time.Minute},
		"at a new leader":            {at: 6 * time.Second, ahead: 4500 * time.Millisecond, onlyLeaderRestarts: true},
		"after a successor's start":  {at: 6 * time.Second, ahead: 5 * time.Second, evictsAt: cut + 100*time.Millisecond},
		"before a successor's start": {at: 3500 * time.Millisecond, ahead: 3 * time.Minute, evictsAt: 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := rivalledWorld("loop", reprisev1.OnFault_ON_FAULT_RETRY)
			w.befall(stalled, cut, 25*time.Second)
			if c.evictsAt != 0 {
				w.net.After(c.evictsAt, func() {
					other := w.rivals.machines[slices.IndexFunc(w.rivals.machines, func(m *machine) bool { return m.holder == nil })]
					w.rivals.do(func() { other.kill(); other.start(true) })
				})
			}
			w.net.After(c.at-1500*time.Millisecond, func() { w.setClocks(c.ahead, w.machines()) })
			var before int
			w.net.After(c.at, func() {
				before = len(w.devices.runs)
				w.clocks.skipped, w.calm = c.ahead, false // In a calm run, no agent may be behind.
				for i, m := range w.journals {
					if i == 0 || !c.onlyLeaderRestarts {
						m.Kill()
						m.Start()
					}
				}
			})
			if c.ahead > time.Minute { // The first job's window is over.
				w.submitSteady(c.at+2*time.Second, "loop", reprisev1.OnFault_ON_FAULT_RETRY)
			}
			var after int
			w.net.After(cut+17*time.Second, func() { after = len(w.devices.runs) })
			if mustKeepPromises(t, w); after <= before+10 {
				t.Errorf("%d commands had run at the restart, and %d by 17 s after the cut", before, after)
			}
		})
	}
}

// The planted bug loses all replies from the first holder's drain on. In some seeds no job asks for one after that.
func TestASuccessorIsOwedTheRepliesToItsOwnResults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		w := newWorld(seed, nil)
		w.calm, w.rivalled = true, true
		w.befall(drained, 2*time.Second, time.Second)
		w.tamper = append(w.tamper, func(_, to actor.Addr, msg any) bool {
			return to.Node != w.agents[0].ID() || !bringsReplies(msg) || w.rivals.handovers == 0
		})
		if slices.ContainsFunc(w.run().Violations, func(v Violation) bool { return strings.Contains(v.Detail, "replies never came") }) {
			return
		}
	}
	t.Error("the planted bug went unnoticed")
}

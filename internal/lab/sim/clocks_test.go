package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// wrongForGood steps every clock and never sets it right, and then restarts the control lane's leader.
func wrongForGood(w *world, skew time.Duration) {
	w.calm = true
	w.net.After(1500*time.Millisecond, func() { w.setClocks(skew, w.machines()) })
	w.net.After(3*time.Second, func() { w.journals[0].Kill() })
	w.net.After(3100*time.Millisecond, func() { w.journals[0].Start() })
}

func TestJobsRunThroughWrongClocks(t *testing.T) {
	for name, plant := range map[string]func(*world){
		"most journal nodes' jump ahead": func(w *world) {
			w.net.After(1500*time.Millisecond, func() { w.setClocks(year, w.machines()[:w.replicas/2+1]) })
		},
		"one jumps ahead and one is down": func(w *world) {
			w.net.After(1500*time.Millisecond, func() {
				w.journals[0].Skew = year
				w.journals[1].Kill()
			})
			w.net.After(faultsFor+7*time.Second, func() { w.journals[1].Start() })
			w.linger = 7 * time.Second
		},
		"all step back": func(w *world) { wrongForGood(w, -time.Hour) },
		"one is behind and one is down": func(w *world) {
			w.net.After(1500*time.Millisecond, func() {
				w.journals[2].Skew = -time.Hour
				w.journals[1].Kill()
			})
			w.net.After(faultsFor+7*time.Second, func() { w.journals[1].Start() })
			w.linger = 7 * time.Second
		},
		"agents are wrong from the start": func(w *world) {
			w.net.After(0, func() { w.agents[0].Skew, w.agents[1].Skew = time.Hour, -time.Hour })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(1, nil)
			w.calm = true
			plant(w)
			var results int
			w.net.After(2*time.Second, func() { results = len(w.devices.acknowledged) })
			if violations := w.run().Violations; len(violations) > 0 {
				t.Fatal(violations)
			}
			if behind := time.Duration(w.trueTime() - w.clocks.last); behind.Abs() > time.Second {
				t.Errorf("logical time ends %v behind", behind)
			}
			if len(w.devices.acknowledged) == results {
				t.Errorf("no device gave a result while clocks were wrong, after %d before", results)
			}
		})
	}
}

// A leader whose clock has stepped doubts the time until it has heard the other machines again. Its successor must not keep that doubt.
func TestADoubtFromTheJournalNodesClocksAloneOutlivesNoLeader(t *testing.T) {
	t.Parallel()
	const jump, death = 1500 * time.Millisecond, 2 * time.Second
	w := newWorld(1, nil)
	w.calm, w.linger = true, 3*time.Second
	doubted := func() bool { return w.journal.ledgers[model.ControlLane].Seal.Doubted }
	w.tamper = append(w.tamper, func(from, _ actor.Addr, msg any) bool { // Other machines report once a second.
		_, isSample := msg.(*meshpb.ClockSample)
		return !isSample || from.Node.Role() == model.Journal || w.net.Now() < jump || w.net.Now() > death
	})
	w.net.After(jump, func() { w.setClocks(year, w.machines()[:w.replicas/2+1]) })
	var before, after bool
	w.net.After(death, func() { before = doubted(); w.journals[0].Kill() })
	w.net.After(death+time.Second, func() { w.journals[0].Start() })
	w.net.After(death+3*time.Second, func() { after = doubted() })
	if mustKeepPromises(t, w); !before || after {
		t.Errorf("the time is in doubt when the leader dies: %t, and three seconds later: %t", before, after)
	}
}

// That is what a pause of every virtual machine looks like.
func TestJobsGoOnAndDevicesWaitWhileEveryClockIsAhead(t *testing.T) {
	t.Parallel()
	for _, setRight := range []bool{false, true} {
		w := newWorld(1, nil)
		wrongForGood(w, year)
		var results int
		w.net.After(2*time.Second, func() { results = len(w.devices.acknowledged) })
		if setRight {
			w.net.After(2100*time.Millisecond, func() { w.setClocks(0, w.machines()) })
		}
		if violations := w.run().Violations; len(violations) > 0 {
			t.Fatal(violations)
		}
		if behind := time.Duration(w.trueTime() - w.clocks.last); behind.Abs() > time.Second {
			t.Errorf("logical time ends %v behind", behind)
		}
		if ran := len(w.devices.acknowledged) > results; ran != setRight {
			t.Errorf("clocks set right: %t, devices ran: %t", setRight, ran)
		}
	}
}

func TestWrongTimesAreNoticed(t *testing.T) {
	for want, plant := range map[string]func(*world){
		// Replicas do not tell each other logical time, so a new leader takes a few minutes for a stop.
		"has jumped": func(w *world) {
			wrongForGood(w, 4*time.Minute)
			w.net.After(1600*time.Millisecond, func() { w.agents[0].Kill(); w.agents[1].Kill() })
			w.tamper = append(w.tamper, func(_, _ actor.Addr, msg any) bool {
				if sample, ok := msg.(*meshpb.ClockSample); ok {
					sample.Logical = 0
				}
				return true
			})
		},
		"stands still": func(w *world) {
			w.net.After(2*time.Second, func() {
				for range frozenSeals {
					w.checkTime(w.clocks.last + 1)
				}
			})
		},
		// Agents are told a wall clock's time.
		"runs its devices by a clock": func(w *world) {
			w.tamper = append(w.tamper, func(_, _ actor.Addr, msg any) bool {
				if told, ok := msg.(*meshpb.Time); ok {
					told.Time -= int64(time.Hour)
				}
				return true
			})
		},
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			w := newWorld(1, nil)
			w.calm = true
			plant(w)
			mustViolate(t, w, Progress, want)
		})
	}
}

// A power cut takes the journal nodes first, while devices run on. The machines come back with their clocks behind.
func TestNoWindowRunsTwiceAfterAPowerCutThatSetsClocksBack(t *testing.T) {
	const cut = 2 * time.Second
	w := newWorld(1, nil)
	w.calm = true
	w.net.After(cut-500*time.Millisecond, func() {
		for _, m := range w.journals {
			m.Crash()
		}
	})
	w.net.After(cut, func() {
		_, restore := w.powerCut()
		w.setClocks(-time.Hour, w.machines())
		w.net.After(time.Second, restore)
	})
	if violations := w.run().Violations; len(violations) > 0 {
		t.Fatal(violations)
	}
	for i, window := range w.devices.opened {
		if slices.Contains(w.devices.opened[:i], window) {
			t.Errorf("reservation %d of %s was opened twice", window.reservation, window.cell)
		}
	}
}

// The only replica of a cluster that has yet to grow restarts, with nothing booked and its clock an hour ahead.
func TestALoneFounderTakesItsClockForAStop(t *testing.T) {
	t.Parallel()
	w := newWorld(116, nil)
	w.calm, w.clocks.believable = true, true
	w.tamper = append(w.tamper, func(_, _ actor.Addr, _ any) bool {
		if founder := w.journals[0]; w.clocks.last != 0 && founder.Skew == 0 && len(w.clocks.restarted) == 0 {
			founder.Skew = time.Hour
			w.net.After(0, func() { founder.Kill(); founder.Start() })
		}
		return true
	})
	w.net.After(faultsFor, func() { w.setClocks(time.Hour, w.machines()) })
	if mustKeepPromises(t, w); w.growth.founders != 1 || w.clocks.skipped == 0 {
		t.Errorf("%d founders skipped %v", w.growth.founders, w.clocks.skipped)
	}
}

func TestAJumpAfterAMinorityRestartsIsNoticed(t *testing.T) {
	t.Parallel()
	w := newWorld(1, nil)
	w.calm, w.clocks.believable = true, true
	w.net.After(2*time.Second, func() {
		for _, m := range w.journals[:w.replicas/2] {
			w.clocks.restarted = append(w.clocks.restarted, m.ID())
		}
		w.checkTime(w.trueTime() + model.Time(time.Hour))
	})
	mustViolate(t, w, Progress, "has jumped")
}

// The lone founder runs on, so the restart of a node that has yet to join excuses nothing.
func TestAJumpAfterABystanderRestartsIsNoticed(t *testing.T) {
	t.Parallel()
	w := newWorld(116, nil)
	w.calm, w.clocks.believable = true, true
	w.net.After(2*time.Second, func() {
		w.clocks.restarted = append(w.clocks.restarted, w.journals[1].ID())
		w.checkTime(w.trueTime() + model.Time(time.Hour))
	})
	mustViolate(t, w, Progress, "has jumped")
}

func TestOnlyAStartsJumpIsNewsToAgentsAndOnlyForALease(t *testing.T) {
	t.Parallel()
	const jump = model.Time(800 * time.Millisecond)
	for restarts, unknown := range map[int]model.Time{1: 0, 2: jump} {
		w := calmWorld(0, func(w *world) bool { return len(w.journals) == 3 })
		for _, m := range w.journals[:restarts] {
			w.clocks.restarted = append(w.clocks.restarted, m.ID())
		}
		if w.checkTime(w.trueTime() + jump); w.clocks.last-w.knowableTime() != unknown {
			t.Errorf("after %d restarts, a command may start %v late", restarts, time.Duration(w.clocks.last-w.knowableTime()))
		}
		if w.net.Run(time.Duration(model.Lease)); w.knowableTime() != w.clocks.last {
			t.Errorf("after %d restarts, the excuse outlasts a lease", restarts)
		}
	}
}

func TestALeapThatNoSealMarksIsNoticed(t *testing.T) {
	t.Parallel()
	w := newWorld(1, nil)
	w.calm = true
	w.net.After(2*time.Second, func() {
		seal := w.journal.ledgers[model.ControlLane].Seal
		seal.Time += model.Time(time.Second)
		w.checkLeap(seal)
	})
	mustViolate(t, w, Containment, "no seal says so")
}

package calendar_test

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// lose has a restored cluster go on after so many seconds.
func (s *story) lose(seconds float64) {
	s.Control(&journalpb.Control{Kind: &journalpb.Control_Loss{Loss: &journalpb.Loss{Lanes: []uint32{uint32(model.ControlLane)}, Aligned: true}}})
	s.Step(s.Now()+model.Time(seconds*1e9), false)
	s.StartAgent("p", reprisev1.Domain_DOMAIN_QUANTUM, 2)
	s.pass(0.2)
}

func (s *story) confirm(job model.JobID, allowRepeats bool) {
	s.Control(&journalpb.Control{Kind: &journalpb.Control_Confirmation{Confirmation: &journalpb.Confirmation{Job: uint64(job), AllowRepeats: allowRepeats}}})
	s.pass(0.2)
}

func (s *story) wantSetback(job model.JobID, want reprisev1.Setback) {
	s.t.Helper()
	if j := s.Jobs[job]; j.Setback != want || j.State != reprisev1.JobState_JOB_STATE_RUNNING {
		s.t.Errorf("job %d is %v and %v, not %v: %s", job, j.State, j.Setback, want, j.Error)
	}
}

func (s *story) wantTerminated(job model.JobID) {
	s.t.Helper()
	if j := s.Jobs[job]; j.State != reprisev1.JobState_JOB_STATE_TERMINATED || j.Reason != reprisev1.Reason_REASON_OUTCOME_UNKNOWN {
		s.t.Errorf("job %d is %v for %v", job, j.State, j.Reason)
	}
}

func TestAJobWhoseWindowLiesAheadGoesOnByItself(t *testing.T) {
	tell(t, present, func(s *story) {
		asleep := s.start("ada", "a = run(book('p/0', 5, at=AT(60)), 'a')\nreturn [a.ok, run(book('p/0', 5), 'b').ok]", aborts)
		listening := s.start("bob", "w = book('p/1', 5, at=AT(60))\nrecv(timeout=50)\nreturn [run(w, 'c').ok]", nil)
		s.lose(20)
		s.wantSetback(asleep, reprisev1.Setback_SETBACK_CLEARED)
		s.wantSetback(listening, reprisev1.Setback_SETBACK_BOOKED)
		s.wantCalendar("p/0", "granted 1 60-65")
		s.pass(50)
		s.wantResult(asleep, "[true true]")
		s.wantResult(listening, "[true]")
	})
}

// The first window passes in the lost stretch or is still open, and the second is sure.
func TestAConfirmedJobRunsNothingInAWindowThatMayHaveBeenOpen(t *testing.T) {
	for _, length := range []string{"5", "40"} {
		t.Run(length, func(t *testing.T) {
			tell(t, present, func(s *story) {
				s.setQuota(1000)
				job := s.start("ada", "a, b = book('p/0', "+length+", at=AT(10)), book('p/0', 5, at=AT(60))\n"+
					"errors = [run(a, 'first').error, run(a, 'second').error, run(book('p/1', 5), 'new').error]\nreturn errors + [run(b, 'later').ok]",
					&reprisev1.JobSpec{Project: "lab", OnFault: reprisev1.OnFault_ON_FAULT_ABORT})
				s.lose(20)
				s.pass(2)
				s.wantSetback(job, reprisev1.Setback_SETBACK_SUSPENDED)
				if length == "5" {
					s.wantCalendar("p/0", "held 1 60-65")
				} else {
					s.wantCalendar("p/0", "freed 0 20-50", "held 1 60-65")
				}
				s.wantCalendar("p/1")
				s.confirm(job, false)
				s.pass(45)
				s.wantResult(job, "[outcome_unknown outcome_unknown outcome_unknown true]")
			})
		})
	}
}

func TestAWindowThatMayHaveMovedUpNeedsLeaveToRepeat(t *testing.T) {
	for allowRepeats, want := range map[bool]string{false: "", true: "[true true]"} {
		t.Run(want, func(t *testing.T) {
			tell(t, present, func(s *story) {
				first := s.start("bob", "book('p/0', 60)\nsleep(1000)", nil)
				job := s.start("ada", "return [run(book('p/0', 5), 'a').ok, run(book('p/1', 5), 'b').ok]", nil)
				s.lose(20)
				s.pass(2)
				s.wantTerminated(first)
				s.wantCalendar("p/0", "freed 0 20-60", "held 2 60-65")
				s.confirm(job, allowRepeats)
				if s.pass(45); allowRepeats {
					s.wantResult(job, want)
				} else {
					s.wantTerminated(job)
				}
			})
		})
	}
}

func TestAWindowThatNobodyConfirmsIsFreedAtItsStart(t *testing.T) {
	tell(t, present, func(s *story) {
		s.setQuota(1000)
		job := s.start("ada", "book('p/0', 1)\nbook('p/0', 10, at=AT(30))\nbook('p/0', 10, at=AT(50))\nsleep(1000)", inLab)
		s.lose(20)
		s.pass(12)
		s.wantCalendar("p/0", "freed 0 30-40", "held 1 50-60")
		s.wantUsed(10)
		s.pass(20)
		s.wantTerminated(job)
		s.wantUsed(0)
	})
}

func TestAJobThatMayHaveWokenGetsNoNewWindowUnasked(t *testing.T) {
	tell(t, present, func(s *story) {
		const work = "\nreturn [run(book('p/0', 1), 'a').ok]"
		late := s.start("ada", "sleep(40)"+work, nil)
		timer := s.start("ada", "for _ in range(10): sleep(1)"+work, nil)
		listener := s.start("ada", "recv(timeout=40)"+work, nil)
		allowed := s.start("ada", "recv(timeout=40)"+work, nil)
		s.lose(20)
		s.confirm(allowed, true)
		s.pass(25)
		s.wantResult(late, "[true]")
		s.wantTerminated(timer)
		s.wantTerminated(listener)
		s.wantResult(allowed, "[true]")
	})
}

func TestAJobInItsWindowGoesOnWhileItsNextIsHeld(t *testing.T) {
	tell(t, present, func(s *story) {
		job := s.start("ada", "a = book('p/0', 5, at=AT(30))\nrecv(timeout=30)\nb = book('p/0', 5, at=AT(60))\nreturn [run(a, 'a').ok, run(b, 'b').ok]", nil)
		s.lose(20)
		s.pass(20)
		s.wantSetback(job, reprisev1.Setback_SETBACK_RESTRICTED)
		s.wantCalendar("p/0", "held 1 60-65")
		s.confirm(job, true)
		s.pass(25)
		s.wantResult(job, "[true true]")
	})
}

func TestASureWindowComesBackWithItsDevice(t *testing.T) {
	tell(t, present, func(s *story) {
		job := s.start("ada", "w = book('p/0', 20, at=AT(30))\nrecv(timeout=1)\nsleep(20)\nreturn [run(w, 'a').ok]", nil)
		s.lose(20)
		s.pass(12)
		s.Fail("p/0")
		s.pass(2)
		s.Restore("p/0")
		s.pass(10)
		s.wantResult(job, "[true]")
	})
}

// The first window's agent has heard of it, so the grid does not call it missed.
func TestAConfirmedJobDoesNotAwaitAnOutcomeThatWasLost(t *testing.T) {
	tell(t, present, func(s *story) {
		job := s.start("ada", "a, b = book('p/0', 1, at=AT(0.8)), book('p/0', 5, at=AT(40))\nreturn [run(a, 'first').error, run(b, 'later').ok]", nil)
		s.KillAgent("p")
		s.lose(10)
		s.confirm(job, false)
		s.pass(35)
		s.wantResult(job, "[outcome_unknown true]")
	})
}

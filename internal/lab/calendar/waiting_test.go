package calendar_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// The device comes back while the cell's request to keep its place is on its way.
func TestAWindowThatIsGrantedAsItIsKeptIsPaidFor(t *testing.T) {
	tell(t, present, func(s *story) {
		s.Lateness = 0
		s.setQuota(3600)
		s.start("cy", "book('p/0', 10)"+stay, nil)
		s.Fail("p/0")
		s.pass(0.1)
		_, err := s.Submit("ada", "def main(args):\n  book('p/0', 3600)\n  book('p/0', 3600)\n  sleep(100)", inLab)
		must(t, err)
		s.Run(1)
		s.Restore("p/0")
		s.pass(0.01)
		s.pass(0.01)
		s.pass(1)
		s.wantCalendar("p/0", "granted 1 0-10", "granted 2 10-3610")
		s.wantUsed(3600)
	})
}

func TestADomainGetsAFarTimeOnTheOnlyFreeDeviceThoughThatIsDown(t *testing.T) {
	tell(t, present, func(s *story) {
		s.start("bob", "book(['p/1', 'q/0'], 3600, at=AT(86400))"+stay, nil)
		s.Fail("p/0")
		s.pass(0.1)
		const one = "w = book('quantum', 600, at=AT(%d))\nreturn w.error, w.device"
		plain := s.start("ada", fmt.Sprintf(one, 86400), nil)
		apart := s.start("ada", fmt.Sprintf(one, 87400), &reprisev1.JobSpec{NoFreedTime: true})
		joint := s.start("ada", "return [w.device for w in book(['quantum', 'analog'], 600, at=AT(88400))]", nil)
		s.pass(1)
		s.wantResult(plain, "[<nil> p/0]")
		s.wantResult(apart, "[<nil> p/0]")
		s.Restore("p/0")
		s.pass(1)
		s.wantResult(joint, "[p/0 a/0]")
	})
}

func TestAJointBookingThatTakesNoFreedTimeGetsAFarTimeOnADeviceThatIsDown(t *testing.T) {
	tell(t, present, func(s *story) {
		s.start("bob", "book(['p/1', 'q/0'], 3600, at=AT(86400))"+stay, nil)
		s.Fail("p/0")
		s.pass(0.1)
		job := s.start("ada", "return [w.error or w.device for w in book(['quantum', 'analog'], 600, at=AT(86400))]", &reprisev1.JobSpec{NoFreedTime: true})
		s.pass(1)
		s.Restore("p/0")
		s.pass(1)
		s.wantResult(job, "[p/0 a/0]")
	})
}

// If it forfeited the analog window along with the one that is down, it could not take that time again.
func TestAJointBookingThatTakesNoFreedTimeDodgesAnOutageThatCoversItsTime(t *testing.T) {
	for want, down := range map[string][]string{"[p/1 a/0]": {"p/0"}, "[q/0 a/0]": {"p/0", "p/1"}} {
		t.Run(fmt.Sprint(len(down)), func(t *testing.T) {
			tell(t, present, func(s *story) {
				for _, device := range down {
					s.failFor(2*86400, device)
				}
				s.pass(0.1)
				job := s.start("ada", "return [w.error or w.device for w in book(['quantum', 'analog'], 600, at=AT(86400))]", &reprisev1.JobSpec{NoFreedTime: true})
				s.pass(1)
				s.wantResult(job, want)
				s.wantHeirs()
			})
		})
	}
}

func TestAJointBookingThatTakesNoFreedTimeWaitsForItsDevicesFreeOfCharge(t *testing.T) {
	for _, device := range []string{"quantum", "p/0"} {
		for back, want := range map[float64]string{10: "[p/0 a/0]", 40: "[window_missed window_missed]"} {
			t.Run(fmt.Sprint(device, back), func(t *testing.T) {
				tell(t, present, func(s *story) {
					s.setQuota(40)
					s.start("cy", "book(['p/1', 'q/0'], 100, at=AT(20))"+stay, nil)
					s.failFor(1000, "p/0")
					s.pass(0.1)
					job := s.start("ada", "w = book(['"+device+"', 'analog'], 20, at=AT(30))\nsleep(1)\nreturn [w.error or w.device for w in w]",
						&reprisev1.JobSpec{Project: "lab", NoFreedTime: true})
					s.pass(back)
					s.wantUsed(0)
					s.Restore("p/0")
					if s.pass(0.5); back == 10 {
						s.wantUsed(40)
					}
					s.pass(2)
					s.wantResult(job, want)
					s.wantUsed(0)
					s.wantHeirs()
				})
			})
		}
	}
}

func TestADomainWaitsForADeviceThatIsDownInProportionToTheOthersQueues(t *testing.T) {
	for _, call := range []string{"book('quantum', 10)", "book(['quantum', 'analog'], 10)[0]"} {
		for downFor, want := range map[float64]string{2: "[p/0 0 2]", 60: "[q/0 10 100]"} {
			t.Run(fmt.Sprint(call, downFor), func(t *testing.T) {
				tell(t, present, func(s *story) {
					s.start("bob", "book('p/1', 604800)\nbook('q/0', 100)"+stay, nil)
					s.Fail("p/0")
					job := s.start("ada", "w = "+call+"\nreturn w.device, T(now()) // 10 * 10, T(w.start) // 2 * 2", nil)
					s.pass(downFor)
					s.Restore("p/0")
					s.pass(1)
					s.wantResult(job, want)
				})
			})
		}
	}
}

func TestAtLeastTakesAGapThatEndsAtMaintenance(t *testing.T) {
	tell(t, present, func(s *story) {
		s.Control(&journalpb.Control{Kind: &journalpb.Control_Maintenance{Maintenance: &journalpb.Maintenance{
			Device: "p", Start: int64(s.began + 40*second), End: int64(s.began + 1000*second), RequestId: "repair",
		}}})
		s.start("ada", "book('p/0', 60, at_least=10)\nbook('p/0', 60, at_least=10)\nbook('p/1', 60, at_least=45)\nbook('p/1', 60, at_least=5, at=AT(30.5))"+stay, nil)
		s.pass(0.3)
		s.wantCalendar("p/0", "granted 1 0-40", "maintenance 0 40-1000", "granted 1 1000-1060")
		s.wantCalendar("p/1", "granted 1 30-40", "maintenance 0 40-1000", "granted 1 1000-1060")
	})
}

// The job fails in the epoch before its device does, and its word to the grid is late.
func TestAJobThatFailsByItselfShowsItsOwnError(t *testing.T) {
	tell(t, present, func(s *story) {
		s.Lateness = 0
		job := s.start("ada", "book('p/0', 60)\nsleep(1)\nfail('my own bug')", aborts)
		s.Lateness = 1
		s.pass(1.05)
		s.Fail("p/0")
		s.Run(1)
		s.Lateness = 0
		s.pass(0.2)
		if got := s.Jobs[job]; got.State != reprisev1.JobState_JOB_STATE_FAILED || got.Reason != reprisev1.Reason_REASON_PROGRAM_ERROR || !strings.Contains(got.Error, "my own bug") {
			t.Errorf("the job is %v, with reason %v and error %q", got.State, got.Reason, got.Error)
		}
	})
}

// The agent has yet to confirm that it has stopped the command, so the time is closed to other jobs.
func TestAJobThatGivesUpABusyWindowMayBookItsTimeAgainAtOnce(t *testing.T) {
	for booking, want := range map[string]string{"at=AT(4)": "[<nil> 4]", "movable=False": "[<nil> 1]"} {
		t.Run(booking, func(t *testing.T) {
			tell(t, present, func(s *story) {
				job := s.start("ada", "w = book('p/0', 60)\nsleep(1)\nrun(w, 'x', wait=False)\nrelease(w)\n"+
					"w = book('p/0', 5, "+booking+")\nreturn [w.error, w.ok and int(w.start - AT(0))]", nil)
				s.pass(2)
				s.wantResult(job, want)
			})
		})
	}
}

package calendar_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// stall lets time go by in which no request reaches the grid.
func (s *story) stall(seconds float64) {
	s.Lateness = 1
	s.pass(seconds)
	s.Lateness = 0
}

// The window has 20 s. It is still held after the shortest stall, lately over after the next, and forgotten after the longest.
func TestTimeThatAFaultTookIsRefundedHoweverLateTheCellAnswers(t *testing.T) {
	for _, policy := range []reprisev1.OnFault{reprisev1.OnFault_ON_FAULT_RETRY, reprisev1.OnFault_ON_FAULT_ABORT} {
		for _, stall := range []float64{10, 20, 40} {
			t.Run(fmt.Sprint(policy, stall), func(t *testing.T) {
				tell(t, present, func(s *story) {
					s.Lateness = 0
					s.setQuota(3600)
					s.start("bob", "book('q/0', 100)"+stay, nil)
					s.start("ada", "book('p/0', 20)"+stay, &reprisev1.JobSpec{OnFault: policy})
					s.pass(3)
					s.Fail("p/0")
					s.stall(stall)
					s.pass(1)
					s.wantUsed(103)
				})
			})
		}
	}
}

func TestAWindowThatWaitsForItsDeviceIsRefundedHoweverLateTheCellAnswers(t *testing.T) {
	tell(t, present, func(s *story) {
		s.Lateness = 0
		s.setQuota(3600)
		s.Fail("p/0")
		s.pass(0.1)
		_, err := s.Submit("ada", "def main(args):\n  book('p/0', 20)\n  sleep(100)", inLab)
		must(t, err)
		s.Run(2)
		s.stall(10)
		s.wantUsed(20)
		s.pass(1)
		s.wantUsed(0)
	})
}

func TestARefundBeginsWhenTheDeviceFailed(t *testing.T) {
	tell(t, present, func(s *story) {
		s.Lateness = 0
		s.setQuota(3600)
		s.start("ada", "book('p/0', 20)"+stay, nil)
		s.pass(3)
		failed := s.Now()
		s.pass(2)
		s.Report(&journalpb.DevicesDown{Devices: []string{"p/0"}, At: int64(failed)})
		s.pass(1)
		s.wantUsed(3)
	})
}

func TestTimeIsRefundedOnceIfAnAgentRestartsBeforeTheCellAnswers(t *testing.T) {
	tell(t, present, func(s *story) {
		s.Lateness = 0
		s.setQuota(3600)
		s.start("bob", "book('q/0', 100)"+stay, nil)
		s.start("ada", "book('p/0', 20)"+stay, nil)
		s.pass(3)
		s.Fail("p/0")
		s.Lateness = 1
		s.pass(10)
		s.StartAgent("p", reprisev1.Domain_DOMAIN_QUANTUM, 2)
		s.stall(30)
		s.pass(1)
		s.wantUsed(103)
	})
}

func TestEveryWindowOfALargeNoticeIsRefundedHoweverLateTheCellAnswers(t *testing.T) {
	tell(t, present, func(s *story) {
		s.Lateness = 0
		s.setQuota(3600)
		s.start("ada", "for i in range(300): book('p/0', 0.05, at=AT(10 + i / 20), wait=False)"+stay, nil)
		s.pass(1)
		s.failFor(30, "p/0")
		s.stall(30)
		s.pass(1)
		s.wantUsed(0)
	})
}

// The job can use neither window once the fault has terminated it.
func TestATerminatedJobsOtherWindowIsRefundedHoweverLateTheCellAnswers(t *testing.T) {
	tell(t, present, func(s *story) {
		s.Lateness = 0
		s.setQuota(3600)
		s.start("ada", "book('p/0', 20)\nbook('q/0', 20)"+stay, aborts)
		s.pass(3)
		s.Fail("p/0")
		s.stall(10)
		s.pass(1)
		s.wantUsed(6)
	})
}

func TestAGroupsWindowsAreRefundedHoweverLateTheCellsAnswer(t *testing.T) {
	tell(t, present, func(s *story) {
		s.Lateness = 0
		s.setQuota(3600)
		s.start("ada", "book('q/0', 5)\nbook('q/0', 50)"+stay, nil)
		s.start("ada", "book('p/0', 20)"+stay, &reprisev1.JobSpec{OnFault: reprisev1.OnFault_ON_FAULT_ABORT_OWNER})
		s.pass(3)
		s.Fail("p/0")
		s.stall(40)
		s.pass(1)
		s.wantUsed(6)
	})
}

func TestTheGridForgetsTheBillsOfAJobThatGoesOn(t *testing.T) {
	tell(t, present, func(s *story) {
		s.setQuota(3600)
		s.start("ada", "for i in range(2000): sleep(book('p/0', 0.01).end - now())"+stay, nil)
		s.pass(30)
		before := len(s.Grid.Save())
		s.pass(150)
		if grown := len(s.Grid.Save()) - before; grown > 2000 {
			s.t.Errorf("the checkpoint has grown by %d bytes", grown)
		}
	})
}

// The job lets go of its window after 3 s, during a stall, and so never answers the fault. The window is still held after the shorter stall.
func TestAWindowIsChargedOnlyUntilItsJobLetsGoHoweverLateTheGridHears(t *testing.T) {
	for name, then := range map[string]string{"end": "", "release": "release(w)" + stay, "failure": "fail('no')"} {
		for _, stall := range []float64{10, 40} {
			t.Run(fmt.Sprint(name, stall), func(t *testing.T) {
				tell(t, present, func(s *story) {
					s.Lateness = 0
					s.setQuota(3600)
					s.start("bob", "book('q/0', 100)"+stay, nil)
					s.start("ada", "w = book('p/0', 20)\nsleep(3)\n"+then, nil)
					s.stall(4)
					s.Fail("p/0")
					s.stall(stall)
					s.pass(1)
					s.wantUsed(103)
				})
			})
		}
	}
}

// The lapse refunds 2 s. The window is still held after the shorter stall, and over after the longer.
func TestALateReleaseKeepsAnEarlierRefund(t *testing.T) {
	for _, stall := range []float64{10, 40} {
		t.Run(fmt.Sprint(stall), func(t *testing.T) {
			tell(t, present, func(s *story) {
				s.Lateness = 0
				s.setQuota(3600)
				s.start("ada", "w = book('p/0', 20)\nsleep(8)\nrelease(w)"+stay, nil)
				s.pass(5)
				s.ReportLapse("p", s.Now()-2*model.Time(time.Second))
				s.pass(1)
				s.wantUsed(18)
				s.stall(stall)
				s.pass(1)
				s.wantUsed(6)
			})
		})
	}
}

func TestALateReleaseKeepsARefundFromBeforeItAndOneFromAfterIt(t *testing.T) {
	knownbug.Fails(t, `has used 8\.0\d*s, want 6 s`)
	tell(t, present, func(s *story) {
		s.Lateness = 0
		s.setQuota(3600)
		s.start("ada", "w = book('p/0', 20)\nsleep(8)\nrelease(w)"+stay, nil)
		s.pass(5)
		s.ReportLapse("p", s.Now()-2*model.Time(time.Second))
		s.pass(1)
		s.Lateness = 1
		s.pass(8)
		s.ReportLapse("p", s.Now()-model.Time(time.Second))
		s.stall(2)
		s.pass(1)
		s.wantUsed(6)
	})
}

func TestACancelledJobIsNotChargedForAStall(t *testing.T) {
	tell(t, present, func(s *story) {
		s.Lateness = 0
		s.setQuota(3600)
		job := s.start("ada", "book('p/0', 10)\nbook('p/0', 10)\nbook('p/0', 100)"+stay, nil)
		s.pass(3)
		s.Control(&journalpb.Control{Kind: &journalpb.Control_Cancel{Cancel: uint64(job)}})
		s.stall(30)
		s.pass(1)
		s.wantUsed(3)
	})
}

package calendar_test

import (
	"fmt"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// tellWithQuota tells a story in which the lab has an hour, and requests reach the grid at once.
func tellWithQuota(t *testing.T, play func(*story)) {
	t.Helper()
	tell(t, present, func(s *story) {
		s.Lateness = 0
		s.setQuota(3600)
		play(s)
	})
}

// lapse has the agent of p report that it lacked news for the last so many seconds.
func (s *story) lapse(seconds float64) { s.ReportLapse("p", s.Now()-model.Time(seconds*1e9)) }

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
				tellWithQuota(t, func(s *story) {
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
	tellWithQuota(t, func(s *story) {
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
	tellWithQuota(t, func(s *story) {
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
	tellWithQuota(t, func(s *story) {
		s.start("bob", "book('q/0', 100)"+stay, nil)
		s.start("ada", "book('p/0', 29)"+stay, nil)
		s.pass(3)
		s.Fail("p/0")
		s.Lateness = 1
		s.pass(19) // A start refunds up to 15 s in which its predecessor was not heard.
		s.StartAgent("p", reprisev1.Domain_DOMAIN_QUANTUM, 2)
		s.stall(30)
		s.pass(1)
		s.wantUsed(103)
	})
}

func TestEveryWindowOfALargeNoticeIsRefundedHoweverLateTheCellAnswers(t *testing.T) {
	tellWithQuota(t, func(s *story) {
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
	tellWithQuota(t, func(s *story) {
		s.start("ada", "book('p/0', 20)\nbook('q/0', 20)"+stay, aborts)
		s.pass(3)
		s.Fail("p/0")
		s.stall(10)
		s.pass(1)
		s.wantUsed(6)
	})
}

func TestAGroupsWindowsAreRefundedHoweverLateTheCellsAnswer(t *testing.T) {
	tellWithQuota(t, func(s *story) {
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
				tellWithQuota(t, func(s *story) {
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
			tellWithQuota(t, func(s *story) {
				s.start("ada", "w = book('p/0', 20)\nsleep(8)\nrelease(w)"+stay, nil)
				s.pass(5)
				s.lapse(2)
				s.pass(1)
				s.wantUsed(18)
				s.stall(stall)
				s.pass(1)
				s.wantUsed(6)
			})
		})
	}
}

// The first lapse refunds 2 s, and the job lets go 8 s into its window. The second ends at 14 s.
func TestALateReleaseKeepsARefundFromBeforeItAndOneFromAfterIt(t *testing.T) {
	for _, c := range []struct {
		lapse, stall float64
		want         int64
	}{{1, 2, 6}, {1, 30, 6}, {7, 2, 5}, {7, 30, 5}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			tellWithQuota(t, func(s *story) {
				s.start("ada", "w = book('p/0', 20)\nsleep(8)\nrelease(w)"+stay, nil)
				s.pass(5)
				s.lapse(2)
				s.pass(1)
				s.Lateness = 1
				s.pass(8)
				s.lapse(c.lapse)
				s.stall(c.stall)
				s.pass(1)
				s.wantUsed(c.want)
			})
		})
	}
}

// Each lapse takes half of 2 s. A payment remembers fewer than come before the release, but all that come after it.
func TestALateReleaseIsExactAfterVeryManyRefunds(t *testing.T) {
	tellWithQuota(t, func(s *story) {
		s.start("ada", "w = book('p/0', 200)\nsleep(100)\nrelease(w)"+stay, nil)
		for i := range 80 {
			if s.pass(2); i == 45 {
				s.Lateness = 1
			}
			s.lapse(1)
		}
		s.stall(2)
		s.pass(1)
		s.wantUsed(50)
		clear(s.Faults) // to replay without each would take a minute
	})
}

// The agent reports a lapse that began 2 s before the failure, while the cell's answer is held up.
func TestALateAnswerToAFaultKeepsARefundThatCameMeanwhile(t *testing.T) {
	tellWithQuota(t, func(s *story) {
		s.start("ada", "book('p/0', 20)"+stay, nil)
		s.pass(5)
		s.Fail("p/0")
		s.Lateness = 1
		s.pass(2)
		s.lapse(4)
		s.stall(2)
		s.pass(1)
		s.wantUsed(3)
	})
}

func TestACancelledJobIsNotChargedForAStall(t *testing.T) {
	tellWithQuota(t, func(s *story) {
		job := s.start("ada", "book('p/0', 10)\nbook('p/0', 10)\nbook('p/0', 100)"+stay, nil)
		s.pass(3)
		s.Control(&journalpb.Control{Kind: &journalpb.Control_Cancel{Cancel: uint64(job)}})
		s.stall(30)
		s.pass(1)
		s.wantUsed(3)
	})
}

// The job lets go after 4 s with a command out, and its agent is heard from only a second later.
func TestAWindowThatWasGivenUpIsRefundedForALapse(t *testing.T) {
	for name, c := range map[string]struct {
		then   func(*story)
		want   int64
		listed bool
	}{
		"lapse":       {func(s *story) { s.lapse(4) }, 1, true},
		"later lapse": {func(s *story) { s.lapse(0.5) }, 4, false},
		"restart":     {func(s *story) { s.StartAgent("p", reprisev1.Domain_DOMAIN_QUANTUM, 2) }, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			tellWithQuota(t, func(s *story) {
				s.SlowShots = 10_000
				job := s.start("ada", "w = book('p/0', 20)\nrun(w, 'c', stream=True, wait=False)\nsleep(4)\nrelease(w)"+stay, nil)
				s.pass(5)
				c.then(s)
				s.pass(1)
				if s.wantUsed(c.want); (len(s.Jobs[job].Faults) > 0) != c.listed {
					s.t.Errorf("the job has the faults %v", s.Jobs[job].Faults)
				}
			})
		})
	}
}

// The job lets go after 4 s, and the grid hears after 7 s. The lapse covers the last 6 of 8 s. The shorter window is over by then.
func TestALapseAfterALateReleaseIsRefundedOnce(t *testing.T) {
	for _, length := range []int{20, 6} {
		t.Run(fmt.Sprint(length), func(t *testing.T) {
			tellWithQuota(t, func(s *story) {
				s.start("ada", fmt.Sprintf("w = book('p/0', %d)\nsleep(4)\nrelease(w)", length)+stay, nil)
				s.stall(7)
				s.pass(1)
				s.lapse(6)
				s.pass(1)
				s.wantUsed(2)
			})
		})
	}
}

// The job gives up its window some time after the first fault, and so has lost nothing by the second.
func TestARevokedWindowIsNotLostAgain(t *testing.T) {
	tellWithQuota(t, func(s *story) {
		job := s.start("ada", "book('p/0', 20)"+stay, aborts)
		s.pass(3)
		s.StartAgent("p", reprisev1.Domain_DOMAIN_QUANTUM, 2)
		s.stall(2)
		s.pass(1)
		s.StartAgent("p", reprisev1.Domain_DOMAIN_QUANTUM, 2)
		s.pass(1)
		if s.wantUsed(0); len(s.Jobs[job].Faults) != 1 {
			s.t.Errorf("the job has the faults %v", s.Jobs[job].Faults)
		}
	})
}

func TestNoTimeIsRefundedTwiceHoweverLongARequestIsHeldUp(t *testing.T) {
	tellWithQuota(t, func(s *story) {
		s.start("ada", "w = book('p/0', 200)\nsleep(30)\nrelease(w)"+stay, nil)
		s.pass(29)
		s.Lateness = 1
		s.pass(2)
		for range 50 {
			s.pass(2)
			s.lapse(1)
		}
		s.stall(2)
		s.pass(1)
		s.wantUsed(30)
		clear(s.Faults) // to replay without each would take a minute
	})
}

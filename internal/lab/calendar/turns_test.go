package calendar_test

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

func TestAStatedTimeSurvivesAnIdleEpoch(t *testing.T) {
	tell(t, present, func(s *story) {
		job := s.start("ada", "listen([me()])\nrecv()\nat = now() + 0.5\nw = book('p/0', 600, at=at)\n"+
			"return w.ok, 1000 * (w.start - at) // 100, round(1000 * (w.end - at)), book('p/1', 600, at=now()).error", nil)
		s.Step(s.Now()+journaltest.EpochLength, false)
		s.Send(job, 0, model.Item{Flags: model.FlagJSON, Payload: []byte("1")})
		s.Step(s.Now()+journaltest.EpochLength, false)
		s.Step(s.Now()+idleEpoch, false)
		s.pass(0.2)
		s.wantResult(job, "[true 0 600000 late]")
	})
}

// Deleting the fault changes who is served when. The second containment test must find a path to each of them.
func TestTheQueuePassesOverADeviceThatIsDown(t *testing.T) {
	tell(t, present, func(s *story) {
		const turn = "w = book('quantum', 10, queue=True, idle=60, needs={'providers': ['p']})\nsleep(10)\nreturn w.device, T(w.start)"
		s.Fail("p/0")
		first, second, third := s.start("ada", turn, nil), s.start("ada", turn, nil), s.start("bob", turn, nil)
		s.pass(3)
		s.Restore("p/0")
		s.pass(20)
		s.wantResult(first, "[p/1 0]")
		s.wantResult(third, "[p/0 3]")
		s.wantResult(second, "[p/1 10]")
		for _, f := range s.Faults {
			if !slices.Equal(f.Joined, []uint64{uint64(first)}) || !slices.Equal(f.ExposedShares, []string{"ada"}) {
				t.Errorf("only the first request should have met the device: %v", f)
			}
		}
	})
}

// The fault spares ada some use, so her other job passes bob's on a device that neither the fault nor her first job had to do with.
func TestAFaultReachesThroughAShare(t *testing.T) {
	tell(t, present, func(s *story) {
		const turn = "w = book('a/0', 5, queue=True)\nsleep(5)\nreturn [T(w.start)]"
		s.start("ada", "book('p/0', 20)"+stay, &reprisev1.JobSpec{OnFault: reprisev1.OnFault_ON_FAULT_ABORT})
		s.start("bob", "book('q/0', 10)"+stay, nil)
		s.start("cy", "book('a/0', 30)"+stay, nil)
		bobs, adas := s.start("bob", turn, nil), s.start("ada", turn, nil)
		s.pass(2)
		s.Fail("p/0")
		s.pass(40)
		s.wantResult(adas, "[30]")
		s.wantResult(bobs, "[35]")
	})
}

func TestALoopOfBookingsDoesNotStarveTheQueue(t *testing.T) {
	tell(t, present, func(s *story) {
		s.start("ada", "book('p/0', 10)\nfor _ in range(10): sleep(book('p/0', 10).start - now())", nil)
		long := s.start("bob", "return [T(book('p/0', 3600, queue=True).start)]", nil)
		s.pass(25)
		s.wantResult(long, "[20]")
	})
}

// No window of the hog's has ended yet, so only what it holds tells it from the newcomer.
func TestANewcomerGetsTheFirstGapInAHogsBookings(t *testing.T) {
	tell(t, present, func(s *story) {
		s.start("ada", "[book('p/0', 60, wait=False) for _ in range(20)]"+stay, nil)
		newcomer := s.start("bob", "return [T(book('p/0', 60, queue=True).start)]", nil)
		s.pass(62)
		s.wantResult(newcomer, "[60]")
	})
}

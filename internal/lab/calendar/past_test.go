package calendar_test

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// The fault decides whether the second job's window on p/0 runs its time, which must not decide what the restart does to the first job.
func TestALaterWindowDoesNotDecideWhetherAnEarlierOneIsMadeGood(t *testing.T) {
	tell(t, present, func(s *story) {
		s.start("ada", "book('p/0', 1)"+stay, nil)
		s.start("bob", "book('q/0', 60)\nbook('p/0', 1, at=AT(15))"+stay, aborts)
		s.Fail("q/0")
		s.pass(20)
		s.StartAgent("p", reprisev1.Domain_DOMAIN_QUANTUM, 2)
		s.pass(1)
	})
}

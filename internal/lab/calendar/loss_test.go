package calendar_test

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// The window outlasts the second failure only because the first has it waiting. Without that one, the loss finds it revoked.
func TestALossNamesTheSameHeirsWithoutAnEarlierFault(t *testing.T) {
	tell(t, rules.Latest(), func(s *story) {
		s.pass(0.1)
		s.Fail("p/0")
		s.start("ada", "book('p/0', 0.7, wait = False)\nbook('p/0', 20, wait = False)\nbook('q/0', 20)\nsleep(100)", nil)
		s.failFor(3, "p/0")
		s.pass(0.1)
		s.Restore("p/0")
		s.pass(0.1)
		s.Control(&journalpb.Control{Kind: &journalpb.Control_Loss{Loss: &journalpb.Loss{Lanes: []uint32{uint32(model.ControlLane)}}}})
		s.pass(0.1)
		s.start("bob", `book("p/0", 5, at = now() + 5)`, nil)
	})
}

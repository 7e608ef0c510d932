package calendar_test

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/rules"
)

// Ada does what the first release's sessions do. She releases her window before or after its device is back.
func TestAProgramOfTheFirstRulesCanBookTheRestThatItHasReleased(t *testing.T) {
	for _, pause := range []string{"0", "3"} {
		t.Run(pause, func(t *testing.T) {
			tell(t, rules.Set{}, func(s *story) {
				ada := s.start("ada", "w = book('p/0', 100)\nrecv(kind='fault')\nsleep("+pause+")\nrelease(w)\nsleep(AT(20) - now())\n"+
					"rest = book('p/0', w.end - AT(21), at=AT(21))\nreturn [rest.error or T(rest.start)]", nil)
				s.Rules = present
				s.pass(1)
				s.Fail("p/0")
				s.pass(1)
				s.Restore("p/0")
				s.pass(5)
				s.start("bob", "run(book('p/0', 30), 'x')\nsleep(30)", nil)
				s.pass(15)
				s.wantResult(ada, "[21]")
			})
		})
	}
}

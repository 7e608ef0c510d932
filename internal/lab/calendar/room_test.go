package calendar_test

import (
	"fmt"
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// Without the fault, the first job would have gone on to fill the room, and the second would have met the limit.
func TestAFullRoomCarriesNoFaultToOtherDevices(t *testing.T) {
	knownbug.Fails(t, `test 2 without .* breaches \[\{2 `)
	tell(t, present, func(s *story) {
		const books = "\nfor _ in range(20): book('%s', 60, wait=False)" + stay
		s.Control(&journalpb.Control{Kind: &journalpb.Control_Room{Room: 48 << 10}})
		s.start("ada", "book('p/0', 60)\nsleep(1)"+fmt.Sprintf(books, "p/0"), aborts)
		s.start("bob", "sleep(2)"+fmt.Sprintf(books, "q/0"), nil)
		s.Fail("p/0")
		s.pass(3)
	})
}

// The grid is all but empty in the run with the fault, and sees nothing in it that it would not see if the first job were harmless.
func TestARoomThatWouldHaveFilledCarriesNoFaultToOtherDevices(t *testing.T) {
	knownbug.Fails(t, `test 2 without .* breaches \[\{2 `)
	tell(t, present, func(s *story) {
		s.Control(&journalpb.Control{Kind: &journalpb.Control_Room{Room: 1 << 20}})
		s.start("ada", "book('p/0', 60)\nsleep(1)\nfor _ in range(700): book('p/0', 60, wait=False)"+stay, aborts)
		s.start("ada", "sleep(3)\nbook('q/0', 60)"+stay, nil)
		s.Fail("p/0")
		s.pass(4)
	})
}

package calendar_test

import (
	"fmt"
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/replay"
)

// bystander takes room after the fault too, and finds it in both runs.
const bystander = "sleep(2.5)\nbook('p/1', 60)" + stay

func (s *story) wantSecondJobCrowded() {
	s.t.Helper()
	if len(s.Faults) != 1 {
		s.t.Fatalf("the faults are %v", s.Faults)
	}
	for id, f := range s.Faults {
		c, err := replay.WhatIf(s.t.Context(), s.Journal, id, replay.WhatIfOptions{Test: replay.DeriveCrossings})
		if must(s.t, err); !f.FreedRoom || len(c.Changed) != 2 || c.Changed[1].Job != 2 || c.Changed[1].Excuse != "crowded" || c.Compared != 1 {
			s.t.Errorf("without %v, %d jobs were compared, and these changed: %v", f, c.Compared, c.Changed)
		}
	}
}

// Without the fault, the first job would have gone on to fill the room, and the second would have met the limit.
func TestAFullRoomExposesOnlyTheJobThatMetItsLimit(t *testing.T) {
	tell(t, present, func(s *story) {
		const books = "\nfor _ in range(20): book('%s', 60, wait=False)" + stay
		s.Control(&journalpb.Control{Kind: &journalpb.Control_Room{Room: 48 << 10}})
		s.start("ada", "book('p/0', 60)\nsleep(1)"+fmt.Sprintf(books, "p/0"), aborts)
		s.start("bob", "sleep(2)"+fmt.Sprintf(books, "q/0"), nil)
		s.start("cy", bystander, nil)
		s.Fail("p/0")
		s.pass(3)
		s.wantSecondJobCrowded()
	})
}

// The grid is all but empty in the run with the fault, and sees nothing in it that it would not see if the first job were harmless.
func TestARoomThatWouldHaveFilledExposesOnlyTheJobThatMetItsLimit(t *testing.T) {
	tell(t, present, func(s *story) {
		s.Control(&journalpb.Control{Kind: &journalpb.Control_Room{Room: 1 << 20}})
		s.start("ada", "book('p/0', 60)\nsleep(1)\nfor _ in range(700): book('p/0', 60, wait=False)"+stay, aborts)
		s.start("ada", "sleep(3)\nbook('q/0', 60)"+stay, nil)
		s.start("cy", bystander, nil)
		s.Fail("p/0")
		s.pass(4)
		s.wantSecondJobCrowded()
	})
}

// The room shrinks to nothing, so all of the second job's later requests are refused, with the fault and without.
func TestAJobThatIsRefusedAlikeInBothRunsIsNotExcused(t *testing.T) {
	tell(t, present, func(s *story) {
		s.Control(&journalpb.Control{Kind: &journalpb.Control_Room{Room: 1 << 20}})
		s.start("ada", "book('p/0', 60)"+stay, aborts)
		s.start("bob", "book('q/0', 60)\nsleep(2)\nfor _ in range(20): book('q/0', 60, wait=False)"+stay, nil)
		s.Fail("p/0")
		s.Control(&journalpb.Control{Kind: &journalpb.Control_Room{Room: 1}})
		s.pass(3)
		if len(s.Faults) != 1 {
			t.Fatalf("the faults are %v", s.Faults)
		}
		for id := range s.Faults {
			c, err := replay.WhatIf(t.Context(), s.Journal, id, replay.WhatIfOptions{Test: replay.DeriveCrossings})
			if must(t, err); c.Compared != 1 || len(c.Changed) != 1 {
				t.Errorf("%d jobs were compared, and these changed: %v", c.Compared, c.Changed)
			}
		}
	})
}

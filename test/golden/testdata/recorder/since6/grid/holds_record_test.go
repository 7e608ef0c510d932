package grid_test

import (
	"fmt"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/keep"
	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestRecordHeldMembers(t *testing.T) {
	for name, test := range map[string]func(*testing.T){
		"login-projects":  TestAJobKeepsALoginsProjectsUntilItsOwnersLastLoginEnds,
		"member-answered": TestAMemberMayRunOnceAllItsPartsHaveAnswered,
		"member-late":     TestAnAnswerThatAnOutageHeldUpReleasesNoMember,
		"member-doubt":    TestNoMemberIsReleasedWhileTheClockIsInDoubt,
		"member-script":   TestAScheduledScriptAsksForNoRunnerWhileItIsHeld,
		"member-elder":    TestAMemberFromBeforeTheSwitchNeedsNoRelease,
	} {
		t.Run(name, test)
		keep.Tape("grid/"+name, lastTape, 12)
	}
}

// TestRecordStandbys draws agents' drains, handovers and claims more often than all else.
func TestRecordStandbys(t *testing.T) {
	for seed := range uint64(24) {
		m, d := newMixer(100+seed), newDriver()
		m.vouched = true
		for range mixedEpochs {
			inputs, seal := m.next()
			if seal.Semantics = model.Semantics; seed < 4 && seal.Epoch < mixedEpochs/2 {
				seal.Semantics--
			}
			if m.IntN(3) == 0 {
				inputs = append(inputs, m.holding(), m.booking())
			}
			d.apply(inputs...)
			m.watch(d.Seal(seal))
		}
		keep.Tape(fmt.Sprint("grid/standbys", seed), lastTape, 12)
	}
}

package sim

import (
	"testing"

	"github.com/reprise-grid/reprise/test/knownbug"
)

// journal/bugs/three-open-seeds.md says what is known of each.

func wantCleanSeed(t *testing.T, seed uint64) {
	t.Helper()
	if result := Run(seed, nil); len(result.Violations) > 0 {
		t.Error(result.Violations)
	}
}

func TestAnArrayInheritsAHandoverThatItsMemberHasJoined(t *testing.T) {
	knownbug.Fails(t, "took a result from job 15")
	wantCleanSeed(t, 2701100213770)
}

func TestAdviceAfterAPowerCutNamesOnlyTheMachineThatIsGone(t *testing.T) {
	knownbug.Fails(t, "blames journal-1 journal-5")
	wantCleanSeed(t, 2701100215455)
}

func TestAFounderIsLostWhileAnUpgradeIsFinalized(t *testing.T) {
	knownbug.Fails(t, "index out of range")
	wantCleanSeed(t, 2701100213364)
}

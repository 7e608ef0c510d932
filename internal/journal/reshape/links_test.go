package reshape

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestReplicasThatCannotHearEachOtherDoNotStandInForAThird(t *testing.T) {
	status := newTended(t, 3).survey()
	findNode(status, "journal-2").Unheard, findNode(status, "journal-3").Unheard = []string{"journal-3"}, []string{"journal-2"}
	for n, want := range []int{1, 0, 0} {
		if reasons := MayStop(status, model.NodeID(journal(n+1))); len(reasons) != want {
			t.Errorf("journal-%d: %q", n+1, reasons)
		}
	}
	if problems := LinkProblems(status); len(problems) != 1 {
		t.Errorf("problems: %q", problems)
	}
}

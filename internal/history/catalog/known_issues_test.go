package catalog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// The first array fails once, and nothing waits for it. The last waits for one that has failed more often than a job lists.
func TestAnHeirOfManyFaultsIsFoundByNoOther(t *testing.T) {
	knownbug.Fails(t, "a search for the unrelated fault finds the heir")
	l := newLab(t)
	l.array(new(reprisev1.JobSpec), `{"fails":1}`)
	l.run(20)
	unrelated := l.faults("ada", 0)[0]
	l.array(new(reprisev1.JobSpec), slices.Repeat([]string{`{"fails":1}`}, grid.ListedFaults+10)...)
	l.run(100)
	source := found(t, l.c.store, "ada", []string{fmt.Sprint("fault = ", l.faults("ada", 0)[0].Id)}, 100)
	l.array(&reprisev1.JobSpec{After: []uint64{slices.Min(source)}, AfterAny: true}, `{}`)
	l.run(20)
	if got := found(t, l.c.store, "ada", []string{fmt.Sprint("fault = ", unrelated.Id)}, 100); slices.Max(got) > slices.Max(source) {
		t.Errorf("a search for the unrelated fault finds the heir: %v", got)
	}
}

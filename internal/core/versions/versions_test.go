package versions

import (
	"slices"
	"strconv"
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestATableIsBoundedAndYetNoVersionReturns(t *testing.T) {
	table := new(Table)
	change := func(name string) (mark uint64) {
		mark = Mark(table.Standing("p", name).Version, &journalpb.Maintenance{RequestId: name})
		table.Note("p", name, mark)
		return mark
	}
	had := []string{table.Standing("p", "old").Version}
	mark := change("old")
	for later := 1; later <= 4*Round; later++ {
		change(strconv.Itoa(later))
		standing := table.Standing("p", "old")
		if later <= Round && !slices.Contains(standing.Marks, mark) {
			t.Fatalf("a change is forgotten after %d others", later)
		}
		if had = slices.Compact(append(had, standing.Version)); slices.Index(had, standing.Version) != len(had)-1 {
			t.Fatalf("after %d changes, a version has returned: %v", later, had)
		}
		if later%1000 == 0 {
			saved := table.Save()
			table = new(Table)
			if table.Load(saved...); len(saved) > 2*Round || table.Standing("p", "old").Version != standing.Version {
				t.Fatalf("after %d changes, %d things are saved, and load as %v in place of %v", later, len(saved), table.Standing("p", "old"), standing)
			}
		}
	}
}

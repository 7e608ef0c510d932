package lineages

import (
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// drillWord is a lineage as an earlier release's restore named it. The archive has it as the root.
const drillWord = "1700000000-WORD"

func newEarlierDrill(t *testing.T) *world {
	w := newWorld(t.Context(), 1, nil)
	t.Cleanup(w.release)
	w.foundAs(&journalpb.ClusterName{Id: clusterID, Lineage: drillWord})
	w.archiveAll(func(*shift) {})
	return w
}

// The cluster that the drill was made from has the same id and the lineage "root", and may get its workers back.
func TestARecoveryOfAnEarlierReleasesDrillEndsOnlyTheDrill(t *testing.T) {
	for _, named := range []string{"", archive.Root} {
		for _, emptied := range []bool{false, true} {
			w := newEarlierDrill(t)
			for i := range w.journals() {
				if emptied {
					w.site.now.disks[i] = disk.NewMem(w.seed)
				}
			}
			if _, err := w.acceptLoss(sound, nobody, named); err != nil {
				t.Fatal(err)
			}
			if ended := w.boot(0, archiveSetting, false).record.Origin().GetEnded(); !slices.Equal(ended, []string{drillWord}) {
				t.Errorf("named %q, emptied %v: the recovery ends %v", named, emptied, ended)
			}
		}
	}
}

func TestAMistypedLineageIsNotTakenForTheRoot(t *testing.T) {
	w := newEarlierDrill(t)
	lineage := got(w.acceptLoss(sound, nobody, ""))
	w.begin(lineage)
	w.truth.ended[lineage] = drillWord
	w.archiveAll(func(*shift) {})
	for _, typed := range []string{lineage[1:], lineage + ":"} {
		if _, err := w.acceptLoss(sound, nobody, typed); err == nil || !strings.Contains(err.Error(), typed) {
			t.Fatalf("with --lineage %s, got %v", typed, err)
		}
	}
	if _, err := w.acceptLoss(sound, nobody, lineage); err != nil {
		t.Error(err)
	}
}

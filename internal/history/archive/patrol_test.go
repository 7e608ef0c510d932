package archive

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/history/historytest"
)

func TestALostSegmentIsReportedUntilItIsBack(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	r := startReplica(t, folder, historytest.NewScript(1, 1, 0, lastEpoch, 100), replicaOptions{})
	r.awaitCompacted(t)
	for _, name := range []string{"000000000000.receipt", "000000000003.journal-1", "000000000007.receipt"} {
		object, aside := filepath.Join(folder, "lane-1", name), filepath.Join(folder, "aside")
		noError(t, os.Rename(object, aside))
		if err := r.takeStock(t.Context()); err == nil || r.Unrestorable() == nil || !strings.Contains(err.Error(), "lane-1/"+name[:12]) {
			t.Errorf("without %s: %v", name, err)
		}
		noError(t, os.Rename(aside, object))
		noError(t, r.takeStock(t.Context()))
		noError(t, r.Unrestorable())
	}
}

func TestALostSegmentThatTheLogHoldsIsArchivedAgain(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	r := archivedOnly(t, folder, historytest.NewScript(1, 1, 0, lastEpoch, 100))
	noError(t, os.Remove(filepath.Join(folder, "lane-1", "000000000002.receipt")))
	noError(t, os.Remove(filepath.Join(folder, "lane-1", "000000000004.journal-1")))
	if r.takeStock(t.Context()) == nil {
		t.Fatal("nothing is missed")
	}
	historytest.Eventually(t, "both segments", func() bool { return r.takeStock(t.Context()) == nil })
}

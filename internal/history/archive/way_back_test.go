package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/reprise-grid/reprise/internal/history/historytest"
)

func TestALaneThatWasPutBackIsArchivedAgainAsItsProblemAdvises(t *testing.T) {
	t.Parallel()
	folder, script := t.TempDir(), forked(80, lastEpoch)
	givenUp := startReplica(t, folder, historytest.NewScript(1, 1, 0, lastEpoch, 100), replicaOptions{})
	givenUp.awaitCompacted(t)
	givenUp.stop()

	stalled := startReplica(t, folder, script, replicaOptions{})
	historytest.Eventually(t, "a problem", func() bool { return stalled.Problem() != nil })
	stalled.stop()
	const differs = 3
	want := fmt.Sprintf("lane 1 is not being archived, so its log grows: archive %s holds another cluster's journal (segment %d of lane 1 differs); "+
		`if the data folders were put back from a copy, follow "Going back" in docs/operations.md; otherwise give each cluster its own archive`, folder, differs)
	if got := stalled.Problem(); got.Error() != want {
		t.Errorf("the problem is %q", got)
	}

	trimmed := t.TempDir()
	noError(t, os.CopyFS(trimmed, os.DirFS(folder)))
	noError(t, os.Remove(filepath.Join(trimmed, "end-1")))
	objects, err := os.ReadDir(filepath.Join(trimmed, "lane-1"))
	noError(t, err)
	for _, object := range objects {
		if object.Name() >= fmt.Sprintf("%012d", differs) {
			noError(t, os.Remove(filepath.Join(trimmed, "lane-1", object.Name())))
		}
	}
	// The log has let go of what both runs share, so a new archive would not do.
	shared, err := stalled.Index.Summary(differs - 1)
	noError(t, err)
	r := startReplica(t, trimmed, script, replicaOptions{compacted: shared.End.Index})
	r.awaitCompacted(t)
	r.checkAnswers(t)
	last, err := r.Index.Summary(releasable - 1)
	noError(t, err)
	wantLast(t, trimmed, nil, last)
}

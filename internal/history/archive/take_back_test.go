package archive

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/test/knownbug"
)

func reopened(t *testing.T, folder string) *Archive {
	t.Helper()
	a, err := Open(folder)
	noError(t, err)
	t.Cleanup(func() { a.Close() })
	return a
}

// restartedIn returns an archiver that has taken no step yet, over a stopped replica's log as a recovery to that era leaves it.
func (r *replica) restartedIn(t *testing.T, era uint64) *Archiver {
	return &Archiver{
		Archive: reopened(t, r.Archive.Location()), Self: r.Self, Index: r.Index, Snapshot: r.Snapshot,
		Term: func(model.LaneID, uint64) (uint64, error) { return era << 32, nil },
	}
}

// The first recovery forks. The second, from a better disk and without the archive, is given up. The third goes on from the first.
func TestANodeOfAGivenUpRecoveryUndoesNoFork(t *testing.T) {
	knownbug.Fails(t, "the archive ends with the history that was given up")
	folder := t.TempDir()
	better := startReplica(t, folder, historytest.NewScript(1, 1, 0, lastEpoch, 100), replicaOptions{})
	better.awaitCompacted(t)
	givenUp, err := better.Index.Summary(releasable - 1)
	noError(t, err)
	better.stop()

	first := startReplica(t, folder, forked(80, 90), replicaOptions{era: 1, keepLocal: time.Hour})
	historytest.Eventually(t, "the index", func() bool { return first.Index.Closed() == 3 })
	shared, err := first.Index.Summary(2)
	noError(t, err)
	wantLast(t, folder, nil, shared)
	first.stop()

	third := startReplica(t, folder, forked(80, lastEpoch), replicaOptions{era: 3})
	third.awaitCompacted(t)
	kept, err := third.Index.Summary(releasable - 1)
	noError(t, err)
	third.stop()
	wantLast(t, folder, nil, kept)

	// The second's node may be refused, or do nothing.
	t.Log("taking back:", better.restartedIn(t, 2).takeBack(t.Context()))
	last, err := reopened(t, folder).Last(t.Context(), 1)
	noError(t, err)
	if proto.Equal(last, givenUp) {
		t.Fatal("the archive ends with the history that was given up")
	}
	wantLast(t, folder, nil, kept)
}

// A restored cluster has forked, and was then recovered with no need to fork. Most of its segments are inherited.
func TestAMissingParentArchiveStopsNoArchivingAfterARecovery(t *testing.T) {
	parent, folder := filepath.Join(t.TempDir(), "unmounted-parent"), t.TempDir()
	script := historytest.NewScript(1, 1, 0, lastEpoch, 100)
	archivedOnly(t, parent, script).stop()
	const inherited = releasable - 2
	own := reopened(t, folder)
	noError(t, own.SetOrigin(t.Context(), &historypb.Origin{Archive: parent, Segments: []uint64{0, inherited}}))
	noError(t, own.createMessage(t.Context(), forkKey(1, 1), &historypb.Fork{Segments: inherited, Era: 1}, new(historypb.Fork)))
	r := startReplica(t, folder, script, replicaOptions{era: 1})
	r.awaitCompacted(t)
	r.stop()
	noError(t, r.restartedIn(t, 2).takeBack(t.Context()))

	noError(t, os.Rename(parent, parent+".away"))
	// In the fork's own era, nothing is looked for.
	noError(t, r.restartedIn(t, 1).takeBack(t.Context()))
	if err := r.restartedIn(t, 2).takeBack(t.Context()); err != nil {
		t.Fatalf("without the parent, archiving stops: %v", err)
	}
}

package archive

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/historytest"
)

// The first two releases left their archives unnamed, so a recovery that is also the upgrade gives one its own name.
func TestAnArchiveThatARecoveryNamedTellsTheRootThatItHasEnded(t *testing.T) {
	location, root, heir := t.TempDir(), new(owner), &owner{lineage: "0123456789abcdef"}
	a, err := Open(location)
	noError(t, err)
	defer a.Close()
	noError(t, a.Begin(t.Context(), root.Name(), &historypb.Origin{Founded: true}))
	noError(t, a.ensureMessage(t.Context(), prefixOf(heir.lineage)+originKey, &historypb.Origin{Lineage: Root, Ended: []string{Root}}, new(historypb.Origin)))
	noError(t, os.Remove(filepath.Join(location, ownerKey)))
	for _, state := range []string{"unnamed", "named"} {
		for _, asker := range []*owner{root, {id: "another"}} {
			if said := Testify(t.Context(), location, asker, 1); slices.Contains(said.Ended, Root) != (asker == root) {
				t.Errorf("%s, it tells the cluster %q that %v have ended", state, asker.id, said.Ended)
			}
		}
		_, err := a.name(t.Context(), heir.Name())
		noError(t, err)
	}
}

func TestAnArchiveTestifiesWithoutItsFirstSegments(t *testing.T) {
	location := t.TempDir()
	r := startReplica(t, location, historytest.NewScript(1, 1, 0, lastEpoch, 100), replicaOptions{})
	r.awaitCompacted(t)
	r.stop()
	noError(t, r.Archive.ProposeHorizon(t.Context(), &historypb.Horizon{Number: 1, Segments: []uint64{0, 1}}))
	for _, key := range []string{segmentID{1, 0}.stem() + receiptSuffix, endPrefix + "1"} {
		noError(t, os.Remove(filepath.Join(location, key)))
		r.Archive.receipts.Purge()
		if got := r.Archive.committed(t.Context(), 1); got != r.first()-1 {
			t.Errorf("without %s, it tells of entry %d, and not %d", key, got, r.first()-1)
		}
	}

	stopped := false
	heir, err := OpenLineage(location, "0123456789abcdef")
	noError(t, err)
	_, err = r.Archive.endingAt(t.Context(), 1, &historypb.Position{Index: 1})
	if (&Archiver{Archive: heir, Index: r.Index, OnOtherRun: func() { stopped = true }}).report(err); !stopped {
		t.Errorf("logs that begin among expired segments take inputs: %v", err)
	}
}

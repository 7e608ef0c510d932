package restore_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/node/local"
)

func TestAPartialRestoreOfAClusterThatHasArchivedNothingSinceItsOwn(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a cluster")
	}
	t.Parallel()
	shape := local.Shape{Archive: "archive", Lanes: 1, Workers: 2}
	old := newCluster(t, shape)
	old.Start(old.Nodes()...)
	old.Submit("def main(args):\n  while True: sleep(0.05)", nil)
	extent := func() []uint64 {
		kept, at, err := archive.OpenAt(t.Context(), old.ArchiveLocation(), nil)
		if err != nil {
			return []uint64{0}
		}
		defer kept.Close()
		return at.Extent
	}
	historytest.Eventually(t, "some segments", func() bool { return slices.Min(extent()) > 8 })
	old.Stop(old.Nodes()...)
	restoreOne := func(from string, partial bool) (location string, end restore.End) {
		c := newCluster(t, shape)
		id := nodesOf(c, model.Journal)[0]
		end, err := restore.Node(t.Context(), restore.Options{
			From: from, Archive: c.ArchiveLocation(), Setting: c.Archive, Topology: c.Topology(), Node: id, Dir: c.DataDir(id), Cluster: c.ID, Partial: partial,
		})
		if err != nil {
			t.Fatal(err)
		}
		return c.ArchiveLocation(), end
	}
	young, whole := restoreOne(old.ArchiveLocation(), false)
	if _, end := restoreOne(young, true); end.Hash != whole.Hash {
		t.Errorf("it ends at epoch %d, not %d", end.Epoch, whole.Epoch)
	}

	// The young lineage has not inherited its parent's last segment, but is read with it.
	last, _ := filepath.Glob(filepath.Join(old.ArchivePrefix(), fmt.Sprintf("lane-1/%012d.*", extent()[1]-1)))
	for _, name := range last {
		if err := os.Remove(name); err != nil {
			t.Fatal(err)
		}
	}
	_, want := restoreOne(old.ArchiveLocation(), true)
	if _, end := restoreOne(young, true); end.Hash != want.Hash {
		t.Errorf("after a loss it ends at epoch %d, and its parent at %d", end.Epoch, want.Epoch)
	}
}

package restore_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

func TestASecondRestoreIsNotHeldToTheFirst(t *testing.T) {
	t.Parallel()
	shape := local.Shape{Archive: "archive", Lanes: 1, Workers: 2}
	old := newCluster(t, shape)
	old.Start(old.Nodes()...)
	old.Submit(relay, relayOf(1<<30))
	into := func(c *nodetest.Cluster, number int) (restore.End, error) {
		return restore.Node(t.Context(), restore.Options{
			From: old.ArchiveLocation(), Archive: c.ArchiveLocation(), Topology: c.Topology(), Node: model.NodeOf(model.Journal, number), Dir: t.TempDir(), Cluster: c.ID,
		})
	}
	wantRefused := func(what string, c *nodetest.Cluster) {
		if end, err := into(c, 1); err == nil || !strings.Contains(err.Error(), "earlier restore") {
			t.Errorf("after a drill that %s: restored through %d, %v", what, end.Epoch, err)
		}
	}
	remove := func(c *nodetest.Cluster, pattern string) {
		names, _ := filepath.Glob(filepath.Join(c.ArchiveLocation(), pattern))
		for _, name := range names {
			if err := os.RemoveAll(name); err != nil {
				t.Fatal(err)
			}
		}
	}

	awaitArchived(t, old, 1)
	unstarted := newCluster(t, shape)
	first, err := into(unstarted, 1)
	if err != nil {
		t.Fatal(err)
	}
	awaitArchived(t, old, uint64(first.Epoch))
	old.Stop(old.Nodes()...)
	wantRefused("was never started", unstarted)
	if end, err := into(unstarted, 2); err != nil || end != first {
		t.Errorf("another node was restored through %v, and the first through %v: %v", end, first, err)
	}
	remove(unstarted, "restored-journal-2")
	if end, err := into(unstarted, 2); err != nil || end != first {
		t.Errorf("an interrupted node was restored through %v, and the first through %v: %v", end, first, err)
	}
	own, err := archive.Open(unstarted.ArchiveLocation())
	if err != nil {
		t.Fatal(err)
	}
	defer own.Close()
	if _, err := own.UnfinishedRestore(t.Context(), old.ArchiveLocation(), "", model.NodeOf(model.Journal, 3), time.Millisecond); !errors.Is(err, archive.ErrUsed) {
		t.Errorf("a node that comes too long after the first: %v", err)
	}

	// The old archive no longer grows, so a repeat is harmless until the new cluster runs.
	started := newCluster(t, shape)
	restoreAll(t, started, old.ArchiveLocation(), func() {})
	if _, err := into(started, 1); err != nil {
		t.Error(err)
	}
	started.Start(started.Nodes()...)
	historytest.Eventually(t, "a segment", func() bool {
		names, _ := filepath.Glob(filepath.Join(started.ArchiveLocation(), "lineage-*/lane-0/*.receipt"))
		return len(names) > 0
	})
	started.Stop(started.Nodes()...)
	wantRefused("has archived", started)
	remove(started, "lineage-*/lane-*")
	wantRefused("ran and archived nothing", started)
	remove(started, "restored-*")
	wantRefused("left no marks", started)
}

func TestARestoreSoonAfterAnInterruptedDrillHasAllTheHistory(t *testing.T) {
	t.Parallel()
	shape := local.Shape{Archive: "archive", Lanes: 1, Workers: 2}
	old, c := newCluster(t, shape), newCluster(t, shape)
	old.Start(old.Nodes()...)
	old.Submit(relay, relayOf(1<<30))
	awaitArchived(t, old, 1)
	o := restore.Options{From: old.ArchiveLocation(), Archive: c.ArchiveLocation(), Topology: c.Topology(), Node: c.Nodes()[0], Dir: t.TempDir(), Cluster: c.ID}
	drill, err := restore.Node(t.Context(), o)
	// An interrupted node leaves no mark.
	if err := errors.Join(err, os.Remove(filepath.Join(o.Archive, "restored-journal-1"))); err != nil {
		t.Fatal(err)
	}
	awaitArchived(t, old, uint64(drill.Epoch))
	old.Stop(old.Nodes()...)
	o.Dir = t.TempDir()
	if end, err := restore.Node(t.Context(), o); err == nil && end == drill {
		t.Errorf("the restore ends at epoch %d, where the drill would have", end.Epoch)
	}

	// Another machine may be quicker, and be done before the first is asked.
	other := o
	other.Node, other.Dir = c.Nodes()[1], t.TempDir()
	if _, err := restore.Node(t.Context(), other); err != nil {
		t.Fatal(err)
	}
	if _, err := restore.Node(t.Context(), o); !errors.Is(err, archive.ErrUsed) {
		t.Errorf("after another node is done: %v", err)
	}
	// An earlier release's drill leaves no plan.
	if err := os.Remove(filepath.Join(o.Archive, "restore-plan")); err != nil {
		t.Fatal(err)
	}
	other.Dir = t.TempDir()
	if _, err := restore.Node(t.Context(), other); err == nil || !strings.Contains(err.Error(), "is not empty") {
		t.Errorf("after an earlier release's drill: %v", err)
	}
}

func TestADrillThatWasInterruptedInItsCopyGoesOnBesideTheOldCluster(t *testing.T) {
	t.Parallel()
	shape := local.Shape{Archive: "archive", Lanes: 1, Workers: 2}
	old, c := newCluster(t, shape), newCluster(t, shape)
	old.Start(old.Nodes()...)
	old.Submit(relay, relayOf(1<<30))
	awaitArchived(t, old, 1)
	o := restore.Options{From: old.ArchiveLocation(), Archive: c.ArchiveLocation(), Topology: c.Topology(), Node: c.Nodes()[0], Dir: t.TempDir(), Cluster: c.ID, Copy: true}
	drill, err := restore.Node(t.Context(), o)
	marks, _ := filepath.Glob(filepath.Join(o.Archive, "*", "inherited-whole"))
	for _, mark := range append(marks, filepath.Join(o.Archive, "restored-journal-1")) {
		if err := errors.Join(err, os.Remove(mark)); err != nil {
			t.Fatal(err)
		}
	}
	awaitArchived(t, old, uint64(drill.Epoch))
	o.Dir = t.TempDir()
	if end, err := restore.Node(t.Context(), o); err != nil || end != drill {
		t.Errorf("the repeat ends at %v, and the drill at %v: %v", end, drill, err)
	}
}

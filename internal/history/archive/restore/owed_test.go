package restore_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

// restoredInDebt returns a cluster that has yet to start, and to copy the history in which a job has ended.
func restoredInDebt(t *testing.T) (old, c *nodetest.Cluster, job *reprisev1.Job, logs []*reprisev1.Block) {
	shape := local.Shape{Archive: "archive", Lanes: 1, Workers: 2}
	old, c = newCluster(t, shape), newCluster(t, shape)
	old.Start(old.Nodes()...)
	job = old.Wait(old.Submit(relay, relayOf(4)))
	logs = old.Logs(&reprisev1.LogsRequest{Job: job.Id, ThroughEpoch: job.EndEpoch})
	awaitArchived(t, old, job.EndEpoch+100)
	old.Stop(old.Nodes()...)
	for i, id := range nodesOf(c, model.Journal) {
		end, err := restore.Node(t.Context(), restore.Options{
			From: old.ArchiveLocation(), Archive: c.ArchiveLocation(), Setting: c.Archive, Topology: c.Topology(), Node: id, Dir: c.DataDir(id), Cluster: c.ID,
			CopyLater: i == 0, Copy: i > 0, CopyFor: time.Nanosecond,
		})
		if err != nil || !end.Copying {
			t.Fatalf("%s: %+v, %v", id, end, err)
		}
	}
	return old, c, job, logs
}

func saying(t *testing.T, c *nodetest.Cluster) func(part string) bool {
	return func(part string) bool {
		status, err := client.Call(t.Context(), c.Client, client.API.GetCluster, &reprisev1.GetClusterRequest{WithNodes: true})
		return err != nil || slices.ContainsFunc(slices.Concat(status.Problems, status.Warnings), func(text string) bool { return strings.Contains(text, part) })
	}
}

func TestARestoredClusterServesBeforeItHasCopiedItsHistory(t *testing.T) {
	t.Parallel()
	old, c, job, logs := restoredInDebt(t)
	// A file in the place of its folder keeps the copy from being made.
	lineages, _ := filepath.Glob(filepath.Join(c.ArchiveLocation(), "lineage-*"))
	obstacle := filepath.Join(lineages[0], "inherited")
	if err := errors.Join(os.RemoveAll(obstacle), os.WriteFile(obstacle, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	says := saying(t, c)
	c.Start(c.Nodes()...)
	c.Wait(c.Submit(relay, relayOf(4)))
	wantJob(t, c, job, logs)
	historytest.Eventually(t, "the copy to be named", func() bool { return says("still being copied") && says("cannot copy the history") })

	// Another node tries while the first is away. Its failure is no problem once it has stopped trying.
	first := nodesOf(c, model.Journal)[0]
	c.Stop(first)
	historytest.Eventually(t, "the next node to try", func() bool { return says("journal-2 cannot copy") && !says("journal-1 cannot copy") })
	c.Start(first)
	historytest.Eventually(t, "its failure to be forgotten", func() bool { return says("journal-1 cannot copy") && !says("journal-2 cannot copy") })

	// A second restore would give up all that the cluster has done since the first.
	segments, _ := filepath.Glob(filepath.Join(old.ArchiveLocation(), "lineage-*", "lane-1", "*.journal-*"))
	if err := errors.Join(os.Rename(segments[0], segments[0]+".away"), os.Remove(obstacle)); err != nil {
		t.Fatal(err)
	}
	historytest.Eventually(t, "the gap to be named", func() bool { return says("copied whole") })
	if says("repeat the restore") {
		t.Error("a cluster that serves is told to repeat its restore")
	}

	if err := os.Rename(segments[0]+".away", segments[0]); err != nil {
		t.Fatal(err)
	}
	historytest.Eventually(t, "the copy to be whole", func() bool { return !says("still being copied") && !says("cannot copy the history") })
	if err := os.RemoveAll(old.ArchiveLocation()); err != nil {
		t.Fatal(err)
	}
	wantJob(t, c, job, logs)
	wantReplay(t, c.History())
}

func TestACopyEndsWithoutWhatTheOldArchiveHasLost(t *testing.T) {
	t.Parallel()
	old, c, _, _ := restoredInDebt(t)
	own, _ := filepath.Glob(filepath.Join(c.ArchiveLocation(), "lineage-*"))
	segments, _ := filepath.Glob(filepath.Join(old.ArchiveLocation(), "lineage-*", "lane-1", "*.journal-*"))
	heir, err := archive.OpenLineage(c.ArchiveLocation(), strings.TrimPrefix(filepath.Base(own[0]), "lineage-"))
	if err = errors.Join(err, os.Remove(segments[0]), os.RemoveAll(filepath.Join(own[0], "inherited"))); err != nil {
		t.Fatal(err)
	}
	defer heir.Close()
	debt, err := heir.Debt(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	lacking, _ := errors.AsType[archive.Shortfall](debt.Pay(t.Context(), ""))
	if !strings.Contains(string(lacking), "1 of the segments of lane 1") {
		t.Fatalf("the copy lacks %q", lacking)
	}

	// An empty folder is what a mount leaves.
	at := old.ArchiveLocation()
	if err := errors.Join(os.Rename(at, at+".away"), os.Mkdir(at, 0o700)); err != nil {
		t.Fatal(err)
	} else if debt.Pay(t.Context(), lacking) == nil {
		t.Fatal("the copy has ended while the old archive was away")
	}
	if err := errors.Join(os.RemoveAll(at), os.Rename(at+".away", at), debt.Pay(t.Context(), lacking), os.RemoveAll(at)); err != nil {
		t.Fatal(err)
	}
	c.Start(c.Nodes()...)
	c.Wait(c.Submit(relay, relayOf(4)))
	says := saying(t, c)
	historytest.Eventually(t, "the loss to be named", func() bool { return says("1 of the segments of lane 1") && !says("still being copied") })
}

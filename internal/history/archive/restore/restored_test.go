package restore_test

import (
	"context"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/node"
	"github.com/reprise-grid/reprise/internal/node/local"
)

func copyFolder(t *testing.T, from, to string) {
	t.Helper()
	if err := os.CopyFS(to, os.DirFS(from)); err != nil {
		t.Fatal(err)
	}
}

func TestARestoredClusterRecoversWithoutItsArchive(t *testing.T) {
	t.Parallel()
	c := newCluster(t, local.Shape{Workers: 2, Archive: "archive"})
	c.KeepLocal.Duration = 0 // the default, so that the log keeps all since the restore
	journals, leftBehind := nodesOf(c, model.Journal), t.TempDir()
	c.Start(c.Nodes()...)
	awaitArchived(t, c, c.Wait(c.Submit(relay, relayOf(4))).EndEpoch)
	c.Stop(c.Nodes()...)
	copyFolder(t, c.DataDir(journals[0]), leftBehind)
	destroy(t, c, c.Nodes()...)
	from := c.ArchiveLocation()
	c.Archive = "second"
	restoreAll(t, c, from, func() {})
	c.Start(c.Nodes()...)
	kept := c.Wait(c.Submit(relay, relayOf(4)))
	awaitHashed(t, c, kept.EndEpoch+50)
	destroy(t, c, journals[0], journals[2])
	c.Archive = ""

	// A folder from before the restore may have the higher terms, and is no log of this cluster.
	copyFolder(t, leftBehind, c.DataDir(journals[0]))
	var nodes sync.WaitGroup
	for _, id := range journals {
		nodes.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			err := node.Run(ctx, node.Options{Cluster: c.Cluster, ID: id, AcceptLoss: true, Log: node.NewLog(t.Output(), id)})
			if err == nil || !strings.Contains(err.Error(), "No log has been changed") {
				t.Errorf("the error of %s: %v", id, err)
			}
		})
	}
	nodes.Wait()
	if err := os.RemoveAll(c.DataDir(journals[0])); err != nil {
		t.Fatal(err)
	}

	c.AcceptLoss = true
	c.Start(c.Nodes()...)
	if job := c.Wait(kept); job.EndEpoch != kept.EndEpoch {
		t.Fatalf("the job ended in epoch %d, and now in %d", kept.EndEpoch, job.EndEpoch)
	}
	// Without the archive there may be no history to ask for hashes.
	end := c.Wait(c.Submit(relay, relayOf(4))).EndEpoch
	historytest.Eventually(t, "every lane to go on", func() bool {
		status, err := client.Call(t.Context(), c.Client, client.API.GetCluster, &reprisev1.GetClusterRequest{})
		return err == nil && !slices.ContainsFunc(status.Lanes, func(lane *reprisev1.LaneStatus) bool { return lane.VerifiedEpoch < end })
	})
	c.Stop(c.Nodes()...)
	c.Archive, c.AcceptLoss = "second", false
	c.Start(c.Nodes()...)
	awaitArchived(t, c, c.Wait(c.Submit(relay, relayOf(4))).EndEpoch)
}

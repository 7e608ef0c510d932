package restore_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

func noError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func runAs(t *testing.T, c *nodetest.Cluster, requestID string) *reprisev1.Job {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	job, err := c.Client.Submit(ctx, &reprisev1.SubmitRequest{Filename: "job.star", Source: nodetest.Relay, Spec: ring("3"), RequestId: requestID})
	noError(t, err)
	return c.Wait(job)
}

// restoredFromArchive returns a cluster that has yet to start, the old one's archive, and a job that lies only there.
func restoredFromArchive(t *testing.T) (c *nodetest.Cluster, from string, job *reprisev1.Job) {
	old := newCluster(t, local.Shape{Archive: "archive"})
	old.Start(old.Nodes()...)
	job = runAs(t, old, "old")
	awaitReleased(t, old, job.EndEpoch)
	awaitReleased(t, old, runAs(t, old, "later").EndEpoch)
	old.Stop(old.Nodes()...)
	c = newCluster(t, local.Shape{Archive: "archive"})
	restoreAll(t, c, old.ArchiveLocation(), func() {})
	return c, old.ArchiveLocation(), job
}

func awaitProblem(t *testing.T, c *nodetest.Cluster, text string) {
	t.Helper()
	historytest.Eventually(t, "a problem that says "+text, func() bool {
		status, err := client.Call(t.Context(), c.Client, client.API.GetCluster, &reprisev1.GetClusterRequest{})
		return err == nil && strings.Contains(strings.Join(status.Problems, "\n"), text)
	})
}

func TestARestoredClusterTakesNewWorkWithoutTheOldArchive(t *testing.T) {
	c, from, old := restoredFromArchive(t)
	noError(t, os.RemoveAll(from))
	for start := range 2 {
		c.Start(c.Nodes()...)
		job := runAs(t, c, fmt.Sprint("new", start))
		wantJob(t, c, job, c.Logs(&reprisev1.LogsRequest{Job: job.Id, ThroughEpoch: job.EndEpoch}))
		if again := runAs(t, c, "old"); again.Id != old.Id {
			t.Fatalf("the request id of job %d has begun job %d", old.Id, again.Id)
		}
		c.Stop(c.Nodes()...)
	}
}

func TestARestoredClusterTakesANewArchiveWhileItsLogsHaveAll(t *testing.T) {
	c, from, old := restoredFromArchive(t)
	onJournals := func(name string) {
		for _, id := range nodesOf(c, model.Journal) {
			noError(t, os.RemoveAll(filepath.Join(c.DataDir(id), name)))
		}
	}
	wantRefusal := func(why string) {
		t.Helper()
		c.Start(c.Nodes()...)
		awaitProblem(t, c, why)
		c.Stop(c.Nodes()...)
		if _, err := os.Stat(c.ArchiveLocation()); err == nil {
			t.Fatalf("%s was begun", c.Archive)
		}
	}
	keepNothing := c.KeepLocal
	c.KeepLocal = config.Duration{Duration: time.Hour}
	noError(t, os.Rename(c.ArchiveLocation(), c.Resolve("unmounted")))
	wantRefusal("It is not new")
	noError(t, os.Rename(c.Resolve("unmounted"), c.ArchiveLocation()))

	// Without their origin, the nodes cannot say where the earlier segments are.
	onJournals("origin")
	c.Archive = "second"
	wantRefusal("It cannot be a new one")
	c.Archive = "archive"
	c.Start(c.Nodes()...)
	between := runAs(t, c, "between")
	historytest.Eventually(t, "the nodes to keep the origin", func() bool {
		kept, _ := filepath.Glob(filepath.Join(c.Resolve(c.Data), "journal-*", "origin"))
		return len(kept) == len(c.Journals) && !slices.ContainsFunc(kept, func(name string) bool {
			origin, _ := os.ReadFile(name)
			return !strings.Contains(string(origin), from)
		})
	})
	c.Stop(c.Nodes()...)

	noError(t, os.RemoveAll(c.ArchiveLocation()))
	onJournals(keeper.Folder)
	c.Archive, c.KeepLocal = "second", keepNothing
	c.Start(c.Nodes()...)
	awaitReleased(t, c, runAs(t, c, "after").EndEpoch)
	c.Stop(c.Nodes()...)
	second := c.ArchiveLocation()
	c.Archive = "third"
	wantRefusal("It cannot be a new one")

	next := newCluster(t, local.Shape{Archive: "archive"})
	restoreAll(t, next, second, func() {})
	next.Start(next.Nodes()...)
	for _, job := range []*reprisev1.Job{old, between} {
		if again := runAs(t, next, job.RequestId); again.Id != job.Id {
			t.Fatalf("the request id of job %d has begun job %d", job.Id, again.Id)
		}
	}
	wantReplay(t, next.History())
}

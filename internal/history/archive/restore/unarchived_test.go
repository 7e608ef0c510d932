package restore_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/cli/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/replay"
)

func TestNewJobsHaveAHistoryAfterARecoveryThatLeftNoIndexAndNoArchive(t *testing.T) {
	t.Parallel()
	c := newCluster(t, local.Shape{Workers: 2, Archive: "archive"})
	journals := nodesOf(c, model.Journal)
	c.Start(c.Nodes()...)
	awaitReleased(t, c, c.Wait(c.Submit(relay, relayOf(4))).EndEpoch)
	destroy(t, c, journals[0], journals[2])
	if err := os.RemoveAll(filepath.Join(c.DataDir(journals[1]), keeper.Folder)); err != nil { // as if it had given up entries
		t.Fatal(err)
	}

	c.Archive, c.AcceptLoss = "", true
	c.Start(c.Nodes()...)
	job := c.Wait(c.Submit(relay, relayOf(4)))
	if len(c.Logs(&reprisev1.LogsRequest{Job: job.Id})) == 0 {
		t.Error("the job has no log")
	}
	if report, err := replay.Job(t.Context(), c.History(), job, replay.JobOptions{}); err != nil || report.Divergence != nil {
		t.Fatalf("got %+v, %v", report, err)
	}

	// The segments that were made meanwhile are not the archive's.
	c.Stop(c.Nodes()...)
	c.Archive, c.AcceptLoss = "archive", false
	c.Start(c.Nodes()...)
	awaitReleased(t, c, c.Wait(c.Submit(relay, relayOf(4))).EndEpoch)
	if err := (operator.Cluster{API: c.Client}).AwaitHealthy(t.Context()); err != nil {
		t.Fatal(err)
	}
	wantReplay(t, c.History())
}

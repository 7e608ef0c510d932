package restore_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/replay"
)

func TestNewJobsHaveAHistoryAfterARecoveryThatLeftNoIndexAndNoArchive(t *testing.T) {
	t.Parallel()
	c := newCluster(t, local.Shape{Workers: 2, Archive: "archive"})
	journals := nodesOf(c, model.Journal)
	c.Start(c.Nodes()...)
	old := c.Wait(c.Submit(relay, relayOf(4)))
	awaitReleased(t, c, old.EndEpoch)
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
	// The catalog must know it once the grid has forgotten it, also after a restart, and must give no short list.
	all := &journalpb.Query{Kind: &journalpb.Query_Jobs{Jobs: new(reprisev1.ListJobsRequest)}}
	for range 2 {
		past, err := c.History().Catalog(t.Context(), &journalpb.Query{Kind: &journalpb.Query_Job{Job: job.Id}}, model.Epoch(job.EndEpoch))
		if err != nil || len(past.Jobs) != 1 || past.Jobs[0].EndEpoch != job.EndEpoch {
			t.Fatalf("the catalog gives %v, %v", past, err)
		}
		c.Stop(journals...)
		c.AcceptLoss = false
		c.Start(journals...)
	}
	if list, err := c.History().Catalog(t.Context(), all, 0); !errors.Is(err, history.ErrArchiveDown) {
		t.Errorf("the catalog lists %v, %v", list, err)
	}

	// The segments and catalogs that were made meanwhile must not stay.
	c.Stop(c.Nodes()...)
	c.Archive = "archive"
	c.Start(c.Nodes()...)
	awaitReleased(t, c, c.Wait(c.Submit(relay, relayOf(4))).EndEpoch)
	if err := (operator.Cluster{API: c.Client}).AwaitHealthy(t.Context()); err != nil {
		t.Fatal(err)
	}
	wantReplay(t, c.History())
	if list, err := c.History().Catalog(t.Context(), all, 0); err != nil || len(list.Jobs) != 3 || list.Jobs[2].Id != old.Id {
		t.Errorf("with the archive, the catalog lists %v, %v", list, err)
	}
}

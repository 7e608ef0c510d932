package node_test

import (
	"context"
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/journal/packs"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

// The archive and the logs together still have the whole journal.
func TestAClusterOutlivesEveryCopyOfACheckpointThatIsNotArchived(t *testing.T) {
	c := nodetest.New(t, local.Shape{Lanes: 1, Workers: 2, Archive: "archive", CheckpointEvery: time.Hour})
	c.KeepLocal = config.Duration{Duration: time.Millisecond}
	c.Start(c.Nodes()...)
	for range 60 { // A small checkpoint would lie in the log itself.
		c.Submit("def main(args):\n    while True:\n        sleep(0.1)\n", &reprisev1.JobSpec{Name: rand.Text()})
	}
	// Nothing tells when every log has been cut, so each round leaves more time for it.
	for pause := time.Second; pause <= 16*time.Second; pause *= 4 {
		epoch, err := operator.Checkpoint(t.Context(), c.Client)
		must(t, err)
		historytest.Eventually(t, "all before the checkpoint to be archived", func() bool {
			status, err := operator.Cluster{API: c.Client}.Status(t.Context())
			return err == nil && status.Lanes[0].ArchivedEpoch >= uint64(epoch)-1
		})
		time.Sleep(pause)
		c.Stop(c.Nodes()...)
		for _, node := range c.Nodes() {
			must(t, os.RemoveAll(filepath.Join(c.DataDir(node), packs.Folder)))
		}
		c.Start(c.Nodes()...)
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		job, err := c.Client.Submit(ctx, &reprisev1.SubmitRequest{Filename: "job.star", Source: "def main(args): return 1"})
		if err == nil {
			_, err = c.Client.Wait(ctx, job.Id)
		}
		if cancel(); err != nil {
			t.Fatalf("no job runs after the loss: %v", err)
		}
	}
}

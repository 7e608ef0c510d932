package keeper_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/packs"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
	"github.com/reprise-grid/reprise/internal/replay"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func packFiles(t *testing.T, c *nodetest.Cluster, node model.NodeID, epoch model.Epoch) map[string]string {
	names, err := filepath.Glob(filepath.Join(c.DataDir(node), packs.Folder, "*", fmt.Sprintf("*-%d-*[^p]", epoch)))
	must(t, err)
	files := map[string]string{}
	for _, name := range names {
		content, err := os.ReadFile(name)
		must(t, err)
		files[name] = string(content)
	}
	return files
}

func TestOldPacksAreMendedAtAStartOrDoneWithout(t *testing.T) {
	c := nodetest.New(t, local.Shape{Lanes: 1})
	c.Start(c.Nodes()...)
	journals := []model.NodeID{config.ID("journal-1"), config.ID("journal-2"), config.ID("journal-3")}
	checkpoint := func() model.Epoch {
		epoch, err := operator.Checkpoint(t.Context(), c.Client)
		must(t, err)
		return epoch
	}
	job := c.Submit("def main(args):\n    held = [str(i * i) for i in range(2000)]\n    for _ in range(100000):\n        emit(\"n\", len(held))\n        sleep(0.01)\n", nil)
	must(t, operator.Cluster{API: c.Client}.AwaitHealthy(t.Context()))
	first, second, last := checkpoint(), checkpoint(), checkpoint()
	old := packFiles(t, c, journals[2], first)
	if len(old) == 0 {
		t.Fatal("the checkpoint has no packs")
	}

	c.Stop(journals[2])
	for name, content := range old {
		must(t, os.WriteFile(name, []byte("?"+content[1:]), 0o600))
	}
	c.Start(journals[2])
	for name, content := range old {
		for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
			if now, _ := os.ReadFile(name); string(now) == content {
				break
			} else if time.Since(began) > time.Minute {
				t.Fatalf("%s was not mended", name)
			}
		}
	}

	// Two replicas lose every pack. The third is down, and so are the workers with their caches.
	must(t, operator.Cluster{API: c.Client}.AwaitHealthy(t.Context()))
	c.Stop(slices.DeleteFunc(c.Nodes(), func(node model.NodeID) bool { return slices.Contains(journals[:2], node) })...)
	for _, node := range journals[:2] {
		must(t, os.RemoveAll(filepath.Join(c.DataDir(node), packs.Folder)))
	}
	src := c.History()
	report, err := replay.Grid(t.Context(), src, replay.Options{From: second, Through: last, Workers: 2})
	if err != nil || report.From != 0 || report.Divergence != nil {
		t.Fatalf("got %+v, %v", report, err)
	}
	if blocks := c.Logs(&reprisev1.LogsRequest{Job: job.Id, FromEpoch: uint64(second) + 1, ThroughEpoch: uint64(last)}); len(blocks) == 0 {
		t.Error("the job has no log after the lost checkpoint")
	}
}

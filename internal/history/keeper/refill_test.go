package keeper_test

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/journal/packs"
	"github.com/reprise-grid/reprise/internal/journal/reshape"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

// checkpointed starts a cluster with a job whose state lies in the packs of the epoch that it returns.
func checkpointed(ctx context.Context, t *testing.T, c *nodetest.Cluster) model.Epoch {
	c.CheckpointEvery = config.Duration{Duration: time.Hour}
	c.Start(c.Nodes()...)
	c.Submit("def main(args):\n    held = [str(i * i) for i in range(2000)]\n    recv()\n    return len(held)\n", nil)
	must(t, operator.Cluster{API: c.Client}.AwaitHealthy(ctx))
	epoch, err := operator.Checkpoint(ctx, c.Client)
	must(t, err)
	must(t, operator.Cluster{API: c.Client}.AwaitHealthy(ctx))
	return epoch
}

func mentions(lines []string, parts ...string) bool {
	return slices.ContainsFunc(lines, func(line string) bool {
		return !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(line, part) })
	})
}

func TestAReplacedDiskIsNotWellUntilItHasItsPacksAndItsCatalog(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	c := nodetest.New(t, local.Shape{Lanes: 1})
	epoch, replaced, cluster := checkpointed(ctx, t, c), config.ID("journal-3"), operator.Cluster{API: c.Client}
	c.Stop(replaced)
	must(t, os.RemoveAll(c.DataDir(replaced)))
	// Files in place of their folders keep both from filling, while the log does.
	blocks := []string{filepath.Join(c.DataDir(replaced), packs.Folder), filepath.Join(c.DataDir(replaced), "history", "catalog")}
	for _, name := range blocks {
		must(t, os.MkdirAll(filepath.Dir(name), 0o700))
		must(t, os.WriteFile(name, nil, 0o600))
	}
	c.Start(replaced)
	must(t, cluster.AwaitReady(ctx, replaced, time.Time{}))
	historytest.Eventually(t, "the packs and the catalog to be named", func() bool {
		status, err := cluster.Status(ctx)
		must(t, err)
		if len(reshape.MayStop(status, config.ID("journal-2"))) == 0 {
			t.Fatal("another node may be stopped")
		}
		return mentions(status.Problems, "journal-3 has yet to fetch", "lane 1") && mentions(status.Problems, "journal-3: its catalog", "not a directory")
	})

	c.Stop(replaced)
	for _, name := range blocks {
		must(t, os.Remove(name))
	}
	c.Start(replaced)
	must(t, cluster.AwaitMayStop(ctx, config.ID("journal-2"), false))
	if got, want := len(packFiles(t, c, replaced, epoch)), len(packFiles(t, c, config.ID("journal-1"), epoch)); got != want || want == 0 {
		t.Errorf("it has %d of %d packs", got, want)
	}
	must(t, cluster.AwaitHealthy(ctx))
}

func TestPacksThatNoPeerHasComeFromTheArchive(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	c := nodetest.New(t, local.Shape{Lanes: 1})
	c.Archive = filepath.Join(t.TempDir(), "archive")
	epoch, cluster := checkpointed(ctx, t, c), operator.Cluster{API: c.Client}
	_, err := operator.Checkpoint(ctx, c.Client)
	must(t, err)
	historytest.Eventually(t, "the checkpoint to be archived", func() bool {
		status, err := cluster.Status(ctx)
		return err == nil && min(status.Lanes[0].ArchivedEpoch, status.Lanes[1].ArchivedEpoch) > uint64(epoch)
	})
	had := packFiles(t, c, config.ID("journal-1"), epoch)
	c.Stop(c.Nodes()...)
	for _, node := range c.Nodes() {
		must(t, os.RemoveAll(filepath.Join(c.DataDir(node), packs.Folder)))
	}
	c.Start(c.Nodes()...)
	historytest.Eventually(t, "the packs to come back", func() bool { return len(had) > 0 && maps.Equal(packFiles(t, c, config.ID("journal-1"), epoch), had) })
	must(t, cluster.AwaitHealthy(ctx))
}

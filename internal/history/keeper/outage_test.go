package keeper_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

func TestWithoutItsArchiveAClusterServesNewJobsAndRefusesOldOnes(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, local.Shape{Lanes: 1})
	c.Archive, c.KeepLocal = filepath.Join(t.TempDir(), "archive"), config.Duration{Duration: time.Millisecond}
	c.Start(c.Nodes()...)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	run := func() *reprisev1.Job { return c.Wait(c.Submit("def main(args): return 1", nil)) }
	indexFiles := func() []string {
		names, _ := filepath.Glob(filepath.Join(filepath.Dir(c.DataDir(c.Nodes()[0])), "*", "history", "lane-1", "*.index"))
		return names
	}
	old := run()
	for range 2 {
		_, err := operator.Checkpoint(ctx, c.Client)
		must(t, err)
	}
	historytest.Eventually(t, "the nodes to let go", func() bool {
		names := indexFiles()
		return len(names) == len(c.Journals) && !slices.ContainsFunc(names, func(name string) bool { return filepath.Base(name) == "000000000000.index" })
	})
	restart := func() {
		c.Stop(c.Nodes()...)
		c.Start(c.Nodes()...)
	}
	wantRefusal := func(job *reprisev1.Job) {
		t.Helper()
		if _, err := c.Client.ReplayJob(ctx, job.Id, nil); err == nil || !strings.Contains(err.Error(), "the archive cannot be read") {
			t.Errorf("job %d: got %v", job.Id, err)
		}
	}

	c.Stop(c.Nodes()...)
	must(t, os.RemoveAll(c.Archive))
	must(t, os.WriteFile(c.Archive, nil, 0o600))
	restart()
	recent := run()
	if verdict, err := c.Client.ReplayJob(ctx, recent.Id, nil); err != nil || len(verdict.Divergences) > 0 {
		t.Errorf("got %v, %v", verdict, err)
	}
	wantRefusal(old)

	// No replica can index the lane at all.
	for _, name := range indexFiles() {
		must(t, os.Remove(name))
	}
	restart()
	wantRefusal(recent)
}

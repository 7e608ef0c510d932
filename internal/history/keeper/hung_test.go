package keeper_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/node/founding"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

// hang puts a FIFO in the place of a file, so that opening it blocks until it is mended.
func hang(t *testing.T, name string) (mend func()) {
	aside := t.TempDir()
	sound, fifo, link := filepath.Join(aside, "sound"), filepath.Join(aside, "fifo"), filepath.Join(aside, "link")
	must(t, errors.Join(os.Link(name, sound), syscall.Mkfifo(fifo, 0o600), os.Link(fifo, link), os.Rename(link, name)))
	mend = func() {
		if os.Rename(sound, name) == nil {
			writer, err := os.OpenFile(fifo, os.O_RDWR, 0)
			must(t, err)
			time.Sleep(time.Second) // An open that had just found the FIFO needs the writer too.
			must(t, writer.Close())
		}
	}
	t.Cleanup(mend)
	return mend
}

func TestAnArchiveThatHangsIsReportedAndHoldsUpNoNode(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, local.Shape{Lanes: 1})
	c.Archive = filepath.Join(t.TempDir(), "archive")
	c.Start(c.Nodes()...)
	name := filepath.Join(c.Archive, "cluster")
	historytest.Eventually(t, "the archive's name", func() bool {
		_, err := os.Stat(name)
		return err == nil
	})
	reported := func() (hung, known bool) {
		status, err := client.Call(t.Context(), c.Client, client.API.GetCluster, &reprisev1.GetClusterRequest{})
		return slices.ContainsFunc(status.GetProblems(), func(p string) bool { return strings.Contains(p, "the folder does not answer") }), err == nil
	}
	mend := hang(t, name)
	for range 2 {
		_, err := operator.Checkpoint(t.Context(), c.Client)
		must(t, err)
	}
	historytest.Eventually(t, "the problem", func() bool {
		hung, _ := reported()
		return hung
	})

	last := c.Nodes()[len(c.Journals)-1]
	c.Stop(last)
	must(t, os.RemoveAll(c.DataDir(last)))
	c.Start(last)
	c.Wait(c.Submit("def main(args): return 1", nil))
	// This time it stops before it has found the folder to be silent.
	c.Stop(last)
	c.Start(last)

	mend()
	historytest.Eventually(t, "the problem to end", func() bool {
		hung, known := reported()
		return known && !hung
	})
}

func TestAnEmptyNodeFoundsNoClusterBesideAnArchiveThatHangs(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, local.Shape{Journals: 1, Lanes: 1})
	c.Archive = t.TempDir()
	name := filepath.Join(c.Archive, "cluster")
	must(t, os.WriteFile(name, nil, 0o600))
	hang(t, name)
	c.Unfounded = true
	c.Start(c.Nodes()...)
	if pending, err := founding.Step(t.Context(), c.Client, c.ClientPath()); !strings.Contains(pending, c.Archive) {
		t.Fatalf("the founding waits for %q; error %v", pending, err)
	}
	historytest.Eventually(t, "the problem", func() bool {
		status, _ := client.Call(t.Context(), c.Client, client.API.GetCluster, &reprisev1.GetClusterRequest{})
		if status.GetEpoch() > 0 {
			t.Fatal("a cluster was founded")
		}
		return slices.ContainsFunc(status.GetProblems(), func(p string) bool { return strings.Contains(p, "its data folder is empty") })
	})
}

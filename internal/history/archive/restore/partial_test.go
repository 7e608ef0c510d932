package restore_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/journal/packs"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

// large has a state that its checkpoints keep in packs.
const large = `
def main(args):
    held = [str(i * i) for i in range(3000)]
    while True:
        sleep(0.02)
        held.append("")
`

// copyWithout copies an archive, less the objects whose keys sort from first on and match a pattern.
func copyWithout(t *testing.T, from, pattern, first string) string {
	t.Helper()
	to := t.TempDir()
	err := os.CopyFS(to, os.DirFS(from))
	names, _ := filepath.Glob(filepath.Join(to, "lineage-*", pattern))
	for _, name := range names {
		if name >= filepath.Join(name, "../..", first) {
			err = errors.Join(err, os.Remove(name))
		}
	}
	if err != nil || len(names) == 0 {
		t.Fatalf("%d objects match %s: %v", len(names), pattern, err)
	}
	return to
}

func check(t *testing.T, location string) error {
	t.Helper()
	kept, at, err := archive.OpenAt(t.Context(), location, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer kept.Close()
	return kept.Check(t.Context(), at.Extent)
}

func TestAnArchiveThatLacksAnEndOrAPackIsNotWhole(t *testing.T) {
	t.Parallel()
	old := newCluster(t, local.Shape{Archive: "archive", Lanes: 1, Workers: 2})
	old.Start(old.Nodes()...)
	old.Submit(large, nil)
	from := old.ArchiveLocation()
	count := func(pattern string) int {
		names, _ := filepath.Glob(filepath.Join(old.ArchivePrefix(), pattern))
		return len(names)
	}
	historytest.Eventually(t, "a pack", func() bool { return count("packs-1/*") > 0 })
	// A pack is written before the segment that names it.
	enough := max(count("lane-1/*.receipt")+2, 8)
	historytest.Eventually(t, "more segments", func() bool { return min(count("lane-0/*.receipt"), count("lane-1/*.receipt")) >= enough })
	old.Stop(old.Nodes()...)
	if err := check(t, from); err != nil {
		t.Fatal(err)
	}
	if err := check(t, copyWithout(t, from, "packs-1/*", "")); !errors.Is(err, packs.ErrLost) {
		t.Errorf("without its packs: %v", err)
	}

	for _, lane := range []string{"lane-0", "lane-1"} {
		short, c := copyWithout(t, from, lane+"/*", lane+"/000000000005"), newCluster(t, local.Shape{Archive: "archive", Workers: 2})
		if err := check(t, short); !errors.Is(err, archive.ErrPartial) || !strings.Contains(err.Error(), lane+"/") {
			t.Errorf("without the end of %s: %v", lane, err)
		}
		for _, id := range nodesOf(c, model.Journal) {
			o := restore.Options{From: short, Archive: c.ArchiveLocation(), Topology: c.Topology(), Node: id, Dir: c.DataDir(id), Cluster: c.ID}
			if _, err := restore.Node(t.Context(), o); err == nil || !strings.Contains(err.Error(), "--partial") {
				t.Fatalf("a restore without the end of %s: %v", lane, err)
			}
			o.Partial = true
			if _, err := restore.Node(t.Context(), o); err != nil {
				t.Fatal(err)
			}
		}
		c.Start(c.Nodes()...)
		awaitHashed(t, c, c.Wait(c.Submit(nodetest.Relay, ring("5"))).EndEpoch)
		wantReplay(t, c.History())
		c.Stop(c.Nodes()...)
	}
}

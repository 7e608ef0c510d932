package horizon_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
)

// restoreInHaste restores one node, and leaves the copy to the cluster if it may. It returns two handles on the new lineage.
func (c cluster) restoreInHaste(from string) (end restore.End, heirs [2]*archive.Archive) {
	c.Helper()
	id := c.nodes(model.Journal)[0]
	end, err := restore.Node(c.Context(), restore.Options{
		From: from, Archive: c.ArchiveLocation(), Setting: c.Archive, Topology: c.Topology(), Node: id, Dir: c.DataDir(id), Cluster: c.ID, Copy: true, CopyFor: time.Nanosecond,
	})
	c.must(err)
	return end, [2]*archive.Archive{c.OpenArchive(), c.OpenArchive()}
}

func TestACopyThatIsLeftToTheClusterEndsEveryNeedOfTheOldArchive(t *testing.T) {
	t.Parallel()
	old, c := newCluster(t), newCluster(t)
	old.Start(old.Nodes()...)
	old.script("data")
	old.Submit("def main(args):\n    ballast = [str(random.word()) for _ in range(20000)]\n    while ballast:\n        sleep(0.1)\n", nil)
	old.archived()
	old.move(false)
	old.Stop(old.Nodes()...)
	claims, _ := filepath.Glob(filepath.Join(old.ArchivePrefix(), "files", "job-*", "*"))
	claims = slices.DeleteFunc(claims, func(name string) bool { return filepath.Ext(name) != "" })
	claim := strings.TrimPrefix(claims[0], filepath.Join(old.ArchivePrefix(), "files")+"/")
	_, heirs := c.restoreInHaste(old.ArchiveLocation())
	_, err := heirs[1].FindClaim(t.Context(), claim)
	c.must(err)

	_, grandchildren := newCluster(t).restoreInHaste(c.ArchiveLocation())
	if debt, err := grandchildren[0].Debt(t.Context()); err != nil || debt.From != c.ArchiveLocation()+" and "+old.ArchiveLocation() {
		t.Errorf("a second restore owes %+v: %v", debt, err)
	}

	debt, err := heirs[0].Debt(t.Context())
	c.must(errors.Join(err, os.RemoveAll(filepath.Join(c.ArchivePrefix(), "inherited"))))
	packs, _ := filepath.Glob(filepath.Join(old.ArchivePrefix(), "packs-*"))
	for _, folder := range packs {
		c.must(os.Rename(folder, folder+".away"))
	}
	if _, short := errors.AsType[archive.Shortfall](debt.Pay(t.Context(), "")); !short {
		t.Fatal("the copy has ended without the horizon's checkpoint")
	}
	for _, folder := range packs {
		c.must(os.Rename(folder+".away", folder))
	}
	c.must(debt.Pay(t.Context(), ""))

	c.must(os.RemoveAll(old.ArchiveLocation()))
	if _, err := heirs[1].FindClaim(t.Context(), claim); err != nil {
		t.Errorf("a handle from before the copy gets %v", err)
	}
}

func TestARestoreUnderTheLastReleasesRulesWaitsForItsCopy(t *testing.T) {
	t.Parallel()
	old, c := newCluster(t), newCluster(t)
	old.Semantics, c.Semantics = rules.Previous().Version(), rules.Previous().Version()
	old.Start(old.Nodes()...)
	old.archived()
	old.Stop(old.Nodes()...)
	if end, _ := c.restoreInHaste(old.ArchiveLocation()); end.Copying {
		t.Error("the copy is left to a cluster that may go back to a release which does not make it")
	}
}

package restore

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/journal/identity"
	"github.com/reprise-grid/reprise/internal/journal/server"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// partyOn opens a folder as a node of three does that accepts a loss.
func partyOn(t *testing.T, number int, files disk.FS) *Recovery {
	t.Helper()
	topology, _ := topologyOf(shapes[0])
	r := &Recovery{Node: model.NodeOf(model.Journal, number), FS: files, Rand: rand.Reader, Log: slog.New(slog.DiscardHandler)}
	var err error
	r.Cluster, err = identity.Open(identity.Config{Self: r.Node, Disk: files, Founding: topology, Log: r.Log})
	check(t, err)
	check(t, Finish(files, r.Cluster))
	saved, err := server.LoadTopology(files)
	r.Topology = later(topology, saved)
	check(t, errors.Join(err, r.Open()))
	return r
}

// folderOf has two entries in each of those lanes.
func folderOf(t *testing.T, seed uint64, lineage string, lanes ...model.LaneID) *disk.Mem {
	files := disk.NewMem(seed)
	r := partyOn(t, 1, files)
	check(t, r.Cluster.Found(lineage))
	for _, lane := range lanes {
		check(t, r.still.Seed(&wal.Write{Lane: lane, Entries: []wal.Entry{{Index: 1, Term: 1}, {Index: 2, Term: 1}}, State: &wal.State{Term: 1, Commit: 2}}))
	}
	check(t, r.still.Close())
	return files
}

// fuse fails a disk after so many operations.
type fuse struct {
	files *disk.Mem
	left  int
}

func (*fuse) Now() time.Duration { return 0 }

func (f *fuse) Spend(time.Duration) time.Duration {
	if f.left--; f.left == 0 {
		f.files.SetFailure(errors.New("the power is cut"))
	}
	return 0
}

func TestACrashLeavesAFolderWhollyInOneLineage(t *testing.T) {
	topology, _ := topologyOf(shapes[0])
	plan := &historypb.RecoveryPlan{
		Term: 2, Topology: topology, Lineage: "new", Parent: "old", Lanes: []*historypb.LanePlan{{}, {Kept: &historypb.EntryId{Term: 1, Index: 1}}},
	}
	for seed := range uint64(8) {
		for operations, done := 1, false; !done; operations++ {
			files := folderOf(t, seed<<16|uint64(operations), "old", 1, 2)
			r, cut := partyOn(t, 1, files), &fuse{files, operations}
			files.SetClock(cut)
			done = r.carryOut(t.Context(), plan) == nil && Finish(files, r.Cluster) == nil
			cut.left = 0
			files.SetFailure(nil)
			files.Crash()

			r = partyOn(t, 1, files)
			term, _ := r.still.Term(1, 2)
			// The plan lacks lane 2.
			isOld := r.Cluster.Lineage() == "old" && term == 1 && r.still.Last(2) == 2
			isNew := r.Cluster.Lineage() == "new" && term == 2 && r.still.Last(2) == 0 &&
				slices.ContainsFunc(files.Names(), func(name string) bool { return strings.HasPrefix(name, "wal-before-recovery-new/") })
			if !isNew && (done || !isOld) {
				t.Fatalf("seed %d, after %d operations: lineage %q, term %d, files %q", seed, operations, r.Cluster.Lineage(), term, files.Names())
			}
		}
	}
}

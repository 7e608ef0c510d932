package archive

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

func TestAnotherClustersHistoryIsNeverTakenFromTheArchive(t *testing.T) {
	for name, named := range map[string]bool{"it has a name": true, "it has none": false} {
		t.Run(name, func(t *testing.T) {
			ours, theirs, mountPoint := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "mount")
			var us, them Cluster
			if named {
				us, them = &owner{id: "ours"}, &owner{id: "theirs"}
			}
			script := historytest.NewScript(1, model.ControlLane, 0, lastEpoch, 100)
			old := startReplica(t, ours, script, replicaOptions{cluster: us})
			other := startReplica(t, theirs, historytest.NewScript(2, model.ControlLane, 0, lastEpoch, 100), replicaOptions{cluster: them})
			for _, r := range []*replica{old, other} {
				r.awaitCompacted(t)
				r.stop()
			}
			mount := func(folder string) {
				_ = os.Remove(mountPoint) // At first there is none.
				noError(t, os.Symlink(folder, mountPoint))
			}
			follow := func(files disk.FS) (*index.Lane, func()) {
				kept, err := Open(mountPoint)
				noError(t, err)
				kept.ReadFor(us)
				lane := index.New(index.Config{Journal: old.journal, Snapshot: old.journal.Snapshot, FS: files, Log: slog.New(slog.DiscardHandler), Archive: kept})
				ctx, cancel := context.WithCancel(t.Context())
				var running sync.WaitGroup
				running.Go(func() { lane.Run(ctx) })
				stop := sync.OnceFunc(func() {
					cancel()
					running.Wait()
					kept.Close()
				})
				t.Cleanup(stop)
				return lane, stop
			}
			read := func(lane *index.Lane) error {
				request := &historypb.ReadRequest{Topic: historypb.Topic_TOPIC_LANE, FromEpoch: 1, ThroughEpoch: 20}
				return lane.Stream(t.Context(), request, func([]byte, model.Epoch) error { return nil })
			}
			wantOurs := func(lane *index.Lane) {
				t.Helper()
				historytest.Eventually(t, "the index", func() bool {
					return lane.Status().Position.Index == uint64(len(script.Entries)) && lane.Problem() == nil
				})
				script.Check(t, lane, 1, lastEpoch, model.Grid)
			}

			mount(theirs)
			files := disk.NewMem(1)
			lane, stop := follow(files)
			historytest.Eventually(t, "a problem", func() bool { return lane.Problem() != nil })
			if problem := lane.Problem(); lane.Closed() > 0 || read(lane) == nil || !errors.Is(problem, history.ErrNoArchive) {
				t.Fatalf("an empty node takes %d segments, with the problem: %v", lane.Closed(), problem)
			}
			mount(ours)
			wantOurs(lane)
			stop()

			mount(theirs)
			lane, stop = follow(files)
			noError(t, lane.Reach(t.Context(), uint64(len(script.Entries))))
			if err := read(lane); !errors.Is(err, history.ErrNoArchive) || errors.Is(err, history.ErrDamaged) {
				t.Errorf("a node that has its index: %v", err)
			}
			mount(ours)
			wantOurs(lane)
			stop()

			// An earlier release may have left it the other's index.
			lane, _ = follow(other.disk)
			wantOurs(lane)
		})
	}
}

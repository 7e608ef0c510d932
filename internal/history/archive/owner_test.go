package archive

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// owner is a cluster whose nodes all know the same.
type owner struct {
	id, lineage string
	origin      *historypb.Origin
	archived    atomic.Bool
}

func (o *owner) Name() *journalpb.ClusterName {
	return &journalpb.ClusterName{Id: o.id, Lineage: o.lineage}
}
func (o *owner) Owns(name *journalpb.ClusterName) bool { return proto.Equal(name, o.Name()) }
func (o *owner) Blank() bool                           { return false }
func (o *owner) HasArchive() bool                      { return o.archived.Load() }
func (o *owner) NoteArchive()                          { o.archived.Store(true) }
func (o *owner) Origin() *historypb.Origin             { return o.origin }
func (o *owner) NoteOrigin(*historypb.Origin) error    { return nil }

func (o *owner) start(t *testing.T, location string, lane model.LaneID) *replica {
	return startReplica(t, location, historytest.NewScript(1, lane, 0, lastEpoch, 100), replicaOptions{cluster: o})
}

func noError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (r *replica) wantNothingWritten(t *testing.T, problem, folder string) {
	t.Helper()
	r.awaitProblem(t, problem)
	r.stop()
	if _, err := os.Stat(folder); err == nil || r.first() != 1 {
		t.Errorf("%s was written, or the log let go of its entries before %d", folder, r.first())
	}
}

func TestNothingIsWrittenBeneathAMountOrIntoAnothersArchive(t *testing.T) {
	ours, archive, mountPoint := &owner{id: "ours"}, t.TempDir(), t.TempDir()
	data := ours.start(t, archive, 1)
	ours.start(t, archive, model.ControlLane).awaitCompacted(t)
	data.awaitCompacted(t)

	ours.start(t, mountPoint, 2).wantNothingWritten(t, "is mounted", filepath.Join(mountPoint, "lane-2"))
	ours.start(t, mountPoint, model.ControlLane).wantNothingWritten(t, "is mounted", filepath.Join(mountPoint, ownerKey))
	(&owner{id: "theirs"}).start(t, archive, 2).wantNothingWritten(t, "another cluster", filepath.Join(archive, "lane-2"))
}

func TestAnArchiveWithoutANameIsKnownByItsHistory(t *testing.T) {
	archive := t.TempDir()
	startReplica(t, archive, historytest.NewScript(1, model.ControlLane, 0, lastEpoch, 100), replicaOptions{}).awaitCompacted(t)
	kept, err := Open(archive)
	noError(t, err)
	defer kept.Close()

	ours := new(owner)
	added := ours.start(t, archive, 2)
	added.awaitCompacted(t)
	for epoch, want := range map[model.Epoch]error{30: errForeign, 2 * lastEpoch: history.ErrBehind} {
		theirs := &historypb.Summary{End: &historypb.Position{Epoch: uint64(epoch), Time: int64(historytest.TimeOf(epoch)) + 1}}
		if err := added.checkHistory(t.Context(), theirs); !errors.Is(err, want) {
			t.Errorf("another cluster's first segment, through epoch %d: %v", epoch, err)
		}
	}

	for _, before := range []string{"", "damaged"} {
		if before != "" {
			noError(t, os.WriteFile(filepath.Join(archive, ownerKey), []byte(before), 0o600))
		}
		ours.start(t, archive, model.ControlLane).awaitCompacted(t)
		if standing, err := kept.Belongs(t.Context(), ours); err != nil || !standing.Named {
			t.Errorf("the name %q was not mended: %v", before, err)
		}
	}
}

func TestAnArchiveThatIsMountedLateHasItsOrigin(t *testing.T) {
	old, own, mountPoint := t.TempDir(), t.TempDir(), t.TempDir()
	startReplica(t, old, historytest.NewScript(1, 1, 0, lastEpoch, 100), replicaOptions{}).awaitCompacted(t)
	restoring, err := Open(own)
	noError(t, err)
	defer restoring.Close()
	noError(t, restoring.Begin(t.Context(), nil, &historypb.Origin{Archive: old, Segments: []uint64{0, 3}, Epoch: 80}))

	node, err := Open(mountPoint)
	noError(t, err)
	defer node.Close()
	if _, err := node.Summary(t.Context(), 1, 2); !errors.Is(err, ErrMissing) {
		t.Fatalf("the empty folder: %v", err)
	}
	noError(t, os.Rename(filepath.Join(own, originKey), filepath.Join(mountPoint, originKey)))
	_, err = node.Summary(t.Context(), 1, 2)
	noError(t, err)
}

func TestAFolderThatHangsIsDownAndNotEmpty(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	fifo := filepath.Join(folder, ownerKey)
	noError(t, syscall.Mkfifo(fifo, 0o600))
	t.Cleanup(func() {
		writer, err := os.OpenFile(fifo, os.O_RDWR, 0)
		noError(t, errors.Join(err, writer.Close()))
	})
	kept, err := Open(folder)
	noError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = kept.Belongs(ctx, new(owner))
	if !errors.Is(err, ErrHung) || !errors.Is(err, history.ErrNoArchive) || errors.Is(err, ErrUnclaimed) || errors.Is(err, ErrMissing) {
		t.Errorf("got %v", err)
	}
	noError(t, kept.Close())
}

func TestAnEarlierReleasesRestoreBeginsNoArchiveWithoutItsOrigin(t *testing.T) {
	r := startReplica(t, t.TempDir(), historytest.NewScript(1, model.ControlLane, 0, lastEpoch, 100), replicaOptions{})
	r.awaitCompacted(t)
	r.stop()
	folder := t.TempDir()
	next, err := Open(folder)
	noError(t, err)
	defer next.Close()
	err = (&Archiver{Archive: next, Index: r.Index, Cluster: &owner{id: "ours", lineage: "1700000000-WORD"}}).checkOwner(t.Context())
	if written, _ := os.ReadDir(folder); !errors.Is(err, ErrUnclaimed) || !strings.Contains(err.Error(), "has read the last archive") || len(written) > 0 {
		t.Errorf("got %v, and the objects %v", err, written)
	}
}

package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const (
	lastEpoch = 210
	// The script's last checkpoint is at epoch 200, so this many segments can be let go.
	releasable = 8
)

// replica is one node's index and archiver of a scripted lane.
type replica struct {
	*Archiver
	journal *historytest.Journal
	script  *historytest.Script
	disk    *disk.Mem
	stop    func()
	// spoiled is the epoch of the last checkpoint that was called so.
	spoiled atomic.Uint64
}

type replicaOptions struct {
	number    int
	keepLocal time.Duration
	// compacted is the index through which the log is gone from the start.
	compacted uint64
	// era is that of every entry.
	era uint64
	// Under semantics 2 the replica derives no bodies.
	semantics uint32
	cluster   Cluster
	disk      *disk.Mem
}

func startReplica(t *testing.T, location string, script *historytest.Script, o replicaOptions) *replica {
	kept, err := Open(location)
	if err != nil {
		t.Fatal(err)
	}
	kept.ReadFor(o.cluster)
	r := &replica{journal: historytest.NewJournal(&journalpb.Topology{Semantics: o.semantics}), script: script, disk: cmp.Or(o.disk, disk.NewMem(1))}
	r.disk.SetCapacity(1 << 40)
	r.journal.Append(script.Lane, script.Entries...)
	r.journal.Compact(script.Lane, o.compacted)
	lane := index.New(index.Config{
		Lane: script.Lane, Journal: r.journal, FS: r.disk, Log: slog.New(slog.DiscardHandler), Archive: kept,
		NewCarrier: func(model.LaneID, model.CellID) index.Carrier {
			if o.semantics == 2 {
				return nil
			}
			return func(_ context.Context, in *model.Input) ([]byte, error) { return script.Carry(in), nil }
		},
	})
	fold := func(index uint64) []byte {
		books := ledger.New(script.Lane)
		for i, entry := range script.Entries[:index] {
			if err := books.Apply(uint64(i+1), entry); err != nil {
				t.Error(err)
			}
		}
		return books.Save()
	}
	r.Archiver = &Archiver{
		Archive: kept, Self: model.NodeOf(model.Journal, o.number+1), Index: lane, KeepLocal: o.keepLocal, Cluster: o.cluster,
		Await: func(context.Context, model.Epoch) (history.Head, error) {
			return history.Head{Divergences: historytest.Divergences}, nil
		},
		Term:     func(model.LaneID, uint64) (uint64, error) { return o.era << 32, nil },
		Snapshot: func(model.LaneID) wal.Snapshot { return wal.Snapshot{Index: r.first() - 1, Data: fold(r.first() - 1)} },
		Spoiled:  func(ref *journalpb.CheckpointRef) { r.spoiled.Store(ref.Epoch) },
		Compact: func(index uint64, state []byte) {
			if !bytes.Equal(state, fold(index)) {
				t.Errorf("the state at entry %d is not the fold of the entries", index)
			}
			r.journal.Compact(script.Lane, index)
		},
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { lane.Run(ctx) })
	running.Go(func() { r.Run(ctx) })
	r.stop = sync.OnceFunc(func() {
		cancel()
		running.Wait()
		kept.Close()
	})
	t.Cleanup(r.stop)
	return r
}

func (r *replica) first() uint64 { return r.journal.First(r.script.Lane) }

func (r *replica) awaitCompacted(t *testing.T) {
	t.Helper()
	historytest.Eventually(t, "the log to shrink to its last checkpoint", func() bool {
		files, _ := r.disk.List(fmt.Sprintf("lane-%d", r.script.Lane))
		return r.Index.Closed() == releasable && r.first() == r.Index.ResumeIndex() && len(files) == 2 // the summaries, and the last index
	})
}

func (r *replica) awaitProblem(t *testing.T, text string) {
	t.Helper()
	historytest.Eventually(t, "a problem that says "+text, func() bool {
		err := r.Problem()
		return err != nil && strings.Contains(err.Error(), text)
	})
	if r.first() != 1 {
		t.Fatalf("the log starts at entry %d despite: %v", r.first(), r.Problem())
	}
}

func (r *replica) checkAnswers(t *testing.T) {
	t.Helper()
	r.script.Check(t, r.Index, 1, lastEpoch, r.script.Cell(30))
	r.script.Check(t, r.Index, 60, 110, r.script.Cell(35))
	var data []byte
	err := r.Index.Checkpoint(t.Context(), 0, 60, func(piece []byte, _ model.Epoch) error {
		data = append(data, piece...)
		return nil
	})
	if err != nil || !bytes.HasSuffix(data, r.script.Checkpoints[0][50]) {
		t.Fatalf("got checkpoint %q, %v", data, err)
	}
}

// checkRoundTrip has two replicas archive each kind of lane at once, and a third start from the archive.
func checkRoundTrip(t *testing.T, location string) {
	for _, lane := range []model.LaneID{0, 1} {
		script := historytest.NewScript(1, lane, 0, lastEpoch, 100)
		a, b := startReplica(t, location, script, replicaOptions{}), startReplica(t, location, script, replicaOptions{number: 1})
		a.awaitCompacted(t)
		b.awaitCompacted(t)
		a.checkAnswers(t)
		startReplica(t, location, script, replicaOptions{number: 2, compacted: a.first() - 1}).checkAnswers(t)

		err := a.Index.EachEntry(t.Context(), 1, a.first(), func(_ uint64, entry []byte) error {
			for in := range model.Inputs(entry) {
				dropped := lane != 0 && (in.Kind == model.KindDecision || in.Kind == model.KindCrossing && !historytest.Diverged(in))
				if dropped != (len(in.Body) == 0) {
					t.Errorf("the archive holds %+v", in)
				}
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestFolder(t *testing.T) { checkRoundTrip(t, filepath.Join(t.TempDir(), "архив 1")) }

func TestRecentEntriesStayUntilTheDiskRunsLow(t *testing.T) {
	script := historytest.NewScript(1, 1, 0, lastEpoch, 100)
	// The script's epochs are 10 ms long, so this keeps what follows epoch 111.
	r := startReplica(t, t.TempDir(), script, replicaOptions{keepLocal: time.Second})
	historytest.Eventually(t, "every segment to have been archived for long enough", func() bool {
		last, _ := r.Archive.Last(t.Context(), 1)
		if last.GetNumber() != releasable-1 {
			return false
		}
		wait, err := r.Archive.wait(t.Context(), segmentID{1, releasable - 1}.stem()+receiptSuffix, r.KeepLocal+2*pollEvery)
		old, _ := r.Index.EntryOf(t.Context(), 101)
		return err == nil && wait == 0 && r.first() >= old
	})
	if want, _ := r.Index.EntryOf(t.Context(), 101); r.first() != want {
		t.Fatalf("the log starts at entry %d, want %d", r.first(), want)
	}
	r.disk.SetCapacity(1 << 30)
	r.awaitCompacted(t)
}

func TestNothingIsLetGoWhileTheArchiveIsDown(t *testing.T) {
	blocker := filepath.Join(t.TempDir(), "mount")
	if err := os.WriteFile(blocker, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	r := startReplica(t, filepath.Join(blocker, "archive"), historytest.NewScript(1, 1, 0, lastEpoch, 100), replicaOptions{})
	r.awaitProblem(t, "not being archived")
	if r.checkAnswers(t); r.CaughtUp() {
		t.Error("a full disk would spend its reserve on checkpoints that free nothing")
	}
	if err := os.Remove(blocker); err != nil {
		t.Fatal(err)
	}
	r.awaitCompacted(t)
	historytest.Eventually(t, "the problem to clear", func() bool { return r.Problem() == nil && r.CaughtUp() })
}

func TestAnotherClustersArchiveIsRefused(t *testing.T) {
	folder := t.TempDir()
	owner := startReplica(t, folder, historytest.NewScript(1, 1, 0, lastEpoch, 100), replicaOptions{})
	owner.awaitCompacted(t)
	startReplica(t, folder, historytest.NewScript(2, 1, 0, lastEpoch, 100), replicaOptions{}).awaitProblem(t, "another cluster")
	owner.checkAnswers(t)
}

func TestDamagedObjectsAreReportedAndNeverShown(t *testing.T) {
	folder, script := t.TempDir(), historytest.NewScript(1, 1, 0, lastEpoch, 100)
	r := startReplica(t, folder, script, replicaOptions{})
	r.awaitCompacted(t)
	receipt, _, err := r.Archive.receipt(t.Context(), segmentID{1, 2})
	if err != nil {
		t.Fatal(err)
	}
	name := filepath.Join(folder, receipt.Object)
	object, err := os.ReadFile(name)
	if err != nil {
		t.Fatal(err)
	}
	object[receipt.Frames[0].Section.Offset+200] ^= 1
	if err := os.WriteFile(name, object, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := r.Archive.verify(t.Context(), receipt); err == nil {
		t.Error("reading back did not notice")
	}
	var got []byte
	request := &historypb.ReadRequest{Topic: historypb.Topic_TOPIC_LANE, Carried: true, ThroughEpoch: lastEpoch}
	err = r.Index.Stream(t.Context(), request, func(data []byte, _ model.Epoch) error {
		got = append(got, data...)
		return nil
	})
	if err == nil || !strings.Contains(err.Error(), receipt.Object) || !bytes.Equal(got, script.Packed(1, 50, historytest.Everything)) {
		t.Fatalf("got %d bytes and error %v", len(got), err)
	}
}

func TestAnArchiveContinuesOnlyOneOrigin(t *testing.T) {
	open := func(folder string) *Archive {
		a, err := Open(folder)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { a.Close() })
		return a
	}
	old, fresh := t.TempDir(), t.TempDir()
	startReplica(t, old, historytest.NewScript(1, 1, 0, lastEpoch, 100), replicaOptions{}).awaitCompacted(t)
	origin := &historypb.Origin{Archive: old, Segments: []uint64{0, 3}, Epoch: 80}
	if err := errors.Join(open(fresh).Begin(t.Context(), nil, origin), open(fresh).Begin(t.Context(), nil, origin)); err != nil {
		t.Fatal(err)
	}
	if last, err := open(fresh).Last(t.Context(), 1); err != nil || last.GetNumber() != 2 {
		t.Fatalf("the new archive ends with %v, %v", last, err)
	}
	if open(fresh).Begin(t.Context(), nil, &historypb.Origin{Archive: old, Epoch: 90}) == nil || open(old).Begin(t.Context(), nil, origin) == nil {
		t.Fatal("an archive in use took a new origin")
	}
}

func TestUnknownSchemesAreRefused(t *testing.T) {
	if _, err := Open("ftp://archive"); err == nil || !strings.Contains(err.Error(), "s3://") {
		t.Fatalf("got %v", err)
	}
}

func TestANewReplicaKeepsWhatItGoesOnFrom(t *testing.T) {
	location, script := t.TempDir(), historytest.NewScript(1, 1, 0, lastEpoch, 100)
	old := startReplica(t, location, script, replicaOptions{})
	old.awaitCompacted(t)
	added := startReplica(t, location, script, replicaOptions{number: 1, compacted: old.first() - 1})
	noError(t, added.Index.Reach(t.Context(), uint64(len(script.Entries))))
	added.stop()

	restarted := index.New(index.Config{Lane: 1, Journal: added.journal, FS: added.disk, Log: added.Index.Log})
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { restarted.Run(ctx) })
	noError(t, restarted.Reach(ctx, uint64(len(script.Entries))))
}

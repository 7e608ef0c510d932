package archive

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/historytest"
)

// forked returns a lane that lost all after some epoch, and went on under a new leader.
func forked(after, last model.Epoch) *historytest.Script {
	return historytest.NewForkedScript(1, 1, after, last, 100)
}

func wantLast(t *testing.T, folder string, pins []uint32, want *historypb.Summary) {
	t.Helper()
	historytest.Eventually(t, "the archive to end with "+want.String(), func() bool {
		a, _ := Open(folder)
		defer a.Close()
		if pins != nil {
			a.Pin(pins)
		}
		last, err := a.Last(t.Context(), 1)
		return err == nil && last.String() == want.String()
	})
}

func TestArchivingGoesOnBesideAnAbandonedHistory(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	old := startReplica(t, folder, historytest.NewScript(1, 1, 0, lastEpoch, 100), replicaOptions{})
	old.awaitCompacted(t)
	abandoned, _ := old.Index.Summary(releasable - 1)
	old.stop()

	// Without an accepted loss, nothing is given up.
	startReplica(t, folder, forked(80, lastEpoch), replicaOptions{keepLocal: time.Hour}).awaitProblem(t, "another cluster")

	// The survivor has closed no segment of its own yet, and already a restore must not find the old ones.
	early := startReplica(t, folder, forked(80, 90), replicaOptions{era: 1, keepLocal: time.Hour})
	historytest.Eventually(t, "the index", func() bool { return early.Index.Closed() == 3 })
	shared, _ := early.Index.Summary(2)
	wantLast(t, folder, nil, shared)

	script := forked(80, lastEpoch)
	r := startReplica(t, folder, script, replicaOptions{era: 1})
	r.awaitCompacted(t)
	r.checkAnswers(t)
	startReplica(t, folder, script, replicaOptions{number: 1, era: 1, compacted: r.first() - 1}).checkAnswers(t)

	// A cluster that was restored before the loss still reads what it inherited.
	wantLast(t, folder, []uint32{}, abandoned)
}

// A recovery writes the end of a lane's log anew, and a segment may close before the first entry of the new era.
func TestASegmentThatEndsBeforeTheNewEraIsArchived(t *testing.T) {
	t.Parallel()
	folder, script := t.TempDir(), forked(80, lastEpoch)
	archivedOnly(t, folder, historytest.NewScript(1, 1, 0, lastEpoch, 100)).stop()
	r := startReplica(t, folder, script, replicaOptions{era: 1, eraFrom: uint64(len(script.Entries))})
	historytest.Eventually(t, "the last segment, or a problem", func() bool { return r.Epoch() == 200 || r.Problem() != nil })
	if err := r.Problem(); err != nil {
		t.Fatal(err)
	}
}

func TestANodeOfTheAbandonedHistoryAddsNothing(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	first := startReplica(t, folder, historytest.NewScript(1, 1, 0, 110, 100), replicaOptions{})
	historytest.Eventually(t, "four segments", func() bool { return first.Epoch() == 100 })
	first.stop()
	early := startReplica(t, folder, forked(80, 90), replicaOptions{era: 1})
	historytest.Eventually(t, "the index", func() bool { return early.Index.Closed() == 3 })
	shared, _ := early.Index.Summary(2)
	wantLast(t, folder, nil, shared)
	startReplica(t, folder, historytest.NewScript(1, 1, 0, lastEpoch, 100), replicaOptions{keepLocal: time.Hour}).awaitProblem(t, "gave up")
	wantLast(t, folder, nil, shared)
}

// The first recovery forked the archive. The second is from a better disk, whose log has let go of segments that the fork hides.
func TestARepeatedRecoveryReadsTheSegmentsThatTheFirstGaveUp(t *testing.T) {
	t.Parallel()
	folder, script := t.TempDir(), historytest.NewScript(1, 1, 0, lastEpoch, 100)
	better := startReplica(t, folder, script, replicaOptions{})
	better.awaitCompacted(t)
	better.stop()
	stale := startReplica(t, folder, forked(80, 90), replicaOptions{era: 1, keepLocal: time.Hour})
	historytest.Eventually(t, "the index", func() bool { return stale.Index.Closed() == 3 })
	shared, _ := stale.Index.Summary(2)
	wantLast(t, folder, nil, shared)
	stale.stop()

	// Only a later era takes them back.
	early := startReplica(t, folder, script, replicaOptions{era: 1, compacted: better.first() - 1})
	historytest.Eventually(t, "a problem", func() bool { return early.Index.Problem() != nil })
	early.stop()
	if err := early.takeBack(t.Context()); err != nil {
		t.Fatal(err)
	}
	wantLast(t, folder, nil, shared)

	r := startReplica(t, folder, script, replicaOptions{era: 2, compacted: better.first() - 1})
	historytest.Eventually(t, "the index", func() bool { return r.Index.Closed() == releasable && r.Index.Problem() == nil })
	r.checkAnswers(t)
	last, _ := r.Index.Summary(releasable - 1)
	wantLast(t, folder, nil, last)
	wantLast(t, folder, []uint32{0, 1}, shared)
	r.stop()

	// A later fork may leave the history that was taken back.
	third := startReplica(t, folder, forked(110, lastEpoch), replicaOptions{era: 3})
	third.awaitCompacted(t)
	startReplica(t, folder, third.script, replicaOptions{number: 1, era: 3, compacted: third.first() - 1}).checkAnswers(t)
}

func TestAnAcceptedLossForksNoOtherClustersArchive(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	startReplica(t, folder, historytest.NewScript(1, 1, 0, lastEpoch, 100), replicaOptions{}).awaitCompacted(t)
	startReplica(t, folder, historytest.NewScript(2, 1, 5, lastEpoch, 100), replicaOptions{era: 1}).awaitProblem(t, "another cluster")
}

// archivedOnly fills an archive, and lets nothing go.
func archivedOnly(t *testing.T, folder string, script *historytest.Script) *replica {
	r := startReplica(t, folder, script, replicaOptions{keepLocal: time.Hour})
	historytest.Eventually(t, "every segment to be archived", func() bool { return r.Epoch() == 200 })
	return r
}

func TestDamageIsMendedBeforeTheLogLetsGo(t *testing.T) {
	t.Parallel()
	folder, script := t.TempDir(), historytest.NewScript(1, 1, 0, lastEpoch, 100)
	r := archivedOnly(t, folder, script)
	flip := func(at func(*historypb.Receipt) uint64) func(*historypb.Receipt, []byte) []byte {
		return func(receipt *historypb.Receipt, object []byte) []byte {
			object[at(receipt)] ^= 4
			return object
		}
	}
	for number, damage := range []func(*historypb.Receipt, []byte) []byte{
		flip(func(*historypb.Receipt) uint64 { return 20 }),
		flip(func(*historypb.Receipt) uint64 { return 600 }),
		flip(func(r *historypb.Receipt) uint64 { return r.Frames[0].Section.Offset + 200 }),
		flip(func(r *historypb.Receipt) uint64 { return r.State.Offset }),
		func(_ *historypb.Receipt, object []byte) []byte { return object[:len(object)/2] },
		func(*historypb.Receipt, []byte) []byte { return nil },
	} {
		receipt, _, err := r.Archive.receipt(t.Context(), segmentID{1, uint64(number)})
		if err != nil {
			t.Fatal(err)
		}
		name := filepath.Join(folder, receipt.Object)
		object, err := os.ReadFile(name)
		if object = damage(receipt, object); err == nil && object == nil {
			err = os.Remove(name)
		} else if err == nil {
			err = os.WriteFile(name, object, 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if err := os.WriteFile(filepath.Join(folder, "lane-1/000000000006.receipt"), []byte("rot"), 0o600); err != nil {
		t.Fatal(err)
	}
	r.disk.SetCapacity(1 << 30)
	r.awaitCompacted(t)
	startReplica(t, folder, script, replicaOptions{number: 1, compacted: r.first() - 1}).checkAnswers(t)
}

// The uploader's memory was bad: all checksums hold, and the index is the same.
func TestAWrongEntryInTheArchiveKeepsTheLog(t *testing.T) {
	t.Parallel()
	folder, script := t.TempDir(), historytest.NewScript(1, 1, 0, lastEpoch, 100)
	wrong := historytest.NewScript(1, 1, 0, lastEpoch, 100)
	_ = slices.IndexFunc(wrong.Entries, func(entry []byte) bool {
		for in := range model.Inputs(entry) {
			if in.Kind == model.KindResults {
				in.Body[0]++
				return true
			}
		}
		return false
	})
	archivedOnly(t, folder, wrong)
	startReplica(t, folder, script, replicaOptions{number: 1}).awaitProblem(t, "is not the one in the log")
}

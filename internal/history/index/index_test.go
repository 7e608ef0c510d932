package index

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const lastEpoch = 310

func newJournal() *historytest.Journal {
	return historytest.NewJournal(&journalpb.Topology{Lanes: []*journalpb.LaneConfig{{}, {}}})
}

// run starts an index, and returns it with a function that stops it.
func run(t testing.TB, lane model.LaneID, journal history.Journal, fs disk.FS) (*Lane, func()) {
	index := New(Config{Lane: lane, Journal: journal, FS: fs, Log: slog.New(slog.DiscardHandler)})
	if whole, ok := journal.(*historytest.Journal); ok {
		index.Snapshot = whole.Snapshot
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { index.Run(ctx) })
	stop := func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	return index, stop
}

func indexed(t *testing.T, script *historytest.Script, fs disk.FS) (*Lane, *historytest.Journal, func()) {
	journal := newJournal()
	journal.Append(script.Lane, script.Entries...)
	index, stop := run(t, script.Lane, journal, fs)
	if err := index.Reach(t.Context(), uint64(len(script.Entries))); err != nil {
		t.Fatal(err)
	}
	return index, journal, stop
}

func checkRandomRanges(t *testing.T, script *historytest.Script, index *Lane, count int) {
	t.Helper()
	random := rand.New(rand.NewPCG(1, 2))
	script.Check(t, index, 1, lastEpoch, script.Cell(40))
	for range count {
		from := 1 + model.Epoch(random.IntN(lastEpoch))
		through := min(from+model.Epoch(random.IntN(80)), lastEpoch)
		script.Check(t, index, from, through, script.Cell(model.JobID(from/2+1)))
	}
}

func TestAnswersMatchAScan(t *testing.T) {
	for seed := range uint64(4) {
		for _, lane := range []struct {
			id    model.LaneID
			after model.Epoch
		}{{0, 0}, {1, 0}, {1, 60}} {
			t.Run(fmt.Sprint(seed, lane), func(t *testing.T) {
				script := historytest.NewScript(seed, lane.id, lane.after, lastEpoch, 40)
				index, _, _ := indexed(t, script, disk.NewMem(1))
				if index.Closed() < 9 {
					t.Fatalf("only %d segments", index.Closed())
				}
				checkRandomRanges(t, script, index, 100)
			})
		}
	}
}

func TestAnswersWhileTheLaneGrows(t *testing.T) {
	for _, lane := range []model.LaneID{0, 1} {
		script, journal := historytest.NewScript(5, lane, 0, lastEpoch, 40), newJournal()
		index, _ := run(t, lane, journal, disk.NewMem(1))
		appended := 0
		for epoch := model.Epoch(1); epoch <= lastEpoch; epoch += 3 {
			for ; index.Status().Position.VerifiedEpoch < uint64(epoch); appended += 23 {
				journal.Append(lane, script.Entries[appended:min(appended+23, len(script.Entries))]...)
				if err := index.Reach(t.Context(), uint64(min(appended+23, len(script.Entries)))); err != nil {
					t.Fatal(err)
				}
			}
			script.Check(t, index, max(epoch, 5)-4, epoch, script.Cell(model.JobID(epoch/2+1)))
		}
	}
}

func TestAnEpochThatIsNotWholeIsNotAnswered(t *testing.T) {
	index, _, _ := indexed(t, historytest.NewScript(1, 1, 0, lastEpoch, 40), disk.NewMem(1))
	for _, topic := range []historypb.Topic{historypb.Topic_TOPIC_LANE, historypb.Topic_TOPIC_LANE_DIGESTS} {
		var whole model.Epoch
		request := &historypb.ReadRequest{Topic: topic, FromEpoch: lastEpoch, ThroughEpoch: lastEpoch + 1}
		err := index.Stream(t.Context(), request, func(_ []byte, epoch model.Epoch) error {
			whole = epoch
			return nil
		})
		if !errors.Is(err, history.ErrBehind) || whole != lastEpoch {
			t.Errorf("%s: answered through epoch %d, with error %v", topic, whole, err)
		}
	}
}

func TestTapeReadsOnlyTheCellsEntries(t *testing.T) {
	script := historytest.NewScript(1, 1, 0, lastEpoch, 40)
	index, journal, _ := indexed(t, script, disk.NewMem(1))
	cell, holding := script.Cell(50), 0
	for _, entry := range script.Entries {
		for in := range model.Inputs(entry) {
			if in.Cell == cell {
				holding++
				break
			}
		}
	}
	before := journal.EntriesRead()
	historytest.Read(t, index, &historypb.ReadRequest{Topic: historypb.Topic_TOPIC_TAPE, Cell: uint64(cell), ThroughEpoch: lastEpoch})
	if read := journal.EntriesRead() - before; read != holding || holding == 0 {
		t.Fatalf("read %d entries for a cell that is in %d of %d", read, holding, len(script.Entries))
	}
}

func TestCheckpoints(t *testing.T) {
	script := historytest.NewScript(1, 1, 0, lastEpoch, 40)
	index, _, _ := indexed(t, script, disk.NewMem(1))
	listed, err := index.Checkpoints()
	if want := []uint64{25, 50, 100, 125, 175, 200, 250, 275}; err != nil || !slices.Equal(listed, want) {
		t.Fatalf("listed %v, %v; want %v", listed, err, want)
	}
	for shard, states := range script.Checkpoints {
		for at := model.Epoch(0); at <= lastEpoch+5; at += 5 {
			var want model.Epoch
			for epoch := range maps.Keys(states) {
				if epoch <= at {
					want = max(want, epoch)
				}
			}
			var (
				got  model.Epoch
				data []byte
			)
			err := index.Checkpoint(t.Context(), shard, at, func(piece []byte, epoch model.Epoch) error {
				got, data = epoch, append(data, piece...)
				return nil
			})
			if err != nil || got != want || !bytes.Equal(data, model.Marshal(&journalpb.ShardCheckpoint{State: states[want]})) {
				t.Fatalf("shard %d at %d: got epoch %d (%q, %v), want %d", shard, at, got, data, err, want)
			}
		}
	}
}

func TestRestartReadsOnlyTheOpenSegment(t *testing.T) {
	script, fs := historytest.NewScript(1, 1, 0, lastEpoch, 40), disk.NewMem(1)
	first, journal, stop := indexed(t, script, fs)
	open, _ := first.Summary(first.Closed())
	stop()
	before := journal.EntriesRead()
	index, _ := run(t, 1, journal, fs)
	if err := index.Reach(t.Context(), open.End.Index); err != nil {
		t.Fatal(err)
	}
	// Two more entries show that the index belongs to this log, and that its last segment ends.
	if read := journal.EntriesRead() - before; read != int(open.End.Index-open.Start.Index)+2 {
		t.Fatalf("read %d entries; the open segment is %v", read, open)
	}
	checkRandomRanges(t, script, index, 10)
}

func TestAnIndexOfAnotherLogIsBuiltAgain(t *testing.T) {
	fs := disk.NewMem(1)
	_, _, stop := indexed(t, historytest.NewScript(1, 1, 0, lastEpoch/2, 40), fs)
	stop()
	script := historytest.NewScript(2, 1, 0, lastEpoch, 40)
	index, _, _ := indexed(t, script, fs)
	checkRandomRanges(t, script, index, 10)
}

func TestDamageIsRepairedAndNeverShown(t *testing.T) {
	script := historytest.NewScript(1, 1, 0, lastEpoch, 40)
	for seed := range uint64(30) {
		fs := disk.NewMem(seed)
		index, journal, stop := indexed(t, script, fs)
		switch seed % 3 {
		case 0:
			for range 20 {
				fs.FlipBit("lane-1/0")
			}
			fs.FlipBit("lane-1/segments")
		case 1:
			if err := index.Evict(1 + seed/3); err != nil {
				t.Fatal(err)
			}
		case 2:
			stop()
			if err := fs.SyncDir("lane-1"); err != nil {
				t.Fatal(err)
			}
			fs.Crash()
			index, stop = run(t, 1, journal, fs)
		}
		checkRandomRanges(t, script, index, 10)
		stop()
	}
}

func TestDamageAnywhereInAStoppedIndexIsRepaired(t *testing.T) {
	script, sound := historytest.NewScript(1, 1, 0, 60, 40), disk.NewMem(1)
	_, journal, stop := indexed(t, script, sound)
	stop()
	historytest.EachDamage(t, sound, 40, func(t *testing.T, damaged *disk.Mem) {
		index, _ := run(t, 1, journal, damaged)
		script.Check(t, index, 1, 60, script.Cell(10))
		historytest.Eventually(t, "whole files", func() bool {
			_, first := index.File(0)
			_, second := index.File(1)
			return first == nil && second == nil
		})
	})
}

func TestFullDiskOnlyDelaysTheIndex(t *testing.T) {
	script, fs, journal := historytest.NewScript(1, 1, 0, lastEpoch, 40), disk.NewMem(1), newJournal()
	fs.SetCapacity(20 << 10)
	journal.Append(1, script.Entries...)
	index, _ := run(t, 1, journal, fs)
	if err := index.Reach(t.Context(), uint64(len(script.Entries))); !errors.Is(err, disk.ErrFull) {
		t.Fatalf("got %v, want a full disk", err)
	}
	fs.SetCapacity(1 << 30)
	checkRandomRanges(t, script, index, 10)
	historytest.Eventually(t, "the problem to clear", func() bool { return index.Problem() == nil })
}

func TestJobRangesCoverEveryJobAndLeaveOutWideGaps(t *testing.T) {
	var cells []model.CellID
	for job := model.JobID(5); job < 1<<40; job += job/8 + 1 {
		cells = append(cells, model.CellOf(job, 0, 1), model.CellOf(job, 1, 1))
	}
	ranges := jobRanges(cells)
	for _, cell := range cells {
		if !mayHold(ranges, cell.Job()) {
			t.Fatalf("%v leaves out %s", ranges, cell)
		}
	}
	if last := cells[len(cells)-1].Job(); len(ranges) > 2*maxJobRanges || mayHold(ranges, 4) || mayHold(ranges, last-1) || mayHold(ranges, last+1) {
		t.Fatalf("%v covers too much", ranges)
	}
}

// BenchmarkIndexing indexes entries of 100 inputs of 64 bytes, each for one of 10,000 cells.
func BenchmarkIndexing(b *testing.B) {
	entries := make([][]byte, 1000)
	for i := range entries {
		for range 100 {
			in := model.Input{Kind: model.KindClient, Cell: model.CellOf(1+rand.N(model.JobID(10000)), 0, 1), Source: 1 << 62, Seq: 1e6, Body: make([]byte, 64)}
			entries[i] = in.Append(entries[i])
		}
	}
	var indexBytes int
	for b.Loop() {
		segment := newBuilder(0, ledger.New(1), nil)
		for i := range 10 * len(entries) {
			if err := segment.add(entries[i%len(entries)]); err != nil {
				b.Fatal(err)
			}
		}
		indexBytes = len(segment.encode())
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/1e6, "ns/input")
	b.ReportMetric(float64(indexBytes)/1e6, "B/input")
}

func TestWhatOnlyTheArchiveHoldsIsNoDamageToANodeWithoutIt(t *testing.T) {
	script := historytest.NewScript(1, 1, 0, lastEpoch, 40)
	index, journal, _ := indexed(t, script, disk.NewMem(1))
	released, _ := index.Summary(1)
	journal.Compact(1, released.End.Index)
	if err := index.Evict(2); err != nil {
		t.Fatal(err)
	}
	first, _ := index.segment(0)
	index.timelines.Purge()
	if _, err := first.timeline(t.Context()); err == nil || !strings.Contains(err.Error(), "archive setting") {
		t.Fatalf("reading a segment that the log has let go: %v", err)
	}
	last, _ := index.segment(index.Closed() - 1)
	if _, err := last.timeline(t.Context()); err != nil {
		t.Errorf("reading one that it holds: %v", err)
	}
}

// A node that began empty is in this state after a recovery without the archive.
func TestAnEmptyNodeWithoutItsArchiveIndexesWhatItsLogHolds(t *testing.T) {
	script := historytest.NewScript(1, 1, 0, lastEpoch, 40)
	survivor, journal, stop := indexed(t, script, disk.NewMem(1))
	released, _ := survivor.Summary(1)
	stop()
	journal.Compact(1, released.End.Index)
	empty, _ := run(t, 1, journal, disk.NewMem(2))
	if err := empty.Reach(t.Context(), uint64(len(script.Entries))); err != nil {
		t.Fatalf("recent entries have no index: %v", err)
	}
	script.Check(t, empty, lastEpoch-10, lastEpoch, script.Cell(lastEpoch/2))
	script.Check(t, empty, model.Epoch(released.End.Epoch)+1, lastEpoch, script.Cell(40))

	// What has been let go is never taken for nothing, not even of a job that is not in the log.
	for _, topic := range []historypb.Topic{historypb.Topic_TOPIC_LANE, historypb.Topic_TOPIC_TAPE, historypb.Topic_TOPIC_CELL_DIGESTS, historypb.Topic_TOPIC_LANE_DIGESTS} {
		request := &historypb.ReadRequest{Topic: topic, Cell: uint64(script.Cell(1)), Sparse: true, FromEpoch: 1, ThroughEpoch: lastEpoch}
		if err := empty.Stream(t.Context(), request, func([]byte, model.Epoch) error { return nil }); !errors.Is(err, history.ErrNoArchive) {
			t.Errorf("%s from the start: %v", topic, err)
		}
	}
	if rows, err := disk.ReadFile(empty.FS, empty.rowsName()); len(rows) > 0 || err != nil || empty.Whole() {
		t.Errorf("%d bytes of summaries are saved, error %v; it passes for whole: %t", len(rows), err, empty.Whole())
	}
}

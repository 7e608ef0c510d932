package index

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

func TestMarkersBeginAtATime(t *testing.T) {
	script := historytest.NewScript(1, 1, 0, lastEpoch, 40)
	index, _, _ := indexed(t, script, disk.NewMem(1))
	for _, c := range []struct{ from, through, at, first, last model.Epoch }{
		{1, 300, 0, 1, 25}, {10, 300, 60, 60, 75}, {70, 72, 60, 70, 72}, {10, 50, 50, 50, 50}, {10, 50, 51, 1, 0}, {10, 40, 45, 1, 0}, {290, lastEpoch, 305, 305, lastEpoch},
	} {
		got, err := index.Markers(t.Context(), c.from, c.through, historytest.TimeOf(c.at))
		if err != nil || !bytes.Equal(got, script.Packed(c.first, c.last, isSeal)) {
			t.Errorf("%+v: got %d bytes, %v", c, len(got), err)
		}
	}
}

// mapped runs MapCells until it covers some segments, and returns what stops it.
func mapped(t *testing.T, index *Lane) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { index.MapCells(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	historytest.Eventually(t, "the map of cells", func() bool {
		next, _ := index.presence.next(1<<50, 0)
		return next >= mappedAtLeast
	})
	return stop
}

func TestTheMapOfCellsChangesNoAnswer(t *testing.T) {
	script, sound := historytest.NewScript(1, 1, 0, lastEpoch, 40), disk.NewMem(1)
	index, journal, stop := indexed(t, script, sound)
	stopMapping := mapped(t, index)
	checkRandomRanges(t, script, index, 30)
	if next, sure := index.presence.next(script.Cell(100), 0); !sure || next != 7 && next != 8 {
		t.Errorf("job 100 begins near epoch 200, not in segment %d", next)
	}
	stopMapping()
	stop()

	// It is built again if it is damaged, or describes another history.
	other := newJournal()
	replaced := historytest.NewForkedScript(1, 1, 100, lastEpoch, 40)
	other.Append(1, replaced.Entries...)
	index, _ = run(t, 1, other, sound.Clone())
	mapped(t, index)
	checkRandomRanges(t, replaced, index, 30)
	for _, name := range sound.Names() {
		if name[:5] != "cells" {
			if err := sound.Remove(name); err != nil {
				t.Fatal(err)
			}
		}
	}
	historytest.EachDamage(t, sound, 3, func(t *testing.T, damaged *disk.Mem) {
		t.Parallel()
		index, _ := run(t, 1, journal, damaged)
		mapped(t, index)
		checkRandomRanges(t, script, index, 5)
	})
}

func TestOneCellsStateIsReadWithoutItsNeighbours(t *testing.T) {
	const chunkBytes = 1000
	state := &journalpb.ShardState{Version: 1, Programs: [][]byte{[]byte("code")}}
	for id, size := range []int{100 * chunkBytes, 1500, 100 * chunkBytes} {
		state.Cells = append(state.Cells, &journalpb.CellState{Id: uint64(id + 1), State: bytes.Repeat([]byte{byte(id)}, size)})
	}
	pieces := slices.Collect(slices.Chunk(model.Marshal(&journalpb.ShardCheckpoint{State: model.Marshal(state), Outbox: []byte("out")}), chunkBytes))
	marker := model.Seal{Epoch: 1, Lanes: 1}.Input(model.KindMarker)
	script := &historytest.Script{Lane: 1, Entries: [][]byte{marker.Append(nil)}}
	for i, piece := range pieces {
		chunk := &journalpb.Chunk{Epoch: 1, Total: uint32(len(pieces)), Data: piece}
		script.Entries = append(script.Entries, (&model.Input{Kind: model.KindChunk, Source: 7, Seq: uint64(i + 1), Body: model.Marshal(chunk)}).Append(nil))
	}
	index, journal, _ := indexed(t, script, disk.NewMem(1))
	before := journal.EntriesRead()
	var answer []byte
	err := index.CellStates(t.Context(), 0, []uint64{2}, 1, func(piece []byte, _ model.Epoch) error {
		answer = append(answer, piece...)
		return nil
	})
	state.Cells = state.Cells[1:2]
	var got journalpb.ShardCheckpoint
	if err != nil || proto.Unmarshal(answer, &got) != nil || !bytes.Equal(got.State, model.Marshal(state)) {
		t.Fatalf("got %d bytes, %v", len(answer), err)
	}
	if read := journal.EntriesRead() - before; read > len(pieces)/10 {
		t.Errorf("it read %d of %d chunks", read, len(pieces))
	}
}

func TestLookingAheadInALaneThatBeganLate(t *testing.T) {
	script := historytest.NewScript(1, 1, 30, lastEpoch, 40)
	index, _, _ := indexed(t, script, disk.NewMem(1))
	mapped(t, index)
	script.Check(t, index, 1, lastEpoch, script.Cell(15))
}

func TestATapeBringsTheMarkersOfTimers(t *testing.T) {
	script := historytest.NewScript(1, 1, 0, lastEpoch, 40)
	index, _, _ := indexed(t, script, disk.NewMem(1))
	mapped(t, index)
	extra := 0
	for job := range model.JobID(lastEpoch / 2) {
		request := &historypb.ReadRequest{Topic: historypb.Topic_TOPIC_TAPE, Lane: 1, Cell: uint64(script.Cell(job + 1)), FromEpoch: 1, ThroughEpoch: lastEpoch, Sparse: true}
		rest := historytest.Read(t, index, request)
		request.Timers = true
		var last model.Epoch
		for in, packed := range model.Inputs(historytest.Read(t, index, request)) {
			if in.Kind == model.KindMarker && in.Epoch <= last {
				t.Fatalf("job %d: marker %d follows %d", job+1, in.Epoch, last)
			} else if in.Kind == model.KindMarker {
				last = in.Epoch
			}
			var wanted bool
			if rest, wanted = bytes.CutPrefix(rest, packed); wanted {
				continue
			} else if extra++; in.Kind != model.KindMarker {
				t.Fatalf("job %d: an input is added", job+1)
			}
		}
		if len(rest) > 0 {
			t.Fatalf("job %d: %d bytes are left out", job+1, len(rest))
		}
	}
	if extra == 0 {
		t.Error("no marker was added")
	}
}

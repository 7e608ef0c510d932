package wal

import (
	"os"
	"path"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// exercise opens a log, reads the start and end of each lane, and writes to it.
func exercise(t *testing.T, fs disk.FS) {
	log, err := Open(fs, small)
	if err != nil {
		return
	}
	for _, lane := range log.Lanes() {
		log.State(lane)
		log.Snapshot(lane)
		for _, index := range []uint64{log.First(lane), log.Last(lane)} {
			if entries, err := log.Entries(lane, index, index+3, 1<<10); err == nil && len(entries) > 0 && entries[0].Index != index {
				t.Fatalf("asked for %d, got %d", index, entries[0].Index)
			}
		}
	}
	must(t, log.commit([]*Write{{State: &State{Term: 1}}}))
}

func FuzzSegment(f *testing.F) {
	log := open(f, disk.NewMem(1))
	fill(f, log, 3)
	_, data := newestSegment(f, log)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		fs := disk.NewMem(1)
		must(t, disk.WriteFile(fs, fileName(segmentPattern, 1), data))
		exercise(t, fs)
	})
}

// FuzzRecords gives its input good checksums, to reach the decoders behind them.
func FuzzRecords(f *testing.F) {
	base := disk.NewMem(1)
	log := open(f, base)
	fill(f, log, 15)
	directory := &journalpb.LogDirectory{Lanes: []*journalpb.LaneDirectory{log.lanes[0].directory(0)}}
	f.Add(model.Marshal(directory), model.Marshal(log.loadIndex(1)), uint16(kindBase), uint64(3), model.Marshal(members))
	f.Fuzz(func(t *testing.T, directory, index []byte, k uint16, at uint64, body []byte) {
		fs, segment := base.Clone(), log.segment+1
		data := record{kind: kindDirectory, index: formatVersion, body: directory}.appendTo(nil, place{segment: segment})
		data = record{kind: kind(k), index: at, term: 1, body: body}.appendTo(data, place{segment, len(data)})
		must(t, disk.WriteFile(fs, fileName(segmentPattern, segment), data))
		must(t, disk.WriteFile(fs, fileName(indexPattern, 1), record{kind: kindIndex, body: index}.appendTo(nil, place{segment: 1})))
		exercise(t, fs)
	})
}

// The files in testdata/format1 were written by the first release, and must stay readable.
func TestFormatOneStaysReadable(t *testing.T) {
	files, err := os.ReadDir("testdata/format1")
	must(t, err)
	fs := disk.NewMem(1)
	for _, file := range files {
		data, err := os.ReadFile(path.Join("testdata/format1", file.Name()))
		must(t, err)
		must(t, disk.WriteFile(fs, path.Join(Dir, file.Name()), data))
	}
	log := open(t, fs)
	terms, damaged := readAll(t, log, 1)
	if len(terms) != 15 || damaged != nil || string(log.Snapshot(1).Data) != "state" || log.State(1) != (State{Term: 1, Vote: 2, Commit: 20}) {
		t.Errorf("%d entries, %v damaged, %+v", len(terms), damaged, log.State(1))
	}
}

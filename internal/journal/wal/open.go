package wal

import (
	"errors"
	"fmt"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// loadedPatches is how many patches' indexes are kept in memory.
const loadedPatches = 32

// loadedIndexes is how many older segments' indexes are kept in memory.
const loadedIndexes = 16

// Open reads the newest segment of the log in fs, if there is one. It writes
// nothing, so it works on a full disk and leaves damaged files as evidence.
func Open(fs disk.FS, options Options) (*Log, error) {
	indexes, err := lru.New[uint64, *journalpb.SegmentIndex](loadedIndexes)
	if err != nil {
		return nil, err
	}
	patchIndexes, err := lru.New[patchFile, *journalpb.SegmentIndex](loadedPatches)
	if err != nil {
		return nil, err
	}
	l := &Log{
		fs: fs, options: options.withDefaults(), indexes: indexes, patchIndexes: patchIndexes,
		lanes: map[model.LaneID]*lane{}, slots: new(journalpb.SegmentIndex), nextSegment: 1,
	}
	if err := l.recover(); err != nil {
		return nil, fmt.Errorf("opening the log: %w", err)
	}
	l.writable.Store(l.hasRoom())
	return l, nil
}

func (l *Log) recover() error {
	names, err := l.fs.List(Dir)
	if err != nil {
		return err
	}
	var segments []uint64
	for _, name := range names {
		var segment uint64
		var patch patchFile
		if matches(name, segmentPattern, &segment) {
			segments = append(segments, segment)
			l.nextSegment = max(l.nextSegment, segment+1)
		} else if matches(name, patchPattern, &patch.lane, &patch.first, &patch.last) {
			l.patches = append(l.patches, patch)
		}
	}
	var lost loss
	for _, segment := range slices.Backward(segments) {
		data, lastBad, err := readAround(l.fs, fileName(segmentPattern, segment))
		if err != nil {
			return err
		}
		end, err := l.replaySegment(data, segment)
		if err != nil {
			return err
		}
		lost.survey(data, place{segment, end})
		// Nothing shows that a bad sector held no confirmed write.
		if lost.confirmed = lost.confirmed || lastBad >= end; end > 0 {
			break
		}
	}
	if err := l.loadSnapshots(); err != nil {
		return err
	}
	if lost.confirmed {
		for _, id := range slices.Concat(l.laneIDs, lost.lanes) {
			l.lane(id).state.Damaged = true
		}
	}
	return l.syncRecovered()
}

// replaySegment loads a segment, and returns where its sound records end: 0 if it has no directory.
func (l *Log) replaySegment(data []byte, segment uint64) (end int, err error) {
	for offset, r := range records(data, segment) {
		switch {
		case offset != end:
			return end, nil
		case offset > 0:
			if !l.replay(r, offset) {
				return end, nil
			}
		case r.kind == kindDirectory && r.index != formatVersion:
			return 0, fmt.Errorf("%s has format version %d, but this release reads version %d; run the release that wrote it, or a later one",
				fileName(segmentPattern, segment), r.index, formatVersion)
		case r.kind != kindDirectory || !l.loadDirectory(r.body):
			return 0, nil
		}
		l.segment, end = segment, offset+r.size()
	}
	return end, nil
}

func (l *Log) loadDirectory(body []byte) bool {
	var directory journalpb.LogDirectory
	if proto.Unmarshal(body, &directory) != nil {
		return false
	}
	for _, d := range directory.GetLanes() {
		loaded, ok := laneOf(d)
		if !ok {
			l.lanes, l.laneIDs = map[model.LaneID]*lane{}, nil
			return false
		}
		*l.lane(model.LaneID(d.GetLane())) = *loaded
	}
	return true
}

// replay applies a record that lies at an offset of the newest segment.
func (l *Log) replay(r record, offset int) bool {
	if !l.lane(r.lane).replay(r, l.segment) {
		return false
	}
	if r.isEntry() {
		addSlot(l.slots, r, offset)
	}
	return true
}

// loadSnapshots empties a lane whose snapshot is missing or damaged: its entries mean nothing without it.
// The next write makes that final, so an error that may pass stops the start instead.
func (l *Log) loadSnapshots() error {
	for _, id := range l.laneIDs {
		known := l.lanes[id]
		if known.base == 0 {
			continue
		}
		r, ok, err := readRecord(l.fs, fileName(snapshotPattern, id, known.base), 0)
		if err != nil {
			return err
		}
		if ok && r.kind == kindSnapshot && r.lane == id && r.index == known.base && r.term == known.term(known.base) {
			known.snapshotData = r.body
		} else {
			*known = lane{state: State{Term: known.state.Term, Vote: known.state.Vote, Damaged: true}}
		}
	}
	return nil
}

// syncRecovered covers a process that died between a write and its sync: what
// was just read may be only in the page cache, and is about to be relied on.
func (l *Log) syncRecovered() error {
	if l.segment == 0 {
		return nil
	}
	file, err := l.fs.Open(fileName(segmentPattern, l.segment))
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), l.fs.SyncDir(Dir))
}

// loss describes what lies past the point where the log is cut.
type loss struct {
	confirmed bool // it is more than a torn last batch
	lanes     []model.LaneID
}

func (s *loss) survey(data []byte, cut place) {
	for r := range salvage(data, cut) {
		s.confirmed = s.confirmed || int64(r.synced) > int64(cut.offset)
		if r.kind != kindDirectory && !slices.Contains(s.lanes, r.lane) {
			s.lanes = append(s.lanes, r.lane)
		}
	}
}

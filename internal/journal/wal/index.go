package wal

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// slot is where an entry lies in its segment.
type slot struct{ offset, size int }

func (s slot) end() int { return s.offset + s.size }

func laneSlots(index *journalpb.SegmentIndex, id model.LaneID) *journalpb.LaneSlots {
	for _, slots := range index.GetLanes() {
		if slots.GetLane() == uint32(id) {
			return slots
		}
	}
	return nil
}

// addSlot notes an entry's record, in place of any at or after its index.
func addSlot(index *journalpb.SegmentIndex, r record, offset int) {
	slots := laneSlots(index, r.lane)
	if slots == nil {
		slots = &journalpb.LaneSlots{Lane: uint32(r.lane)}
		index.Lanes = append(index.Lanes, slots)
	}
	n, _ := slices.BinarySearch(slots.Indexes, r.index)
	slots.Indexes = append(slots.Indexes[:n], r.index)
	slots.Offsets = append(slots.Offsets[:n], uint32(offset))
	slots.Sizes = append(slots.Sizes[:n], uint32(r.size()))
}

func countSlots(index *journalpb.SegmentIndex) (n int) {
	for _, slots := range index.GetLanes() {
		n += len(slots.GetIndexes())
	}
	return n
}

// findSlots returns the slots of consecutive entries from lo, below hi, that fit in maxBytes; at least one if lo is there.
func findSlots(index *journalpb.SegmentIndex, id model.LaneID, lo, hi uint64, maxBytes int) (found []slot) {
	slots := laneSlots(index, id)
	n := min(len(slots.GetIndexes()), len(slots.GetOffsets()), len(slots.GetSizes()))
	at, _ := slices.BinarySearch(slots.GetIndexes(), lo)
	for ; at < n && lo < hi && slots.Indexes[at] == lo; at, lo = at+1, lo+1 {
		size := int(slots.Sizes[at])
		if maxBytes -= size; size > headerBytes+MaxEntryBytes || maxBytes < 0 && len(found) > 0 {
			break
		}
		found = append(found, slot{int(slots.Offsets[at]), size})
	}
	return found
}

// saveIndex writes an index file. Readers can do without it, so it is worth neither a sync nor a failure.
func (l *Log) saveIndex(segment uint64, index *journalpb.SegmentIndex) {
	data := record{kind: kindIndex, body: model.Marshal(index)}.appendTo(nil, place{segment: segment})
	if file, err := createFile(l.fs, fileName(indexPattern, segment), data); err == nil {
		_ = file.Close()
	}
}

// loadIndex returns the index of a segment that has been left. The index file
// is only a cache: without it, the segment is scanned, and the file written again.
func (l *Log) loadIndex(segment uint64) *journalpb.SegmentIndex {
	if index, ok := l.indexes.Get(segment); ok {
		return index
	}
	index := new(journalpb.SegmentIndex)
	r, ok, _ := readRecord(l.fs, fileName(indexPattern, segment), segment) // The segment itself says the same.
	if !ok || r.kind != kindIndex || proto.Unmarshal(r.body, index) != nil {
		data, err := disk.ReadFile(l.fs, fileName(segmentPattern, segment))
		if err != nil {
			return nil
		}
		index = indexOf(data, segment)
		l.saveIndex(segment, index)
	}
	l.indexes.Add(segment, index)
	return index
}

// indexOf finds the sound entries in the bytes of a segment or a patch.
func indexOf(data []byte, segment uint64) *journalpb.SegmentIndex {
	index := new(journalpb.SegmentIndex)
	for offset, r := range records(data, segment) {
		if r.isEntry() {
			addSlot(index, r, offset)
		}
	}
	return index
}

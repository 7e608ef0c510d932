package wal

import (
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// maxGapBytes is how much of other lanes' records a read takes in to save a system call.
const maxGapBytes = 4 << 10

// Cached is like Entries, but never touches the disk: it returns nil unless entry lo is in memory.
func (l *Log) Cached(id model.LaneID, lo, hi uint64, maxBytes int) []Entry {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return Clip(l.peek(id).tail.entries, lo, hi, maxBytes)
}

// Entries returns consecutive entries of a lane from lo, below hi, that fit in maxBytes. It may stop
// short, but returns at least one if lo < hi. Entries that are not committed may yet be replaced.
func (l *Log) Entries(id model.LaneID, lo, hi uint64, maxBytes int) ([]Entry, error) {
	if lo >= hi {
		return nil, nil
	}
	if entries := l.Cached(id, lo, hi, maxBytes); entries != nil {
		return entries, nil
	}
	for {
		from, err := l.locate(id, lo, hi, maxBytes)
		if err != nil {
			return nil, err
		}
		entries := l.matching(id, lo, l.readSlots(id, fileName(segmentPattern, from.segment), from.segment, from.slots))
		if len(entries) == 0 {
			entries = l.readPatches(id, lo, hi, maxBytes)
		}
		if len(entries) > 0 {
			l.noteRead(id, lo)
			return entries, nil
		}
		if l.noteDamage(id, lo, from.term) {
			return nil, fmt.Errorf("lane %d, entry %d in %s: %w", id, lo, fileName(segmentPattern, from.segment), ErrDamaged)
		}
	}
}

// location is where a run of entries lay when a read began.
type location struct {
	segment uint64
	term    uint64 // of the first
	slots   []slot
}

func (l *Log) locate(id model.LaneID, lo, hi uint64, maxBytes int) (location, error) {
	l.mu.RLock()
	lane := l.peek(id)
	base, last := lane.base, lane.last
	segment, next := lane.segments.at(lo)
	found := location{segment: segment, term: lane.term(lo)}
	hi = min(hi, next, last+1)
	newest := segment == l.segment
	if newest {
		found.slots = findSlots(l.slots, id, lo, hi, maxBytes)
	}
	l.mu.RUnlock()

	switch {
	case lo <= base:
		return location{}, ErrCompacted
	case lo > last:
		return location{}, ErrUnavailable
	case !newest:
		found.slots = findSlots(l.loadIndex(segment), id, lo, hi, maxBytes)
	}
	return found, nil
}

// readSlots returns the entries in a file's slots, up to the first that cannot be read, whatever the cause. A patch has segment 0.
func (l *Log) readSlots(id model.LaneID, name string, segment uint64, slots []slot) (entries []Entry) {
	file, err := l.fs.Open(name)
	if err != nil {
		return nil
	}
	defer file.Close()
	for len(slots) > 0 {
		n := 1
		for n < len(slots) && slots[n].offset >= slots[n-1].end() && slots[n].offset <= slots[n-1].end()+maxGapBytes {
			n++
		}
		start := slots[0].offset
		data := make([]byte, slots[n-1].end()-start)
		read, _ := file.ReadAt(data, int64(start)) // what is missing fails to decode
		for _, s := range slots[:n] {
			r, _, sound := decodeRecord(data[min(s.offset-start, read):read], place{segment, s.offset})
			e, ok := r.entry()
			if !sound || !ok || r.lane != id {
				return entries
			}
			entries = append(entries, e)
		}
		slots = slots[n:]
	}
	return entries
}

func (l *Log) readPatches(id model.LaneID, lo, hi uint64, maxBytes int) []Entry {
	l.mu.RLock()
	patches := slices.Clone(l.patches)
	l.mu.RUnlock()
	for _, patch := range slices.Backward(patches) {
		if patch.lane != id || lo < patch.first || lo > patch.last {
			continue
		}
		read := func(index *journalpb.SegmentIndex) []Entry {
			return l.matching(id, lo, l.readSlots(id, patch.name(), 0, findSlots(index, id, lo, hi, maxBytes)))
		}
		// Readers of one shard ask for single entries, which must not each read and keep the whole file.
		if index, known := l.patchIndexes.Get(patch); known {
			if entries := read(index); len(entries) > 0 {
				return entries
			}
		}
		data, _ := disk.ReadFile(l.fs, patch.name()) // an unreadable patch is fetched again
		index := indexOf(data, 0)
		l.patchIndexes.Add(patch, index)
		if entries := read(index); len(entries) > 0 {
			return entries
		}
	}
	return nil
}

// matching returns as many of the entries as are the lane's own from lo on.
// An index and a term name one entry, on every node and for ever.
func (l *Log) matching(id model.LaneID, lo uint64, entries []Entry) []Entry {
	l.mu.RLock()
	defer l.mu.RUnlock()
	lane := l.peek(id)
	for i, e := range entries {
		if e.Index != lo+uint64(i) || !lane.holds(e.Index, e.Term) {
			return entries[:i]
		}
	}
	return entries
}

// noteRead takes back the record of a read that failed for a passing cause, such as too many open files.
func (l *Log) noteRead(id model.LaneID, index uint64) {
	if l.Damage(id) != index {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if lane := l.peek(id); lane.unreadable == index {
		lane.unreadable = 0
	}
}

// noteDamage records a failed read, unless the cause is that the entry has just been replaced or compacted.
func (l *Log) noteDamage(id model.LaneID, index, term uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	lane := l.peek(id)
	if index == lane.base || !lane.holds(index, term) {
		return false
	}
	lane.unreadable = index
	return true
}

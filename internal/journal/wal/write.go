package wal

import (
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// maxSegmentEntries bounds a segment's index when entries are small.
const maxSegmentEntries = 1 << 16

// Write asks the writer to make a change to one lane durable. It answers with a Written.
type Write struct {
	Lane model.LaneID
	// Drop empties a lane that has moved to other nodes. Nothing else may be set with it.
	Drop bool
	// Snapshot, if newer than the lane's, replaces the entries through its index. Later entries
	// stay if the lane holds that very entry, which makes this the way to compact too.
	Snapshot *Snapshot
	// Entries are consecutive, leave no gap, and replace any from their first index on.
	Entries []Entry
	State   *State
}

// Written confirms a Write. The writes of one sender are confirmed in order.
type Written struct{ Write *Write }

// Patch gives the writer a peer's copies of damaged entries. Those that are not the lane's own are ignored.
type Patch struct {
	Lane    model.LaneID
	Entries []Entry
}

// commit makes writes durable with one sync, and then visible. After an error none
// of them is visible, and all must be tried again.
func (l *Log) commit(writes []*Write) error {
	batch, err := l.prepare(writes)
	if err != nil {
		return err
	}
	if l.file == nil || l.size >= l.options.SegmentBytes || countSlots(l.slots) >= maxSegmentEntries {
		if err := l.startSegment(); err != nil {
			return err
		}
	}
	if err := l.append(batch); err != nil {
		return err
	}
	countLogged(writes)
	if l.publish(batch, writes) {
		// Damage to the last batch passes for a torn write, so follow this one with another before relying on it to delete files.
		lane := writes[0].Lane
		if witness := []record{voteRecord(lane, l.peek(lane).state)}; l.append(witness) == nil {
			l.publish(witness, nil)
		}
		l.removeUnused()
	}
	return nil
}

// append writes and syncs a batch at the end of the open segment.
func (l *Log) append(batch []record) error {
	if l.buffer = l.buffer[:0]; cap(l.buffer) > maxBatchBytes {
		l.buffer = nil // one huge entry should not cost memory for ever
	}
	for _, r := range batch {
		r.synced = uint32(l.synced)
		l.buffer = r.appendTo(l.buffer, place{l.segment, l.size + len(l.buffer)})
	}
	l.spare.usualBatch += (len(l.buffer) - l.spare.usualBatch) / 32
	_, err := l.file.WriteAt(l.buffer, int64(l.size))
	if err == nil {
		err = l.file.Sync()
	}
	if err == nil && l.synced == 0 {
		err = l.fs.SyncDir(Dir)
	}
	// After a failed sync the kernel may call pages clean that never reached the disk, so a failure leaves the file.
	switch {
	case err == nil:
		l.synced = l.size + len(l.buffer)
		return nil
	case l.synced == 0:
		return errors.Join(err, l.Close(), l.fs.Remove(fileName(segmentPattern, l.segment)))
	default:
		return errors.Join(err, l.file.Truncate(int64(l.size)), l.Close())
	}
}

// prepare turns writes into records, and saves the snapshot files that these refer to.
func (l *Log) prepare(writes []*Write) (batch []record, err error) {
	bases := map[model.LaneID]uint64{}
	batch = make([]record, 0, 2*len(writes)) // an entry and a state, usually
	for _, w := range writes {
		if w.Drop {
			batch = append(batch, record{kind: kindDrop, lane: w.Lane})
		}
		if s := w.Snapshot; s != nil && s.Index > max(l.peek(w.Lane).base, bases[w.Lane]) {
			bases[w.Lane] = s.Index
			r := record{kind: kindSnapshot, lane: w.Lane, index: s.Index, term: s.Term, body: s.Data}
			if err := disk.WriteFile(l.fs, fileName(snapshotPattern, w.Lane, s.Index), r.appendTo(nil, place{})); err != nil {
				return nil, err
			}
			r.kind, r.body = kindBase, model.Marshal(s.Members)
			batch = append(batch, r)
		}
		for _, e := range w.Entries {
			batch = append(batch, entryRecord(w.Lane, e))
		}
		// The state comes last, so that a torn batch never leaves a commit index over entries that it was to replace.
		if w.State != nil {
			batch = append(batch, voteRecord(w.Lane, *w.State))
		}
	}
	return batch, nil
}

// publish shows a durable batch to readers, and reports whether it dropped any lane's prefix.
func (l *Log) publish(batch []record, writes []*Write) (rebased bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range batch {
		if !l.replay(r, l.size) {
			panic(fmt.Sprintf("wal: record of kind %d at index %d does not follow lane %d", r.kind, r.index, r.lane))
		}
		l.size += r.size()
		if e, ok := r.entry(); ok {
			l.lanes[r.lane].tail.add(e)
		}
	}
	for _, w := range writes {
		if lane := l.peek(w.Lane); w.Snapshot != nil && w.Snapshot.Index == lane.base {
			lane.snapshotData, rebased = w.Snapshot.Data, true
		}
		if w.Drop {
			l.patches, rebased = slices.DeleteFunc(l.patches, func(p patchFile) bool { return p.lane == w.Lane }), true
		}
	}
	l.trimTails()
	return rebased
}

// startSegment leaves the newest segment for a new one that begins with the directory, which the first batch syncs.
func (l *Log) startSegment() error {
	directory := new(journalpb.LogDirectory)
	for _, id := range l.laneIDs {
		directory.Lanes = append(directory.Lanes, l.lanes[id].directory(id))
	}
	first := record{kind: kindDirectory, index: formatVersion, body: model.Marshal(directory)}
	// From here on the old segment takes no more: a failure below may leave the new one to be found by Open.
	if l.file != nil && l.size < l.options.SegmentBytes {
		_ = l.file.Truncate(int64(l.size)) // only zeros go
	}
	if err := l.Close(); err != nil {
		return err
	}
	file, err := l.createSegment(fileName(segmentPattern, l.nextSegment), first.appendTo(nil, place{segment: l.nextSegment}))
	if err != nil {
		return err
	}
	if countSlots(l.slots) > 0 {
		l.saveIndex(l.segment, l.slots)
		l.indexes.Add(l.segment, l.slots)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.file, l.size, l.synced = file, first.size(), 0
	l.segment, l.slots = l.nextSegment, new(journalpb.SegmentIndex)
	l.nextSegment++
	return nil
}

// patch saves peers' copies of entries beside the segments.
func (l *Log) patch(p *Patch) error {
	if len(p.Entries) == 0 {
		return nil
	}
	entries := l.matching(p.Lane, p.Entries[0].Index, p.Entries)
	if len(entries) == 0 {
		return nil
	}
	file := patchFile{p.Lane, entries[0].Index, entries[len(entries)-1].Index}
	if wanted := l.Damage(p.Lane); wanted < file.first || wanted > file.last {
		return nil
	}
	var data []byte
	for _, e := range entries {
		data = entryRecord(p.Lane, e).appendTo(data, place{offset: len(data)})
	}
	if err := disk.WriteFile(l.fs, file.name(), data); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !slices.Contains(l.patches, file) {
		l.patches = append(l.patches, file)
	}
	l.lanes[p.Lane].unreadable = 0
	return nil
}

// removeUnused deletes the files that no lane refers to. What it fails on is left for the next time.
func (l *Log) removeUnused() {
	l.mu.Lock()
	l.patches = slices.DeleteFunc(l.patches, func(p patchFile) bool { return p.last <= l.peek(p.lane).base })
	l.mu.Unlock()
	used := map[uint64]bool{l.segment: true}
	for _, id := range l.laneIDs {
		for _, segment := range l.lanes[id].segments.values {
			used[segment] = true
		}
	}
	names, _ := l.fs.List(Dir)
	for _, name := range names {
		var segment, index uint64
		var p patchFile
		switch {
		case path.Ext(name) == ".tmp",
			matches(name, segmentPattern, &segment) && !used[segment],
			matches(name, indexPattern, &segment) && !used[segment],
			matches(name, snapshotPattern, &p.lane, &index) && index != l.peek(p.lane).base,
			matches(name, patchPattern, &p.lane, &p.first, &p.last) && !slices.Contains(l.patches, p):
			_ = l.fs.Remove(path.Join(Dir, name))
		}
	}
}

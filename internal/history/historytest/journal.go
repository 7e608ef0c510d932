// Package historytest provides a journal in memory, and lanes of random inputs
// whose answers are known without any index.
package historytest

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// Journal implements history.Journal.
type Journal struct {
	topology *journalpb.Topology

	mu      sync.Mutex
	entries map[model.LaneID][][]byte
	gone    map[model.LaneID]uint64
	changed chan struct{}
	read    int
}

// NewJournal returns a journal that holds every lane of the topology, each empty.
func NewJournal(topology *journalpb.Topology) *Journal {
	j := &Journal{topology: topology, entries: map[model.LaneID][][]byte{}, gone: map[model.LaneID]uint64{}, changed: make(chan struct{})}
	for lane := range topology.Lanes {
		j.entries[model.LaneID(lane)] = nil
	}
	return j
}

// Append commits entries.
func (j *Journal) Append(lane model.LaneID, entries ...[]byte) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.entries[lane] = append(j.entries[lane], entries...)
	close(j.changed)
	j.changed = make(chan struct{})
}

// Compact makes the entries through index unreadable.
func (j *Journal) Compact(lane model.LaneID, index uint64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.gone[lane] = max(j.gone[lane], index)
}

// Snapshot returns the lane's state after the entries that are unreadable.
func (j *Journal) Snapshot(lane model.LaneID) wal.Snapshot {
	j.mu.Lock()
	defer j.mu.Unlock()
	books := ledger.New(lane)
	for i, entry := range j.entries[lane][:j.gone[lane]] {
		if err := books.Apply(uint64(i+1), entry); err != nil {
			panic(err)
		}
	}
	return wal.Snapshot{Index: books.Index, Data: books.Save()}
}

// EntriesRead counts the entries that have been read.
func (j *Journal) EntriesRead() int {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.read
}

// Lanes implements history.Journal.
func (j *Journal) Lanes() []model.LaneID {
	j.mu.Lock()
	defer j.mu.Unlock()
	return slices.Sorted(maps.Keys(j.entries))
}

// Await implements history.Journal.
func (j *Journal) Await(ctx context.Context, lane model.LaneID, index uint64) (uint64, error) {
	for {
		j.mu.Lock()
		committed, changed := uint64(len(j.entries[lane])), j.changed
		j.mu.Unlock()
		if committed >= index {
			return committed, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

// First implements history.Journal.
func (j *Journal) First(lane model.LaneID) uint64 {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.gone[lane] + 1
}

// Entries implements history.Journal.
func (j *Journal) Entries(lane model.LaneID, lo, hi uint64, maxBytes int) ([][]byte, error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if lo <= j.gone[lane] || hi > uint64(len(j.entries[lane]))+1 {
		return nil, errors.New("the log does not hold those entries")
	}
	var entries [][]byte
	for size := 0; lo < hi && size < maxBytes; lo++ {
		entry := j.entries[lane][lo-1]
		entries, size = append(entries, entry), size+len(entry)
	}
	j.read += len(entries)
	return entries, nil
}

// Topology implements history.Journal.
func (j *Journal) Topology() *journalpb.Topology { return j.topology }

// Copies implements history.Journal. No shard has any.
func (*Journal) Copies(model.LaneID, int) []actor.Addr { return nil }

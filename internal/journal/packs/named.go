package packs

import (
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/wal"
)

// Named returns the checkpoints that a lane's log names through an entry, in a ledger of which nothing else is
// brought up to date. If visit is not nil, it sees that ledger after each chunk.
func Named(log *wal.Log, lane model.LaneID, last uint64, visit func(*ledger.Ledger)) (*ledger.Ledger, error) {
	snapshot := log.Snapshot(lane)
	books, err := ledger.Load(lane, snapshot.Data)
	if err != nil {
		return nil, err
	}
	for entry, err := range log.Range(lane, snapshot.Index+1, last+1) {
		if err != nil {
			return nil, err
		}
		for in, packed := range model.Inputs(entry.Data) {
			if in.Kind == model.KindChunk && books.Apply(entry.Index, packed) == nil && visit != nil {
				visit(books)
			}
		}
	}
	return books, nil
}

package cache

import (
	"sync"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// maxBlockBytes is the largest block that is cached. Larger ones are always derived again.
	maxBlockBytes = 16 << 20
	// maxQueuedBytes bounds the blocks on their way from all writers to the store.
	maxQueuedBytes = 32 << 20
	// batchBytes is where a writer passes its blocks on without waiting for Flush.
	batchBytes = 256 << 10
)

// batches recycles the pages that carry blocks from writers to the store.
var batches = sync.Pool{New: func() any { return new(page) }}

// Writer hands one actor's blocks to the store. Only that actor may use it.
type Writer struct {
	store *Store
	batch *page
}

// Writer returns a new writer.
func (s *Store) Writer() *Writer { return &Writer{store: s} }

// Add gives the store a block, or drops it if the store is too far behind. It never blocks.
// It copies a block of up to cell.ReusedBlockBytes, and keeps a longer one, which must not change.
func (w *Writer) Add(env actor.Env, digest model.CellDigest, records []byte) {
	if len(records) > maxBlockBytes {
		w.store.dropped.Add(1)
		return
	}
	if len(records) > cell.ReusedBlockBytes {
		w.Flush(env)
		w.batch = pageOf(keyOf(digest), records)
		w.Flush(env)
		return
	}
	if w.batch == nil {
		w.batch = batches.Get().(*page)
	}
	w.batch.add(keyOf(digest), records)
	if w.batch.size() >= batchBytes {
		w.Flush(env)
	}
}

// Flush makes the added blocks readable. Call it before reporting their digests.
func (w *Writer) Flush(env actor.Env) {
	batch := w.batch
	if batch == nil {
		return
	}
	w.batch = nil
	if w.store.queued.Add(int64(batch.size())) > maxQueuedBytes {
		w.store.dropped.Add(int64(batch.directory.count()))
		w.store.release(batch)
		return
	}
	env.Send(actor.Addr{Node: env.Self().Node, Port: actor.PortTelemetry}, batch)
}

// release gives back a batch's share of the queue, and its memory.
func (s *Store) release(batch *page) {
	s.queued.Add(-int64(batch.size()))
	if batch.reset() {
		batches.Put(batch)
	}
}

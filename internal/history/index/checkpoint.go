package index

import (
	"context"
	"io"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/packs"
)

// Checkpoint emits the pieces of a shard's latest checkpoint at or before an
// epoch, each with the checkpoint's epoch. It emits nothing if there is none.
func (l *Lane) Checkpoint(ctx context.Context, shard int, at model.Epoch, emit Emit) error {
	ref, err := l.findAgreed(ctx, shard, at)
	if err != nil {
		return err
	}
	if ref.GetLayout() != nil {
		return l.eachPiece(ctx, ref, func(data []byte) error { return emit(data, model.Epoch(ref.Epoch)) })
	}
	return l.eachChunk(ctx, ref, 0, len(ref.GetIndexes()), func(data []byte) error { return emit(data, model.Epoch(ref.Epoch)) })
}

// CellStates is Checkpoint with only some cells, and no outbox. It does not read the state of the others.
func (l *Lane) CellStates(ctx context.Context, shard int, cells []uint64, at model.Epoch, emit Emit) error {
	ref, err := l.findAgreed(ctx, shard, at)
	if err != nil || ref == nil {
		return err
	}
	whole, err := l.openChunks(ctx, ref)
	if err != nil {
		return err
	}
	const stateField = 1
	state, _, err := packs.Decode(whole)
	var kept []byte
	if err == nil {
		kept, err = history.KeepCells(state, func(id model.CellID) bool { return slices.Contains(cells, uint64(id)) })
	}
	if err == nil {
		err = emit(stored.FieldHead(stateField, int64(len(kept))), model.Epoch(ref.Epoch))
	}
	for piece := range slices.Chunk(kept, pieceBytes) {
		if err == nil {
			err = emit(piece, model.Epoch(ref.Epoch))
		}
	}
	return err
}

// eachChunk visits the data of a checkpoint's chunks from lo up to hi, which count from 0.
func (l *Lane) eachChunk(ctx context.Context, ref *journalpb.CheckpointRef, lo, hi int, visit func([]byte) error) error {
	for lo < hi {
		s, err := l.holding(ctx, (*historypb.Position).GetIndex, ref.Indexes[lo])
		if err != nil {
			return err
		}
		count, _ := slices.BinarySearch(ref.Indexes[lo:hi], s.End.Index+1)
		end := lo + count
		err = s.eachPart(ctx, ref.Source, slices.Compact(slices.Clone(ref.Indexes[lo:end])), func(_ uint64, part []byte) error {
			for in := range model.Inputs(part) {
				if lo == end || in.Kind != model.KindChunk || in.Source != ref.Source || in.Seq != uint64(lo+1) {
					continue
				}
				chunk, err := ledger.ReadChunk(in.Body)
				if lo++; err == nil {
					err = visit(chunk.Data)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		} else if lo < end {
			return model.ErrMalformed
		}
	}
	return nil
}

// chunks is a checkpoint whose chunks are read when they are needed. All but the last have one size. It is for one goroutine.
type chunks struct {
	read        func(number int) ([]byte, error)
	count       int
	each, total int64
	// held is the chunk with that number.
	held   []byte
	number int
}

func (l *Lane) openChunks(ctx context.Context, ref *journalpb.CheckpointRef) (stored.Bytes, error) {
	if ref.Layout != nil {
		return packs.Open(ref.Layout, func(r packs.Range) ([]byte, error) { return l.readPack(ctx, ref, r) }), nil
	}
	c := &chunks{count: len(ref.Indexes), read: func(number int) (data []byte, err error) {
		err = l.eachChunk(ctx, ref, number, number+1, func(found []byte) error {
			data = found
			return nil
		})
		return data, err
	}}
	last, err := c.read(c.count - 1)
	if err == nil {
		c.held, err = c.read(0)
	}
	c.each = int64(len(c.held))
	c.total = c.each*int64(c.count-1) + int64(len(last))
	return c, err
}

func (c *chunks) Size() int64 { return c.total }

func (c *chunks) ReadAt(p []byte, offset int64) (done int, err error) {
	for at := offset; done < len(p); at = offset + int64(done) {
		if at >= c.total {
			return done, io.EOF
		}
		if number := min(int(at/c.each), c.count-1); number != c.number {
			data, err := c.read(number)
			if err != nil {
				return done, err
			} else if number < c.count-1 && int64(len(data)) != c.each {
				return done, model.ErrMalformed
			}
			c.held, c.number = data, number
		}
		done += copy(p[done:], c.held[at-int64(c.number)*c.each:])
	}
	return done, nil
}

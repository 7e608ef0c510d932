package replay

import (
	"context"
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/history"
)

// Derive produces the record blocks of some cells of one shard again, in order
// of epoch and then of cell, from the nearest checkpoint and carried bytes. No
// cells means all of the shard, and the control lane means the grid. The blocks
// are the caller's to keep, and to check against their saved digests.
func Derive(ctx context.Context, src history.Source, lane model.LaneID, shardNumber int, cells []model.CellID,
	from, through model.Epoch, yield func(digest model.CellDigest, records []byte) error,
) error {
	from = max(from, 1)
	if from > through {
		return nil
	}
	start, checkpoint, err := src.Checkpoint(ctx, lane, shardNumber, from-1)
	if err != nil {
		return fmt.Errorf("read the checkpoint of lane %d shard %d before epoch %d: %w", lane, shardNumber, from, err)
	}
	emit := func(b block) error {
		if b.digest.Epoch < from {
			return nil
		}
		if len(b.records) <= cell.ReusedBlockBytes {
			b.records = slices.Clone(b.records)
		}
		return yield(b.digest, b.records)
	}
	if lane == model.ControlLane {
		return deriveGrid(ctx, src, checkpoint.GetState(), start+1, through, emit)
	}

	cells = slices.Sorted(slices.Values(cells))
	wanted := func(id model.CellID) bool {
		_, listed := slices.BinarySearch(cells, id)
		return listed || len(cells) == 0 && id.Shard() == shardNumber
	}
	state, err := filterState(checkpoint.GetState(), wanted)
	if err != nil {
		return err
	}
	p, err := newPlayer(state, new(cell.Programs), wanted, emit)
	if err != nil {
		return err
	}
	if len(cells) == 1 {
		err = history.OwnTape(ctx, src, cells[0], start+1, through, p.feed(ctx))
	} else {
		err = src.Lane(ctx, lane, start+1, through, true, p.feed(ctx))
	}
	if err != nil {
		return err
	}
	return p.endEpoch(ctx)
}

func deriveGrid(ctx context.Context, src history.Source, state []byte, from, through model.Epoch, emit func(block) error) error {
	g, err := grid.Load(state)
	if err != nil {
		return err
	}
	return src.Lane(ctx, model.ControlLane, from, through, true, eachInput(func(in *model.Input, _ []byte) error {
		if in.Kind != model.KindSeal {
			g.Apply(in)
			return checkCarried(in)
		}
		seal, err := in.Seal()
		if err != nil {
			return err
		}
		if records := g.Seal(seal).Records; len(records) > 0 {
			return emit(gridBlock(seal.Epoch, records))
		}
		return nil
	}))
}

func gridBlock(epoch model.Epoch, records []byte) block {
	return block{model.CellDigest{Epoch: epoch, Cell: model.Grid, Digest: record.Digest(records)}, records}
}

// checkCarried makes sure that a crossing comes with the body that was stamped.
func checkCarried(in *model.Input) error {
	if in.Kind == model.KindCrossing && model.Checksum(in.Body) != in.Check {
		return fmt.Errorf("the carried bytes of crossing %d from %v to %v are missing or damaged; a replay of the whole grid derives them",
			in.Seq, model.CellID(in.Source), in.Cell)
	}
	return nil
}

// player runs cells of one lane on inputs with carried bytes, so it needs no other lane.
type player struct {
	set    *shard.Set
	wanted func(model.CellID) bool
	// emit takes the blocks of each epoch in order. They are valid as a shard.Sink's are.
	emit func(block) error
	// epoch is that of the latest marker.
	epoch  model.Epoch
	blocks []block
	bytes  []byte
}

func newPlayer(state []byte, programs *cell.Programs, wanted func(model.CellID) bool, emit func(block) error) (p *player, err error) {
	p = &player{wanted: wanted, emit: emit}
	p.set, err = loadSet(state, programs, sink{block: func(digest model.CellDigest, records []byte) {
		if len(records) <= cell.ReusedBlockBytes {
			p.bytes = append(p.bytes, records...)
			records = p.bytes[len(p.bytes)-len(records):]
		}
		p.blocks = append(p.blocks, block{digest, records})
	}})
	return p, err
}

func (p *player) feed(ctx context.Context) func([]byte) error {
	return eachInput(func(in *model.Input, _ []byte) (err error) {
		switch {
		case in.Kind == model.KindMarker:
			err = p.endEpoch(ctx)
			p.epoch = in.Epoch
		case p.wanted(in.Cell):
			err = checkCarried(in)
		default:
			p.set.Overhear(in)
			return nil
		}
		if err != nil {
			return err
		}
		return p.set.Push(in)
	})
}

func (p *player) endEpoch(ctx context.Context) error {
	p.set.End()
	if err := runDry(ctx, p.set); err != nil {
		return err
	}
	slices.SortFunc(p.blocks, func(a, b block) int { return model.CompareDigests(a.digest, b.digest) })
	for i, b := range p.blocks {
		p.blocks[i] = block{} // emit may wait for long
		if err := p.emit(b); err != nil {
			return err
		}
	}
	p.blocks, p.bytes = p.blocks[:0], p.bytes[:0]
	return nil
}

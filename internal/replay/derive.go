package replay

import (
	"context"
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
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
		start, checkpoint, err := src.Checkpoint(ctx, lane, shardNumber, from-1)
		if err != nil {
			return fmt.Errorf("read the checkpoint of the grid before epoch %d: %w", from, err)
		}
		return deriveGrid(ctx, src, checkpoint.GetState(), start+1, through, emit)
	}

	cells = slices.Sorted(slices.Values(cells))
	wanted := func(id model.CellID) bool {
		_, listed := slices.BinarySearch(cells, id)
		return listed || len(cells) == 0 && id.Shard() == shardNumber
	}
	start, state, err := stateBefore(ctx, src, lane, shardNumber, cells, wanted, from)
	if err != nil {
		return err
	}
	if start == 0 && len(cells) > 1 {
		if head, err := src.Head(ctx); err != nil {
			return err
		} else if head.Horizon != 0 {
			return deriveApart(ctx, src, cells, from, through, yield)
		}
	}
	p, err := newPlayer(state, new(cell.Programs), wanted, emit)
	if err != nil {
		return err
	}
	if len(cells) == 1 {
		return p.playOn(ctx, src, cells[0], start+1, through)
	}
	if err := src.Lane(ctx, lane, start+1, through, true, p.feed(ctx, nil)); err != nil {
		return err
	}
	return p.endEpoch(ctx)
}

// stateBefore returns the wanted cells of a shard's latest checkpoint before an epoch. If they are few, cells lists them.
func stateBefore(ctx context.Context, src history.Source, lane model.LaneID, shardNumber int, cells []model.CellID,
	wanted func(model.CellID) bool, epoch model.Epoch,
) (at model.Epoch, state []byte, err error) {
	if seeker, seeks := src.(history.Seeker); seeks && len(cells) > 0 {
		at, state, err = seeker.CellStates(ctx, cells, epoch-1)
	} else {
		var checkpoint *journalpb.ShardCheckpoint
		at, checkpoint, err = src.Checkpoint(ctx, lane, shardNumber, epoch-1)
		state = checkpoint.GetState()
	}
	if err != nil {
		return 0, nil, fmt.Errorf("read the checkpoint of lane %d shard %d before epoch %d: %w", lane, shardNumber, epoch, err)
	}
	state, err = history.KeepCells(stored.Memory(state), wanted)
	return at, state, err
}

func deriveGrid(ctx context.Context, src history.Source, state []byte, from, through model.Epoch, emit func(block) error) error {
	g, err := LoadPast(src, state)
	if err != nil {
		return err
	}
	return src.Lane(ctx, model.ControlLane, from, through, true, feedGrid(g.Apply, func(seal model.Seal) error {
		if records := g.Seal(ctx, seal).Records; len(records) > 0 {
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

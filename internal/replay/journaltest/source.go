package journaltest

import (
	"context"
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

var _ history.Source = (*Journal)(nil)

// Head implements history.Source.
func (j *Journal) Head(context.Context) (history.Head, error) {
	topology := new(journalpb.Topology)
	for _, lane := range j.Lanes {
		topology.Lanes = append(topology.Lanes, &journalpb.LaneConfig{AfterEpoch: uint64(lane.after)})
	}
	return history.Head{Chained: j.Epoch(), Topology: topology, Divergences: j.Divergences}, nil
}

// Checkpoints implements history.Source.
func (j *Journal) Checkpoints(context.Context) ([]model.Epoch, error) {
	return slices.Clone(j.checkpoints), nil
}

// Checkpoint implements history.Source.
func (j *Journal) Checkpoint(_ context.Context, lane model.LaneID, shard int, at model.Epoch) (model.Epoch, *journalpb.ShardCheckpoint, error) {
	for _, epoch := range slices.Backward(j.checkpoints) {
		if checkpoint := j.Lanes[lane].shards[shard].checkpoints[epoch]; epoch <= at && checkpoint != nil {
			return epoch, checkpoint, nil
		}
	}
	return 0, &journalpb.ShardCheckpoint{}, nil
}

// eachEpoch fails for epochs that do not exist, where a real source would wait for them.
func (j *Journal) eachEpoch(ctx context.Context, from, through model.Epoch, visit func(model.Epoch) error) error {
	for epoch := from; epoch <= through; epoch++ {
		if epoch > j.Epoch() {
			return fmt.Errorf("the journal ends at epoch %d, before epoch %d", j.Epoch(), through)
		}
		if err := visit(epoch); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// inputs yields the inputs of a lane that keep accepts, which may change its copy of each.
func (j *Journal) inputs(ctx context.Context, lane model.LaneID, from, through model.Epoch, keep func(*model.Input) bool, yield func([]byte) error) error {
	return j.eachEpoch(ctx, from, through, func(epoch model.Epoch) error {
		var packed []byte
		for _, in := range j.Lanes[lane].Epochs[epoch] {
			if keep(&in) {
				packed = in.Append(packed)
			}
		}
		return yield(packed)
	})
}

// Lane implements history.Source.
func (j *Journal) Lane(ctx context.Context, lane model.LaneID, from, through model.Epoch, carried bool, yield func([]byte) error) error {
	return j.inputs(ctx, lane, from, through, func(in *model.Input) bool {
		if !carried && history.Derivable(in, j.Divergences) {
			in.Body = nil
		}
		return true
	}, yield)
}

// Tape implements history.Source.
func (j *Journal) Tape(ctx context.Context, cell model.CellID, from, through model.Epoch, yield func([]byte) error) error {
	return j.inputs(ctx, cell.Lane(), from, through, func(in *model.Input) bool { return in.Kind == model.KindMarker || in.Cell == cell }, yield)
}

// CellDigests implements history.Source.
func (j *Journal) CellDigests(ctx context.Context, cell model.CellID, from, through model.Epoch, yield func([]model.CellDigest) error) error {
	return j.LaneDigests(ctx, cell.Lane(), from, through, func(digests []model.CellDigest) error {
		return yield(slices.DeleteFunc(digests, func(d model.CellDigest) bool { return d.Cell != cell }))
	})
}

// LaneDigests implements history.Source.
func (j *Journal) LaneDigests(ctx context.Context, lane model.LaneID, from, through model.Epoch, yield func([]model.CellDigest) error) error {
	return j.eachEpoch(ctx, from, through, func(epoch model.Epoch) error { return yield(slices.Clone(j.Lanes[lane].Digests[epoch])) })
}

// Hashes implements history.Source.
func (j *Journal) Hashes(ctx context.Context, from, through model.Epoch) (hashes []model.Hash, err error) {
	err = j.eachEpoch(ctx, from, through, func(epoch model.Epoch) error {
		hashes = append(hashes, j.EpochHashes[epoch])
		return nil
	})
	return hashes, err
}

// Cached implements history.Source.
func (j *Journal) Cached(_ context.Context, digests []model.CellDigest) (blocks [][]byte, err error) {
	for _, d := range digests {
		blocks = append(blocks, j.Blocks[d])
	}
	return blocks, nil
}

package history

import (
	"context"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Source is the saved past of a cluster, wherever it lies. Epoch ranges are
// inclusive. A call whose range is not yet saved waits for it, or for its context.
// Callbacks may keep the bytes that they are given.
type Source interface {
	// Head says how far the history reaches.
	Head(ctx context.Context) (Head, error)
	// Checkpoints lists the epochs at which every shard and the grid have a
	// checkpoint, oldest first. Epoch 0, where all is empty, is not listed.
	Checkpoints(ctx context.Context) ([]model.Epoch, error)
	// Checkpoint returns a shard's latest checkpoint at or before an epoch, or
	// epoch 0 and an empty one.
	Checkpoint(ctx context.Context, lane model.LaneID, shard int, at model.Epoch) (model.Epoch, *journalpb.ShardCheckpoint, error)
	// Lane yields the packed inputs that a lane's machines see in those epochs.
	// Unless carried is set, the bodies of decisions are left out, and so are those of
	// crossings that no divergence covers.
	Lane(ctx context.Context, lane model.LaneID, from, through model.Epoch, carried bool, yield func(inputs []byte) error) error
	// Tape yields one cell's packed inputs in those epochs, with carried bytes and
	// with every marker. Its cost follows the cell's inputs, not the lane's.
	Tape(ctx context.Context, cell model.CellID, from, through model.Epoch, yield func(inputs []byte) error) error
	// CellDigests yields the digests saved live for one cell, or for the grid.
	CellDigests(ctx context.Context, cell model.CellID, from, through model.Epoch, yield func([]model.CellDigest) error) error
	// LaneDigests yields the digests saved live for all of a lane's cells.
	LaneDigests(ctx context.Context, lane model.LaneID, from, through model.Epoch, yield func([]model.CellDigest) error) error
	// Hashes returns the epoch hashes saved live.
	Hashes(ctx context.Context, from, through model.Epoch) ([]model.Hash, error)
	// Cached returns the stored records for each digest, which are all of one
	// shard. Each has been checked against its digest, or is nil if the cache lacks it.
	Cached(ctx context.Context, digests []model.CellDigest) ([][]byte, error)
}

// Head is the end of the verified history.
type Head struct {
	// Chained is the latest epoch whose hash is saved.
	Chained model.Epoch
	// Horizon is the checkpoint with which the history begins, or 0. Of earlier epochs, only the kept jobs' cells can be read.
	Horizon model.Epoch
	// Sealed is the latest epoch of a running cluster, and otherwise 0.
	Sealed      model.Epoch
	Topology    *journalpb.Topology
	Divergences []*journalpb.Divergence
}

// CheckpointBefore returns the latest checkpoint before an epoch, or 0 for the beginning.
func CheckpointBefore(ctx context.Context, src Source, epoch model.Epoch) (model.Epoch, error) {
	complete, err := src.Checkpoints(ctx)
	if at, _ := slices.BinarySearch(complete, epoch); at > 0 {
		return complete[at-1], err
	} else if err != nil {
		return 0, err
	}
	head, err := src.Head(ctx)
	if head.Horizon != 0 {
		err = Expired(head.Horizon)
	}
	return 0, err
}

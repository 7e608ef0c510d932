package index

import (
	"context"
	"errors"
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/packs"
)

// verdicts are those of the latest checks, by digest. The debugger and the archiver ask about a few checkpoints over and over.
type verdicts = lru.Cache[uint64, error]

func newVerdicts() *verdicts {
	cache, _ := lru.New[uint64, error](1024) // The only error is for a size that is not positive.
	return cache
}

// Check is packs.Check for one of the lane's checkpoints.
func (l *Lane) Check(ctx context.Context, ref *journalpb.CheckpointRef) error {
	if err := l.check(ctx, ref); err != nil {
		return fmt.Errorf("the checkpoint of shard %d at epoch %d: %w", ref.Shard, ref.Epoch, err)
	}
	return nil
}

func (l *Lane) check(ctx context.Context, ref *journalpb.CheckpointRef) error {
	if verdict, known := l.verdicts.Get(ref.GetDigest()); known || ref.GetDigest() == 0 {
		return verdict
	}
	encoded, err := l.openChunks(ctx, ref)
	if err != nil {
		return err
	}
	if err = packs.Check(l.Lane, ref, encoded); err == nil || errors.Is(err, packs.ErrNotAgreed) {
		l.verdicts.Add(ref.Digest, err)
	}
	return err
}

// findAgreed is FindCheckpoint for the latest one that passes its Check, and is not known to be lost.
func (l *Lane) findAgreed(ctx context.Context, shard int, at model.Epoch) (*journalpb.CheckpointRef, error) {
	for {
		ref, err := l.FindCheckpoint(ctx, shard, at)
		if ref == nil {
			return nil, err
		}
		if !l.lost.has(ref) {
			if err = l.Check(ctx, ref); !errors.Is(err, packs.ErrNotAgreed) {
				return ref, err
			}
			l.noteLost(ref, err)
		}
		at = model.Epoch(ref.Epoch - 1)
	}
}

func (l *Lane) noteLost(ref *journalpb.CheckpointRef, cause error) {
	l.Log.Warn("a checkpoint cannot be read; replay starts from an earlier one", "lane", l.Lane, "shard", ref.Shard, "epoch", ref.Epoch, "error", cause)
	l.lost.add(ref)
}

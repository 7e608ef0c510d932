package replay

import (
	"context"
	"iter"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// deriveApart is Derive with each cell on its own tape, since no lane can be read before the horizon.
func deriveApart(ctx context.Context, src history.Source, cells []model.CellID, from, through model.Epoch, yield func(model.CellDigest, []byte) error) (failure error) {
	type strand struct {
		block
		next func() (block, bool)
	}
	var strands []strand
	pull := func(s strand) {
		var more bool
		if s.block, more = s.next(); more {
			strands = append(strands, s)
		}
	}
	for _, id := range cells {
		next, stop := iter.Pull(func(pass func(block) bool) {
			stopped := false
			err := Derive(ctx, src, id.Lane(), id.Shard(), []model.CellID{id}, from, through, func(digest model.CellDigest, records []byte) error {
				if stopped = !pass(block{digest, records}); stopped {
					return context.Canceled
				}
				return nil
			})
			if !stopped && failure == nil {
				failure = err
			}
		})
		defer stop()
		pull(strand{next: next})
	}
	for failure == nil && len(strands) > 0 {
		slices.SortFunc(strands, func(a, b strand) int { return model.CompareDigests(b.digest, a.digest) })
		first := strands[len(strands)-1]
		if strands, failure = strands[:len(strands)-1], yield(first.digest, first.records); failure == nil {
			pull(first)
		}
	}
	return failure
}

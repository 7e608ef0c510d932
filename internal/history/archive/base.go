package archive

import (
	"context"

	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/platform/slack"
)

// baseAfter returns the ledger that stands in the log for its entries through a segment. It has the digests and balances of the epochs that were
// unchained then, since a recovery may cut off their hashes. The archive leaves those out in a stall, and then the log gives them.
func (a *Archiver) baseAfter(ctx context.Context, segment *historypb.Summary) ([]byte, error) {
	lane := a.Index.Lane
	state, err := a.Archive.State(ctx, lane, segment.Number)
	if err != nil {
		return nil, err
	}
	books, err := ledger.Load(lane, state)
	if err != nil || books.Whole() {
		return state, err
	}
	base := a.Snapshot(lane)
	if base.Index > segment.End.Index {
		return state, nil // The log has gone past it meanwhile, and will not take it.
	}
	if books, err = ledger.Load(lane, base.Data); err != nil {
		return nil, err
	}
	var pace slack.Pace
	err = a.Index.EachEntry(ctx, base.Index+1, segment.End.Index+1, func(index uint64, entry []byte) error {
		pace.Rest(ctx)
		return books.Apply(index, entry)
	})
	return books.Save(), err
}

// Base returns the ledger from which a restored log begins after a segment. By its balances, a restore tells whether another
// lane lacks stamps. The archive leaves those out in a stall, and then the stall's entries give them, unless some are gone.
func (a *Archive) Base(ctx context.Context, lane *index.Lane, segment uint64) ([]byte, error) {
	state, err := a.State(ctx, lane.Lane, segment)
	if err != nil {
		return nil, err
	}
	books, err := ledger.Load(lane.Lane, state)
	if err != nil || books.BalancesAfter() == books.Seal.Chained {
		return state, err
	}
	first, err := lane.Find((*historypb.Position).GetEpoch, uint64(books.Seal.Chained+1))
	if err == nil {
		err = books.Rebalance(func(visit func(uint64, []byte) error) error {
			return lane.EachEntryAhead(ctx, first.GetStart().GetIndex()+1, books.Index+1, a.Width(), visit)
		})
	}
	if IsLoss(err) {
		return state, nil
	}
	return books.Save(), err
}

package restore

import (
	"bytes"
	"context"
	"math"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive"
)

// holdsArchived reports whether the best control log is known to have the archive's last hash. A seal would not show that they are
// of one run, since a lane that was behind may have taken other inputs for an epoch that both have sealed.
func (r *Recovery) holdsArchived(ctx context.Context, s survey, b backup) bool {
	const none = math.MaxUint64
	end, err := surveyed{r, s}.reach(ctx, &historypb.ReachRequest{Whole: b.at.Epoch - 1, Epoch: none, Settled: none, Chained: none, HashOf: b.at.Epoch})
	if err != nil {
		return false
	}
	kept, _, err := archive.OpenAt(ctx, r.Archive, b.at)
	if err != nil {
		return false
	}
	defer kept.Close()
	hash, err := kept.HashOf(ctx, b.at, model.Epoch(b.at.Epoch))
	return err == nil && bytes.Equal(hash[:], end.Hash)
}

package debugger

import (
	"cmp"
	"context"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/records"
	"github.com/reprise-grid/reprise/internal/history/trial"
)

// TryShares works out what other shares would have made of the requests in some time before an epoch.
func (s *Session) TryShares(ctx context.Context, shares map[string]float64, last time.Duration, through model.Epoch) (*reprisev1.ShareTrial, error) {
	head, err := s.src.Await(ctx, through)
	if err != nil {
		return nil, err
	}
	end, err := s.timeOf(ctx, through)
	if err != nil {
		return nil, err
	}
	// No request is as early as the first epoch, in which jobs only start.
	from, err := records.FirstEpochAt(ctx, s.src, min(head.Horizon+2, through), through, end.AsTime().Add(-last))
	if err != nil {
		return nil, err
	}
	s.total.Store(trial.Passes * uint64(through+1-from))
	waits, failed := trial.Shares(ctx, s.src, from, through, shares, func() { s.done.Add(1) })
	start, err := s.timeOf(ctx, from)
	return &reprisev1.ShareTrial{Start: start, End: end, Waits: waits}, cmp.Or(failed, err)
}

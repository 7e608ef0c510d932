package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/catalog/runs"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// mostSeeding bounds how long a history without copies keeps a cluster from starting. The node derives the rest.
const mostSeeding = time.Minute

// Seed builds a catalog for a node that has yet to start, through an epoch that lies in the control lane's first so many segments.
// It returns the catalog's gap, if it has one. Only if partial is set does it go on without a copy of what has expired.
func Seed(ctx context.Context, fs disk.FS, src history.Source, copies runs.Shelf, segments uint64, through model.Epoch, partial bool) (*historypb.Gap, error) {
	if err := adopt(ctx, fs, src, copies, segments, through); err != nil {
		return nil, err
	}
	s, err := openStore(fs)
	if err != nil {
		return nil, err
	}
	c := New(fs, src, new(history.Changes), slog.New(slog.DiscardHandler))
	c.store, c.savedAt, c.passesExpired = s, time.Now(), partial
	limited, cancel := context.WithTimeout(ctx, mostSeeding)
	defer cancel()
	// The node goes on from there, and reports whatever has stopped this.
	if stopped := c.derive(limited, s.opened.Epoch+1, through); errors.Is(stopped, history.ErrExpired) {
		err = fmt.Errorf("the archive has no sound copy of the catalog, and %w", stopped)
	} else if stopped != nil && c.seal.Epoch > 0 {
		err = s.save(c.seal)
	}
	return s.gap, errors.Join(err, s.Close(), ctx.Err())
}

// AsOf is Seed and then Freeze, for a catalog of just that epoch.
func AsOf(ctx context.Context, fs disk.FS, src history.Source, copies runs.Shelf, segments uint64, epoch, accepted model.Epoch) (*runs.Frozen, error) {
	for reached := model.Epoch(0); ; {
		if _, err := Seed(ctx, fs, src, copies, segments, epoch, false); err != nil {
			return nil, err
		}
		s, err := openStore(fs)
		if err != nil {
			return nil, err
		} else if s.opened.Epoch == epoch {
			defer s.Close()
			return s.freezeIfWhole(accepted)
		} else if err := s.Close(); err != nil || s.opened.Epoch == reached {
			return nil, errors.Join(err, fmt.Errorf("the catalog cannot be derived beyond epoch %d", reached))
		}
		reached = s.opened.Epoch
	}
}

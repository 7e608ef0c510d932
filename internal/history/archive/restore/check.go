package restore

import (
	"context"
	"errors"
	"log/slog"

	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// Check is archive.Check, and fits the lanes together as a restore would, since only that shows whether a tail is needed. It works in files.
// A sound archive may have a lane that is far behind, so what a restore would give up is returned, and is no error.
func Check(ctx context.Context, archived *keeper.Archived, files disk.FS) (*GivenUp, error) {
	var (
		overhangs []*historypb.Overhang
		given     *GivenUp
	)
	if archived.Cut.Overhangs {
		// Whatever stops the trial leaves the check as strict as it is without one.
		if from, err := openSource(ctx, archived.Archive().Location(), archived.At, files); err == nil {
			defer from.Close()
			overhangs, given = from.rehearse(ctx)
		}
	}
	return given, archived.Archive().Check(ctx, archived.At.Extent, overhangs...)
}

// rehearse returns what a restore would keep after the hashes, and what it would need leave to give up.
func (s *source) rehearse(ctx context.Context) ([]*historypb.Overhang, *GivenUp) {
	overhangs, err := s.overhangs(ctx, false, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, nil
	}
	end, err := s.end(ctx)
	end.Unverified = unverifiedIn(overhangs)
	if given := givenUp(s.Cut, end); err == nil && errors.Is(s.checkKeepsInputs(ctx, given, overhangs), archive.ErrPartial) {
		return overhangs, given
	}
	return overhangs, nil
}

package script

import (
	"context"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/hosting"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// editionOf returns that of a record, or the latest if its script has not begun.
func editionOf(r *record.Record) int {
	if len(r.Environments) == 0 {
		return record.Edition
	}
	return r.Environments[0].Edition
}

// edition returns the one in which the job's own script starts. l is nil unless the job continues another.
func (in *incarnation) edition(ctx context.Context, r *record.Record, l *lender) (int, error) {
	switch {
	case len(r.Environments) > 0:
	case l != nil && slices.Equal(l.record.Manifest.Files, r.Manifest.Files): // It must ask the same, to borrow.
		return editionOf(l.record), nil
	case in.options.Hosted.Folder != "":
		if semantics, err := in.api.Semantics(ctx); err != nil || hosting.MayGoBack(semantics) {
			return hosting.CommonEdition, err
		}
	}
	return editionOf(r), nil
}

package restore

import (
	"context"
	"os"

	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/history/rederive"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// Old is what a new cluster's configuration must fit.
type Old struct {
	// Lanes counts the data lanes.
	Lanes int
	// Grid is as at the end of the archive.
	Grid *grid.Grid
}

// Describe reads that from the old cluster's archive.
func Describe(ctx context.Context, location, lineage string, partial bool) (Old, error) {
	if err := archive.CheckLocation(location); err != nil {
		return Old{}, err
	}
	indexes, err := os.MkdirTemp("", "reprise-restore-")
	if err != nil {
		return Old{}, err
	}
	defer os.RemoveAll(indexes)
	files, err := disk.OpenDir(indexes)
	if err != nil {
		return Old{}, err
	}
	defer files.Close()
	at := &historypb.Origin{Lineage: lineage}
	if partial {
		from, err := salvage(ctx, location, lineage, files)
		if err != nil {
			return Old{}, err
		}
		if at, err = from.At, from.Close(); err != nil {
			return Old{}, err
		}
	}
	archived, err := keeper.OpenArchiveOn(ctx, location, disk.Sub(files, sourceIndexes), at)
	if err != nil {
		return Old{}, suggestPartial(err, partial)
	}
	defer archived.Close()
	g, err := rederive.GridAt(ctx, archived.Source(), archived.End)
	return Old{Lanes: len(archived.Topology.Lanes) - 1, Grid: g}, err
}

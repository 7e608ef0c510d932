package restore

import (
	"context"
	"os"

	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/history/rederive"
)

// Old is what a new cluster's configuration must fit.
type Old struct {
	// Lanes counts the data lanes.
	Lanes int
	// Grid is as at the end of the archive.
	Grid *grid.Grid
}

// Describe reads that from the old cluster's archive.
func Describe(ctx context.Context, location, lineage string) (Old, error) {
	if err := archive.CheckLocation(location); err != nil {
		return Old{}, err
	}
	indexes, err := os.MkdirTemp("", "reprise-restore-")
	if err != nil {
		return Old{}, err
	}
	defer os.RemoveAll(indexes)
	archived, err := keeper.OpenArchiveAt(ctx, location, indexes, &historypb.Origin{Lineage: lineage})
	if err != nil {
		return Old{}, err
	}
	defer archived.Close()
	g, err := rederive.GridAt(ctx, archived.Source(), archived.End)
	return Old{Lanes: len(archived.Topology.Lanes) - 1, Grid: g}, err
}

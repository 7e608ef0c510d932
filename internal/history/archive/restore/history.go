package restore

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/catalog"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// mostCataloguing bounds how long a long history keeps a cluster from starting. The node catalogues the rest.
const mostCataloguing = time.Minute

// writeHistory gives the node its indexes and its catalog, so that new work does not depend on the old archive.
func (r *restorer) writeHistory(ctx context.Context, work string) error {
	seeded, folder := filepath.Join(work, "seeded"), filepath.Join(r.Dir, keeper.Folder)
	if err := r.seed(ctx, seeded); err != nil {
		return err
	}
	if err := os.RemoveAll(folder); err != nil {
		return err
	}
	return disk.RenamePath(seeded, folder)
}

func (r *restorer) seed(ctx context.Context, folder string) error {
	dir, err := disk.OpenDir(folder)
	if err != nil {
		return err
	}
	defer dir.Close()
	for _, plan := range r.lanes {
		if err == nil && r.founds(plan.index.Lane) {
			err = plan.index.Seed(ctx, dir, plan.inherited)
		}
	}
	if err != nil || !r.founds(model.ControlLane) {
		return err
	}
	limited, cancel := context.WithTimeout(ctx, mostCataloguing)
	defer cancel()
	if err := catalog.Seed(limited, dir, r.old.Source(), r.old.End); err != nil {
		return err
	}
	return ctx.Err()
}

package catalog

import (
	"context"
	"errors"
	"fmt"

	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// A node that has no archive, and needs it for its catalog, goes on from a checkpoint that the log holds. Nothing
// is lost for good, so such a catalog answers only for the jobs that it has, and is built again once there is an archive.

var errUnarchived = fmt.Errorf("%w: its catalog lacks the jobs that only the archive has; give this node the cluster's archive setting", history.ErrNoArchive)

// skipUnarchived goes on from the grid's last checkpoint in some epochs, and returns the epoch after it.
func (c *Catalog) skipUnarchived(ctx context.Context, from, through model.Epoch) (model.Epoch, error) {
	saved, checkpoint, err := c.src.Checkpoint(ctx, model.ControlLane, 0, through)
	if err != nil || saved < max(from, 1) {
		return 0, errors.Join(errUnarchived, err)
	}
	g, err := grid.Load(checkpoint.GetState())
	if err != nil {
		return 0, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.store.gap = &historypb.Gap{Unarchived: true}
	if err := c.store.noteGap(g, 0, 0, "the node had no archive"); err != nil {
		return 0, err
	}
	c.note(history.Batch{Seal: model.Seal{Epoch: saved, Time: g.Time()}})
	return saved + 1, nil
}

// knowsUnarchived reports whether an answer is the one that a whole catalog would give.
func (s *store) knowsUnarchived(query *journalpb.Query, answer *journalpb.Answer) bool {
	id := query.GetJob()
	return id > s.gap.LastJob || id != 0 && len(answer.Jobs) > 0 && !s.isStale(answer.Jobs[0]) && !answer.Jobs[0].ArgsOmitted
}

package catalog

import (
	"fmt"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/stall"
)

// progress outlives the catalog's retries, each of which may get as far as the last.
type progress struct {
	furthest model.Epoch
	// failure is the latest since it got that far.
	failure error
}

func (p *progress) reach(epoch model.Epoch) {
	if epoch > p.furthest {
		*p = progress{furthest: epoch}
	}
}

// Progress says how far the catalog has come towards an epoch.
func (c *Catalog) Progress(goal model.Epoch) stall.Mark {
	c.mu.RLock()
	defer c.mu.RUnlock()
	mark := stall.Mark{What: "its catalog of jobs and faults", At: uint64(c.progress.furthest), Idle: c.progress.furthest >= goal}
	switch {
	case c.progress.failure != nil:
		mark.Cause = c.progress.failure.Error()
	case c.deriving:
		mark.Cause = fmt.Sprintf("it waits for the history after epoch %d", c.seal.Epoch)
	default:
		mark.Cause = "it waits for this node's grid, or its disk"
	}
	return mark
}

// Whole reports whether the catalog has read all the history before the node's grid began.
func (c *Catalog) Whole() bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.store != nil && !c.deriving && c.seal.Epoch > 0 && !c.store.gap.GetUnarchived()
}

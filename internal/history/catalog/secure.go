package catalog

import (
	"context"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// secureWithin bounds the wait, since a full disk has room for the catalog only once the log has let go.
const secureWithin = time.Second

// Secure tries to have the files reach an epoch. It comes before the log lets go of what lies before that, which a restart would otherwise need the archive for.
func (c *Catalog) Secure(ctx context.Context, epoch model.Epoch) {
	ctx, cancel := context.WithTimeout(ctx, secureWithin)
	defer cancel()
	for ctx.Err() == nil {
		grown := c.live.Grown()
		c.mu.Lock()
		c.wanted = epoch
		over, changed := c.saved >= epoch || c.store == nil || c.deriving, c.changed
		c.mu.Unlock()
		if over {
			return
		}
		select {
		case c.hurry <- struct{}{}:
		default:
		}
		select {
		case <-changed:
		case <-grown:
		case <-ctx.Done():
		}
	}
}

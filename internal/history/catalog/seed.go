package catalog

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// Seed builds a catalog for a node that has yet to start, through an epoch or as far as it gets before the context ends.
func Seed(ctx context.Context, fs disk.FS, src history.Source, through model.Epoch) error {
	s, err := openStore(fs)
	if err != nil {
		return err
	}
	c := New(fs, src, new(history.Changes), slog.New(slog.DiscardHandler))
	c.store, c.savedAt = s, time.Now()
	// The node goes on from there, and reports whatever has stopped this.
	if stopped := c.derive(ctx, 0, through); stopped != nil && c.seal.Epoch > 0 {
		err = s.save(c.seal)
	}
	return errors.Join(err, s.Close())
}

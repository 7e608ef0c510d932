package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
)

// CheckConditions writes to the archive, and returns an error unless that lets only one of several creations win.
func (a *Archive) CheckConditions(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := store.CheckConditions(ctx, a.store); errors.Is(err, store.ErrUnconditional) {
		return fmt.Errorf("archive %s %w", a.location, err)
	} else if err != nil {
		return a.unreadable(err)
	}
	return nil
}

// Unconditional returns an error if the archive has been found to ignore conditions. Archiving goes on all the same.
func (a *Archiver) Unconditional() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.unconditional
}

// tryConditions acts until the store has passed, and only on an archive that is the cluster's own.
func (a *Archiver) tryConditions(ctx context.Context) {
	if a.conditional || a.Index.Lane != model.ControlLane || a.Archive.TakesFiles(ctx) != nil {
		return
	}
	if err := a.Archive.CheckConditions(ctx); err == nil || errors.Is(err, store.ErrUnconditional) {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.conditional, a.unconditional = err == nil, err
	}
}

// Versioned reports whether the store is known to keep what is deleted.
// The nodes may lack the right to ask the bucket, so it also asks of an old object and of a recent one.
func (a *Archive) Versioned(ctx context.Context) bool {
	if a.IsFolder() {
		return false
	} else if versioned, _ := store.HasHadVersions(ctx, a.store); versioned {
		return true
	}
	record, _ := a.lastRecord(ctx) // The other may still tell.
	for _, key := range []string{ownerKey, a.horizonKey(record), a.key(endPrefix + "0")} {
		if versioned, _ := store.Versioned(ctx, a.store, key); versioned {
			return true
		}
	}
	return false
}

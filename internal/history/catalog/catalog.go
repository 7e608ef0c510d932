// Package catalog remembers every job and fault, long after the grid has
// forgotten them. It runs a grid of its own behind the control lane and stores
// what changes, so a lost or damaged catalog is simply built again.
package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/grid"
	"github.com/reprise-grid/reprise/internal/history"
	"github.com/reprise-grid/reprise/internal/history/rederive"
	"github.com/reprise-grid/reprise/internal/model"
)

const (
	// Changes are stored once there are maxUnsaved of them, or saveEvery after the last time.
	maxUnsaved = 4096
	saveEvery  = 30 * time.Second
	retryAfter = time.Second
)

// Catalog is one node's catalog. It is safe for concurrent use.
type Catalog struct {
	path string
	src  history.Source
	log  *slog.Logger

	mu sync.RWMutex
	// store is nil while the file is closed.
	store   *store
	seal    model.Seal
	savedAt time.Time
	// changed is closed and replaced at each seal.
	changed chan struct{}
	// abandon ends the use of the present file.
	abandon context.CancelCauseFunc
}

// New returns a catalog that is kept in the file at path. It answers nothing until Run is called.
func New(path string, src history.Source, log *slog.Logger) *Catalog {
	return &Catalog{path: path, src: src, log: log, changed: make(chan struct{})}
}

// Run follows the control lane until the context ends, and retries after any failure.
func (c *Catalog) Run(ctx context.Context) {
	var reported string
	for ; ctx.Err() == nil; history.Sleep(ctx, retryAfter) {
		err := c.follow(ctx)
		if errors.Is(err, errDamaged) {
			err = errors.Join(err, os.Remove(c.path))
		}
		if ctx.Err() == nil && err.Error() != reported {
			reported = err.Error()
			c.log.Warn("the catalog has stopped and will be retried; other replicas answer meanwhile", "error", err)
		}
	}
}

// follow always returns an error.
func (c *Catalog) follow(ctx context.Context) error {
	s, err := openStore(c.path)
	if err != nil {
		return err
	}
	ctx, abandon := context.WithCancelCause(ctx)
	defer abandon(nil)
	c.mu.Lock()
	c.store, c.seal, c.savedAt, c.abandon = s, model.Seal{}, time.Now(), abandon
	c.mu.Unlock()

	abandon(rederive.Grid(ctx, c.src, s.opened.Epoch, ^model.Epoch(0)>>1, c.note))

	c.mu.Lock()
	defer c.mu.Unlock()
	c.store = nil
	if err = context.Cause(ctx); errors.Is(err, errDamaged) || c.seal.Epoch == 0 {
		return errors.Join(err, s.close())
	}
	return errors.Join(err, s.save(c.seal), s.close())
}

func (c *Catalog) note(seal model.Seal, outcome *grid.Outcome) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	// The file may come from a history that this one has replaced, as after an accepted loss.
	if opened := c.store.opened; seal.Epoch == opened.Epoch && seal.Time != opened.Time {
		return errDamaged
	}
	for _, job := range outcome.Jobs {
		c.store.jobs[job.Id] = job
	}
	for _, fault := range outcome.Faults {
		c.store.faults[fault.Id] = fault
	}
	c.seal = seal
	close(c.changed)
	c.changed = make(chan struct{})
	if len(c.store.jobs)+len(c.store.faults) < maxUnsaved && time.Since(c.savedAt) < saveEvery {
		return nil
	}
	c.savedAt = time.Now()
	return c.store.save(seal)
}

// Query answers a query for a job, jobs or faults as the grid would if it forgot
// nothing. It returns history.ErrBehind if it does not reach that epoch soon.
func (c *Catalog) Query(ctx context.Context, query *journalpb.Query, atLeast model.Epoch) (*journalpb.Answer, error) {
	var giveUp <-chan time.Time
	for {
		c.mu.RLock()
		if c.store != nil && c.seal.Epoch >= max(atLeast, 1) {
			defer c.mu.RUnlock()
			return c.answer(query)
		}
		changed, sealed := c.changed, c.seal.Time
		c.mu.RUnlock()
		if giveUp == nil {
			giveUp = time.After(history.Patience(sealed))
		}
		select {
		case <-changed:
		case <-giveUp:
			return nil, history.ErrBehind
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (c *Catalog) answer(query *journalpb.Query) (*journalpb.Answer, error) {
	answer := &journalpb.Answer{Epoch: uint64(c.seal.Epoch)}
	if err := c.store.view(func(v view) { v.answer(query, answer) }); err != nil {
		c.abandon(err)
		return nil, fmt.Errorf("%w: it is rebuilding its catalog", history.ErrBehind)
	}
	return answer, nil
}

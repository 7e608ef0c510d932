package history

import (
	"sync"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// maxChanges and maxBulk bound what waits for a catalog that is not keeping up. It then derives them itself.
const maxChanges, maxBulk = 1 << 17, 256 << 20

// Changes carries changed jobs and faults from a node's live grid to its catalog. The grid never
// waits for the catalog, and wakes only a reader who waits. The zero value is ready.
type Changes struct {
	mu sync.Mutex
	// held has every change after since.
	since model.Epoch
	held  Batch
	// bulk is the size of the arguments, results and settings in it.
	bulk int
	// grown exists while somebody waits, and is closed at the next seal.
	grown chan struct{}
}

// Batch is the changes through a seal, oldest first.
type Batch struct {
	Seal   model.Seal
	Jobs   []*reprisev1.Job
	Faults []*reprisev1.Fault
	// No change of a job follows one of its Amendments, as the grid has forgotten it.
	Amendments []*journalpb.Amendment
	Settings   []grid.Settings
	LateHeirs  []*reprisev1.ScopeChange
}

// BatchOf returns the changes of one epoch.
func BatchOf(seal model.Seal, outcome *grid.Outcome) Batch {
	return Batch{seal, outcome.Jobs, outcome.Faults, outcome.Amendments, outcome.Settings, outcome.LateHeirs}
}

// Restart says that the grid goes on from a checkpoint.
func (c *Changes) Restart(epoch model.Epoch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.since, c.held, c.bulk = epoch, Batch{}, 0
}

// Add takes the changes of the next epoch.
func (c *Changes) Add(b Batch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.held.Jobs)+len(c.held.Faults)+len(c.held.Amendments)+len(c.held.LateHeirs) > maxChanges || c.bulk > maxBulk {
		c.since, c.held, c.bulk = c.held.Seal.Epoch, Batch{}, 0
	}
	for _, job := range b.Jobs {
		c.bulk += grid.Bulk(job)
	}
	for _, settings := range b.Settings {
		c.bulk += len(settings.JSON)
	}
	c.held = Batch{
		b.Seal, append(c.held.Jobs, b.Jobs...), append(c.held.Faults, b.Faults...),
		append(c.held.Amendments, b.Amendments...), append(c.held.Settings, b.Settings...), append(c.held.LateHeirs, b.LateHeirs...),
	}
	if c.grown != nil {
		close(c.grown)
		c.grown = nil
	}
}

// Since returns the epoch that a reader must have reached for Take to serve it.
func (c *Changes) Since() model.Epoch {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.since
}

// Take returns the changes after an epoch, and perhaps some before it. It reports
// false if there are none, or if they do not reach that far back. There is one reader.
func (c *Changes) Take(after model.Epoch) (Batch, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	b := c.held
	if after < c.since || after >= b.Seal.Epoch {
		return Batch{}, false
	}
	c.since, c.held, c.bulk = b.Seal.Epoch, Batch{}, 0
	return b, true
}

// Grown returns a channel that is closed at the next Add.
func (c *Changes) Grown() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.grown == nil {
		c.grown = make(chan struct{})
	}
	return c.grown
}

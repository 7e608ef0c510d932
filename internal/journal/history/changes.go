package history

import (
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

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
	// held has each epoch after since that has changed anything, and the latest.
	since model.Epoch
	held  []Batch
	// count is that of the changes in it, and bulk is about their size.
	count, bulk int
	// grown exists while somebody waits, and is closed at the next seal.
	grown chan struct{}
}

// Batch is the changes of an epoch.
type Batch struct {
	Seal   model.Seal
	Jobs   []*reprisev1.Job
	Faults []*reprisev1.Fault
	// Amendments come after the Jobs.
	Amendments []*journalpb.Amendment
	Settings   []grid.Settings
	LateHeirs  []*reprisev1.ScopeChange
}

// BatchOf returns the changes of one epoch.
func BatchOf(seal model.Seal, outcome *grid.Outcome) Batch {
	return Batch{seal, outcome.Jobs, outcome.Faults, outcome.Amendments, outcome.Settings, outcome.LateHeirs}
}

func (b *Batch) count() int {
	return len(b.Jobs) + len(b.Faults) + len(b.Amendments) + len(b.Settings) + len(b.LateHeirs)
}

// Restart says that the grid goes on from a checkpoint.
func (c *Changes) Restart(epoch model.Epoch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.since, c.held, c.count, c.bulk = epoch, nil, 0, 0
}

// Add takes the changes of the next epoch.
func (c *Changes) Add(b Batch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if last := len(c.held) - 1; c.count > maxChanges || c.bulk > maxBulk {
		c.since, c.held, c.count, c.bulk = c.held[last].Seal.Epoch, nil, 0, 0
	} else if last >= 0 && c.held[last].count() == 0 {
		c.held = c.held[:last]
	}
	for _, job := range b.Jobs {
		c.bulk += grid.RoughBytes(job.Spec) + grid.ResultBytes(job)
	}
	for _, amendment := range b.Amendments {
		c.bulk += proto.Size(amendment)
	}
	for _, settings := range b.Settings {
		c.bulk += len(settings.JSON)
	}
	c.held, c.count = append(c.held, b), c.count+b.count()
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

// Take returns the changes after an epoch, or none if they do not reach that far back. There is one reader.
func (c *Changes) Take(after model.Epoch) []Batch {
	c.mu.Lock()
	defer c.mu.Unlock()
	held := c.held
	if after < c.since || len(held) == 0 {
		return nil
	}
	c.since, c.held, c.count, c.bulk = held[len(held)-1].Seal.Epoch, nil, 0, 0
	return slices.DeleteFunc(held, func(b Batch) bool { return b.Seal.Epoch <= after })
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

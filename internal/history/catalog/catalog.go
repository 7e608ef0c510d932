// Package catalog remembers every job and fault, long after the grid has
// forgotten them. It stores what the node's grid changes. Where that does not reach
// back far enough, it runs a grid of its own, so a lost or damaged catalog is built again.
package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/catalog/runs"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const (
	retryAfter = time.Second
	// takeEvery is how often the live grid's changes are fetched while nobody asks.
	takeEvery = time.Second
	// stepJobs of them are taken in about a millisecond.
	stepJobs = 256
)

// Catalog is one node's catalog. It is safe for concurrent use.
type Catalog struct {
	// NoArchive says that the node has none. It is set before Run.
	NoArchive bool
	// Copies, if there are any, are set before Run too.
	Copies *Copies

	// passesExpired is for a partial restore, where no replica is left to write a copy.
	passesExpired bool

	fs   disk.FS
	src  history.Source
	live *history.Changes
	log  *slog.Logger

	mu sync.RWMutex
	// store is nil while the files are closed.
	store   *store
	seal    model.Seal
	savedAt time.Time
	// putOffTo is when a save that is due will be made, once that has been drawn.
	putOffTo time.Time
	// saved is the epoch that the files reach, and wanted one that they should soon.
	saved, wanted model.Epoch
	// deriving says that the catalog's own grid is running.
	deriving bool
	// busy says that readers must not change the store, as Run is working on it without the lock.
	busy bool
	// changed is closed and replaced at each seal.
	changed chan struct{}
	// abandon ends the use of the present files.
	abandon  context.CancelCauseFunc
	progress progress
	// hurry ends the rest of Run.
	hurry chan struct{}
}

// New returns a catalog that is kept in a folder of fs. It answers nothing until Run is called.
func New(fs disk.FS, src history.Source, live *history.Changes, log *slog.Logger) *Catalog {
	return &Catalog{fs: fs, src: src, live: live, log: log, changed: make(chan struct{}), hurry: make(chan struct{}, 1)}
}

// Run follows the control lane until the context ends, and retries after any failure.
func (c *Catalog) Run(ctx context.Context) {
	var reported string
	for rest := time.Duration(0); ctx.Err() == nil; rest = retryAfter {
		err := c.follow(ctx)
		if errors.Is(err, errForeign) && c.Copies != nil {
			c.Copies.distrusted = true
		}
		if errors.Is(err, runs.ErrDamaged) {
			err = errors.Join(fmt.Errorf("it is being built again: %w", err), Delete(c.fs))
		} else if errors.Is(err, errCopyDue) {
			c.lookForCopy(ctx)
			continue
		}
		if c.Copies != nil {
			c.Copies.nextLook = time.Time{}
		}
		c.mu.Lock()
		c.progress.failure = err
		c.mu.Unlock()
		if ctx.Err() == nil && err.Error() != reported {
			reported = err.Error()
			c.log.Warn("the catalog has stopped and will be retried; other replicas answer meanwhile", "error", err)
		}
		history.Sleep(ctx, rest)
	}
}

// follow always returns an error.
func (c *Catalog) follow(ctx context.Context) error {
	s, err := openStore(c.fs)
	if err != nil {
		return err
	} else if s.gap.GetUnarchived() && !c.NoArchive {
		return errors.Join(fmt.Errorf("%w: it was made without the archive", runs.ErrDamaged), s.Close())
	}
	ctx, abandon := context.WithCancelCause(ctx)
	defer abandon(nil)
	oldest := s.oldestJobs()
	c.mu.Lock()
	c.store, c.seal, c.savedAt, c.abandon, c.deriving = s, model.Seal{}, time.Now(), abandon, true
	c.saved = s.opened.Epoch
	c.mu.Unlock()

	var mender sync.WaitGroup
	mender.Go(func() {
		if c.isForeign(ctx, oldest) {
			abandon(errForeign)
		}
	})
	err = c.derive(ctx, c.resume(ctx, s.opened), max(s.opened.Epoch, c.live.Since()))
	mended := make(chan func(*store))
	if err == nil && !s.mending.saved {
		mender.Go(func() { c.mend(ctx, s.Table, mended) })
	}
	for err == nil && ctx.Err() == nil {
		if err = c.keepUp(ctx); err == nil {
			select {
			case <-time.After(c.rest()):
			case <-c.hurry:
			case change := <-mended:
				c.mu.Lock()
				change(s)
				c.mu.Unlock()
			case <-ctx.Done():
			}
		}
	}
	abandon(err)
	mender.Wait()

	c.mu.Lock()
	defer c.mu.Unlock()
	c.store = nil
	if err = context.Cause(ctx); errors.Is(err, runs.ErrDamaged) || c.seal.Epoch == 0 {
		return errors.Join(err, s.Close())
	}
	return errors.Join(err, s.save(c.seal), s.Close())
}

// rest returns how long Run waits between two takes. Every replica has the same changes, so on the clock's beat all would save at once.
func (c *Catalog) rest() time.Duration {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if len(c.store.jobs) < stepJobs {
		return history.UntilBeat(takeEvery)
	}
	return rand.N(2 * takeEvery)
}

// timedSource gives the times of seals without their epochs' inputs.
type timedSource interface {
	Times(ctx context.Context, from, through model.Epoch) ([]model.Time, error)
}

// resume returns the first epoch to derive. Unless its seal shows the files to be of this history, that is their own, which checks
// them. To derive it takes the checkpoint before it, which only the archive may have.
func (c *Catalog) resume(ctx context.Context, opened model.Seal) model.Epoch {
	if has, err := hasSeal(ctx, c.src, opened); err != nil || !has {
		return opened.Epoch
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.note(history.Batch{Seal: opened})
	return opened.Epoch + 1
}

// keepUp takes the live grid's changes, or derives those that it no longer holds.
func (c *Catalog) keepUp(ctx context.Context) error {
	c.mu.Lock()
	c.takeLiveInSteps()
	reached, since := c.seal.Epoch, c.live.Since()
	c.deriving = reached < since
	var err error
	if !c.putsOffSave() {
		err = c.saveIfDue()
	}
	c.mu.Unlock()
	if err == nil {
		err = c.store.Tidy(ctx)
	}
	if err != nil || reached >= since {
		return err
	}
	return c.derive(ctx, reached+1, since)
}

func (c *Catalog) derive(ctx context.Context, from, through model.Epoch) error {
	if through >= max(from, 1) {
		if c.Copies.due(from) {
			return errCopyDue
		}
		if err := c.deriveAround(ctx, from, through, func(seal model.Seal, outcome *grid.Outcome) error {
			if err := c.derived(seal, outcome); err != nil {
				return err
			} else if c.Copies.overdue(seal.Epoch + 1) {
				return errCopyDue
			}
			return c.store.Tidy(ctx)
		}); err != nil {
			return err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	// What was derived may have come from the archive, which may be down after a crash.
	if through >= max(from, 1) && c.seal.Epoch > 0 {
		c.savedAt = time.Time{}
		if err := c.saveIfDue(); err != nil {
			return err
		}
	}
	c.deriving = false
	c.wake()
	return nil
}

func (c *Catalog) derived(seal model.Seal, outcome *grid.Outcome) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	// The file may come from a history that this one has replaced, as after an accepted loss.
	if opened := c.store.opened; seal.Epoch == opened.Epoch && seal.Time != opened.Time {
		return fmt.Errorf("%w: it describes another history", runs.ErrDamaged)
	}
	c.note(history.BatchOf(seal, outcome))
	return c.saveIfDue()
}

// takeLiveInSteps lets readers in between the steps, since an outage changes very many jobs and submissions wait for answers.
// It is called with the lock held, like the four methods after it.
func (c *Catalog) takeLiveInSteps() {
	batches := c.live.Take(c.seal.Epoch)
	if len(batches) == 0 {
		return
	}
	c.busy = true
	for _, batch := range batches {
		for ; len(batch.Jobs) > stepJobs; batch.Jobs = batch.Jobs[stepJobs:] {
			c.step(history.Batch{Seal: c.seal, Jobs: batch.Jobs[:stepJobs]})
		}
		c.step(batch)
	}
	c.busy = false
	c.wake()
}

func (c *Catalog) step(batch history.Batch) {
	c.note(batch)
	c.mu.Unlock()
	c.mu.Lock() //nolint:staticcheck // Unlock has let in the readers that were waiting.
}

func (c *Catalog) takeLive() {
	if c.store == nil || c.deriving || c.busy {
		return
	}
	for _, batch := range c.live.Take(c.seal.Epoch) {
		c.note(batch)
	}
}

func (c *Catalog) note(batch history.Batch) {
	for _, job := range batch.Jobs {
		c.store.noteJob(job)
	}
	for _, fault := range batch.Faults {
		c.store.faults[fault.Id] = fault
	}
	for _, settings := range batch.Settings {
		c.store.noteSettings(settings)
	}
	for _, amendment := range batch.Amendments {
		c.store.amend(amendment)
	}
	c.store.addHeirs(batch.LateHeirs)
	c.seal = batch.Seal
	c.progress.reach(c.seal.Epoch)
	c.wake()
}

func (c *Catalog) wake() {
	close(c.changed)
	c.changed = make(chan struct{})
}

// Query answers a query for a job, jobs or faults as the grid would if it forgot
// nothing. It returns history.ErrBehind if it does not reach that epoch soon.
func (c *Catalog) Query(ctx context.Context, query *journalpb.Query, atLeast model.Epoch) (*journalpb.Answer, error) {
	var giveUp <-chan time.Time
	for {
		grown := c.live.Grown()
		// Only a reader who needs news waits for the others to finish.
		if c.mu.RLock(); c.seal.Epoch < max(atLeast, 1) {
			c.mu.RUnlock()
			c.mu.Lock()
			c.takeLive()
			c.mu.Unlock()
			c.mu.RLock()
		}
		changed, sealed := c.changed, c.seal.Time
		if c.store == nil || c.seal.Epoch < max(atLeast, 1) {
			c.mu.RUnlock()
		} else if answer, err := c.answer(ctx, query); !errors.Is(err, history.ErrBehind) {
			return answer, err
		}
		if giveUp == nil {
			giveUp = time.After(history.Patience(sealed))
		}
		select {
		case <-changed:
		case <-grown:
		case <-giveUp:
			return nil, history.ErrBehind
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// answer is called with the read lock, and gives it up: for a list, before it begins. It has the catalog built again if it meets damage.
func (c *Catalog) answer(ctx context.Context, query *journalpb.Query) (*journalpb.Answer, error) {
	answer, abandon := &journalpb.Answer{Epoch: uint64(c.seal.Epoch), Time: int64(c.seal.Time)}, c.abandon
	v := &view{store: c.store, err: c.store.unsound, unwanted: ctx.Err}
	switch query.GetKind().(type) {
	case *journalpb.Query_Jobs, *journalpb.Query_Faults:
		v.store = c.store.snapshot(grid.NamesOf(cmp.Or(query.Viewer, query.GetJobs().GetOwner()), query.Projects))
		c.mu.RUnlock()
		defer v.Close()
	default:
		defer c.mu.RUnlock()
	}
	switch v.answer(query, answer); {
	case v.err != nil && errors.Is(v.err, ctx.Err()):
		return nil, v.err
	case v.err != nil:
		abandon(v.err)
	case !v.unmended:
		return answer, v.lostWith(query, answer)
	}
	return nil, history.ErrBehind
}

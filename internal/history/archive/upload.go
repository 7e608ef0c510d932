package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
)

// A lane closes a segment every 5 s, so a distant bucket keeps up only if few requests follow one another. Those that rest on no other go side by side.

// atOnce returns once all steps have. With a simulator's store they run in order.
func (a *Archive) atOnce(steps ...func()) {
	var running sync.WaitGroup
	for _, step := range steps {
		if a.FilesAtOnce() == 1 {
			step()
		} else {
			running.Go(step)
		}
	}
	running.Wait()
}

// isAmiss reports whether a segment has to be written, given what a look at it has found.
func isAmiss(found error) bool { return errors.Is(found, ErrMissing) || errors.Is(found, errDamaged) }

// upload writes and confirms a segment that the archive lacks, or holds damaged, as the cause says.
func (a *Archiver) upload(ctx context.Context, segment *historypb.Summary, head history.Head, cause error) error {
	books, err := a.prepare(ctx, segment, head)
	if err != nil {
		return err
	}
	return a.write(ctx, segment, head, books, cause)
}

// prepare makes sure that a segment may follow what the archive has, and returns the lane's ledger before it.
// It writes the one before again, if the archive has lost that and the log still holds it.
func (a *Archiver) prepare(ctx context.Context, segment *historypb.Summary, head history.Head) (_ *ledger.Ledger, err error) {
	var (
		before                   *historypb.Summary
		state                    []byte
		holes                    index.Holes
		unowned, unlisted, found error
	)
	isHeld := func() bool { return segment.Number > max(a.released, a.expired) }
	if isHeld() {
		if before, err = a.Index.Summary(segment.Number - 1); err != nil {
			return nil, err
		}
	}
	a.Archive.atOnce(
		// The archive may have gone while this replica waited for its turn.
		func() { unowned = a.checkOwner(ctx) },
		func() { holes, unlisted = a.holesAround(ctx, segment.Number) },
		func() {
			if before != nil {
				state, found = a.confirmOwn(ctx, before, head)
			}
		})
	if unowned != nil {
		return nil, unowned
	}
	// A replica that has been down may still hold a segment that has since been deleted.
	if a.expired = max(a.expired, holes.Skip(0)); unlisted != nil {
		return nil, unlisted
	} else if hole := holes.At(segment.Number); hole != nil {
		return nil, index.Gone(hole)
	}
	if !isHeld() {
		found = nil
	} else if isAmiss(found) {
		found = a.upload(ctx, before, head, found)
	}
	if found != nil {
		return nil, found
	} else if err := a.checkHistory(ctx, segment); err != nil {
		return nil, err
	} else if err := a.checkFork(ctx, segment); err != nil {
		return nil, err
	} else if state != nil {
		return ledger.Load(a.Index.Lane, state)
	}
	return a.ledgerBefore(ctx, segment)
}

// holesAround returns those of the lineages that may hold a segment.
func (a *Archiver) holesAround(ctx context.Context, number uint64) (index.Holes, error) {
	if err := a.Archive.connect(ctx); err != nil {
		return nil, err
	} else if number < a.Archive.inherited(a.Index.Lane) {
		return a.Archive.Holes(ctx, a.Index.Lane)
	}
	return a.Archive.ownHoles(ctx, a.Index.Lane)
}

// confirmOwn checks that the archive has a segment from this very run, and returns the saved ledger after it.
func (a *Archiver) confirmOwn(ctx context.Context, segment *historypb.Summary, head history.Head) ([]byte, error) {
	receipt, state, err := a.Archive.confirmed(ctx, segment)
	if err == nil && !bytes.Equal(receipt.Sha256, a.wrote) {
		err = a.checkSameRun(ctx, segment, head.Divergences)
	}
	return state, err
}

// write follows prepare.
func (a *Archiver) write(ctx context.Context, segment *historypb.Summary, head history.Head, books *ledger.Ledger, cause error) (err error) {
	var (
		files   []string
		unfiled error
	)
	a.Archive.atOnce(func() { err = a.securePacks(ctx, segment, false) }, func() {
		if a.SecureFiles != nil && a.Index.Lane != model.ControlLane {
			files, unfiled = a.SecureFiles(ctx, segment)
		}
	})
	if err = cmp.Or(err, unfiled); err != nil {
		return err
	}
	mending := errors.Is(cause, errDamaged)
	if mending {
		a.Index.Log.Warn("writing a damaged segment to the archive again; check its store", "lane", a.Index.Lane, "segment", segment.Number)
	}
	a.wrote, err = a.Archive.upload(ctx, a.Self, a.Index, segment, books, head.Divergences, files, mending)
	return err
}

// ledgerBefore reads the archive's. If that is damaged and too old to mend, or is a parent's that cannot be read, the log begins with a copy.
func (a *Archiver) ledgerBefore(ctx context.Context, segment *historypb.Summary) (*ledger.Ledger, error) {
	books, err := a.Archive.ledgerBefore(ctx, segmentID{a.Index.Lane, segment.Number})
	if errors.Is(err, errDamaged) || err != nil && segment.Number == a.Archive.inherited(a.Index.Lane) {
		if base := a.Snapshot(a.Index.Lane); base.Index == segment.Start.Index {
			a.Index.Log.Warn("an archived segment cannot be read, and the log has let it go", "error", err)
			return ledger.Load(a.Index.Lane, base.Data)
		}
	}
	return books, err
}

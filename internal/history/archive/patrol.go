package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// A restore needs every segment, and a running cluster reads few. So each replica lists its lane's now and then, or an
// expiry rule or a slip would void the backup unnoticed.
const (
	patrolEvery = 10 * time.Second
	// A long history takes long to list, so a patrol rests for this many times as long as it took. A store that
	// was only slow must not put off the next for hours, so it rests for no more than a second for each segment.
	patrolRest = 100
)

func (a *Archiver) patrol(ctx context.Context) {
	for rest := patrolEvery; ; {
		if history.Sleep(ctx, rest); ctx.Err() != nil {
			return
		}
		began := time.Now()
		if rest = patrolEvery; a.takeStock(ctx) != nil {
			rest = retryAfter
		} else {
			a.followAncestors(ctx)
			a.tryConditions(ctx)
		}
		rest = max(rest, min(patrolRest*time.Since(began), time.Duration(a.segments.Load())*time.Second))
	}
}

// Unrestorable returns why the archive, when last listed, lacked some of what it has been given. It is nil if it lacked nothing.
func (a *Archiver) Unrestorable() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.unrestorable
}

func (a *Archiver) takeStock(ctx context.Context) error {
	ctx = store.Steady(ctx)
	// Whatever else keeps a twin from being mended also stops archiving, which reports it.
	var lost index.Holes
	err := a.mendTwins(ctx)
	if err == nil && a.tokenNoted.Load() {
		err = a.mendFirstToken(ctx)
	}
	if !errors.Is(err, ErrHung) {
		lost, err = a.Archive.lostSegments(ctx, a.Index.Lane, a.segments.Load(), nil)
	}
	if err == nil && a.Index.Lane == model.ControlLane {
		if err = a.Archive.checkPasts(ctx); err == nil {
			err = a.Archive.mendInherited(ctx)
		}
	}
	// Archiving reports an archive that is down or not mounted, but it may be waiting for one that hangs.
	if errors.Is(err, ErrHung) {
		a.report(err)
		a.caughtUp.Store(false)
		return err
	} else if err != nil && a.Cluster != nil {
		if _, down := a.Archive.Belongs(ctx, a.Cluster); down != nil {
			return down
		}
	}
	if err != nil {
		err = fmt.Errorf("the archive cannot be restored: %w", err)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.unrestorable, a.lost = err, lost
	return err
}

// retake has the segments archived again that were found to be lost, if the log still holds them.
func (a *Archiver) retake() {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, h := range a.lost {
		// What took a segment may have taken old packs that the latest checkpoints still use.
		if a.spared = nil; h.To > a.released {
			a.archived = min(a.archived, max(h.From, a.released))
		}
	}
	a.lost = nil
}

// lackError says that all has been listed, and that some segments are missing.
type lackError struct{ error }

// lostSegments returns those of a lane's first count segments that lack a receipt or an object, and are in no hole of the
// lineage or of an heir. Its error names one.
func (a *Archive) lostSegments(ctx context.Context, lane model.LaneID, count uint64, excused index.Holes) (index.Holes, error) {
	if excused.Skip(0) >= count {
		return nil, nil
	}
	listed, err := a.listLane(ctx, lane, excused.Skip(0))
	if err != nil {
		return nil, err
	}
	own, err := a.ownHoles(ctx, lane)
	if err != nil {
		return nil, err
	}
	excused = index.Merged(slices.Concat(excused, own)...)
	a.listTwins(ctx, listed, segmentID{lane, own.Skip(0)})
	lost := listed.lacking(lane, count, excused)
	earlier, err := a.lostEarlier(ctx, lane, min(count, listed.inherited), excused)
	if len(lost) > 0 && (err == nil || errors.As(err, new(lackError))) {
		var sum uint64
		for _, h := range lost {
			sum += h.To - h.From
		}
		err = lackError{a.lacks(fmt.Sprintf("%d of the segments of lane %d, from %s*", sum, lane, a.key(segmentID{lane, lost[0].From}.stem())))}
	}
	return slices.Concat(earlier, lost), err
}

// lostEarlier is lostSegments for the ancestors.
func (a *Archive) lostEarlier(ctx context.Context, lane model.LaneID, count uint64, excused index.Holes) (index.Holes, error) {
	origin, parent := a.descent()
	if origin != nil {
		if still, err := a.originOf(ctx, a.Lineage()); still == nil || err != nil {
			return nil, cmp.Or(err, a.lacks(a.key(originKey)))
		}
	}
	if parent == nil {
		return nil, nil
	}
	return parent.lostSegments(ctx, lane, count, excused)
}

func (a *Archive) lacks(what string) error {
	return fmt.Errorf("%s lacks %s; put back what was deleted, and let no rule of the store expire objects", a.location, what)
}

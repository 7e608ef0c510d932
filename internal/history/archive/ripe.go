package archive

import (
	"context"
	"errors"
	"time"

	"github.com/reprise-grid/reprise/internal/history/archive/store"
)

// A node keeps its own copy for keep_local after the upload, however old the data is. Otherwise an archive that is new, or back
// from a long outage, would be the only copy at once. The store's dates tell of the upload, so that a restart does not begin the wait again.

// wait returns how long it is until an object has been archived for a period. A store whose clock is ahead cannot make that longer than the period.
func (a *Archive) wait(ctx context.Context, key string, period time.Duration) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	written, err := a.store.Written(ctx, key)
	return period - min(max(time.Since(written), 0), period), err
}

// ClaimWait returns how long it is until the lineage has had a file for a period.
func (a *Archive) ClaimWait(ctx context.Context, file string, period time.Duration) (time.Duration, error) {
	return a.wait(ctx, a.claimKey(file), period)
}

// RestoreWait returns how long it is until a restore began the lineage a period ago, or 0 if none began it.
func (a *Archive) RestoreWait(ctx context.Context, period time.Duration) (time.Duration, error) {
	if origin, _ := a.descent(); origin.GetArchive() == "" {
		return 0, nil
	}
	return a.wait(ctx, a.key(originKey), period)
}

// ripening is what a replica knows of how long its segments have been archived.
type ripening struct {
	// The segments before old have been for long enough, and those before seen since seenAt.
	old, seen uint64
	seenAt    time.Time
	// due is when the store is next asked.
	due time.Time
}

// isRipe reports whether a segment has been archived for so long.
func (a *Archiver) isRipe(ctx context.Context, number uint64, period time.Duration) (bool, error) {
	r := &a.ripe
	if time.Since(r.seenAt) >= period {
		r.old, r.seen, r.seenAt = max(r.old, r.seen), a.archived, time.Now()
	}
	if number < r.old || period == 0 {
		return true, nil
	} else if time.Now().Before(r.due) {
		return false, nil
	}
	holder, stem, err := a.Archive.place(ctx, segmentID{a.Index.Lane, number})
	if err != nil {
		return false, err
	}
	switch wait, err := holder.wait(ctx, stem+receiptSuffix, period); {
	case errors.Is(err, ErrMissing), errors.Is(err, store.ErrAbsent):
		return true, nil // The check that comes next mends it, or says what is wrong.
	case err != nil:
		return false, holder.unreadable(err)
	case wait > 0:
		r.due = time.Now().Add(wait)
		return false, nil
	}
	r.old = number + 1
	return true, nil
}

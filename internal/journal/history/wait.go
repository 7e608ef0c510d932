package history

import (
	"context"
	"errors"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// ErrBehind says that a replica has not got as far as the question. Another may have.
var ErrBehind = errors.New("this replica has not got that far")

// ErrDamaged marks an object of the archive that is not as it was written. Asking again does not mend it.
var ErrDamaged = errors.New("is damaged")

// ErrExpired marks history that was deleted on purpose.
var ErrExpired = errors.New("has expired")

// ErrNoArchive marks a read that needs the archive, and cannot get an object from it.
var ErrNoArchive = errors.New("a request to the archive has failed")

// ErrArchiveDown marks a read of what only the archive holds, when no replica of the lane can get it from there.
var ErrArchiveDown = errors.New("the archive cannot be read")

// Current reports whether a replica whose latest seal has that time is keeping
// up. A wrong clock only makes readers ask more replicas than they need.
func Current(sealed model.Time) bool {
	return time.Since(time.Unix(0, int64(sealed))) < 2*time.Second
}

// Patience is how long a question waits at a replica whose latest seal has that
// time, before it fails with ErrBehind. An idle cluster seals twice a second.
func Patience(sealed model.Time) time.Duration {
	if Current(sealed) {
		return 1200 * time.Millisecond
	}
	return 50 * time.Millisecond
}

// Sleep waits for d, or until the context ends.
func Sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

// UntilBeat returns the time to the clock's next multiple of period. Those who wait for it share a wake-up.
func UntilBeat(period time.Duration) time.Duration {
	return period - time.Duration(time.Now().UnixNano())%period
}

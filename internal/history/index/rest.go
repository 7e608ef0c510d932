package index

import (
	"context"
	"time"

	"github.com/reprise-grid/reprise/internal/journal/history"
)

// Once it has caught up, the indexer rests for longestRest, so that it wakes for many
// entries at a time. A reader cuts that short, but not below pace.
const (
	pace        = 20 * time.Millisecond
	longestRest = time.Second
)

func (l *Lane) rest(ctx context.Context) {
	began := time.Now()
	l.mu.Lock()
	l.failure, l.caughtUpAt = nil, began
	l.mu.Unlock()
	select {
	case <-l.wanted:
		history.Sleep(ctx, pace-time.Since(began))
	case <-time.After(pace + history.UntilBeat(longestRest)):
	case <-ctx.Done():
	}
}

// rouse ends the indexer's rest.
func (l *Lane) rouse() {
	select {
	case l.wanted <- struct{}{}:
	default:
	}
}

// freshen gives a resting indexer the time to take in what has been committed, so
// that no answer is older than pace merely because nobody has asked for a while.
func (l *Lane) freshen(ctx context.Context) {
	l.mu.RLock()
	since, index, changed := l.caughtUpAt, l.open.books.Index, l.changed
	l.mu.RUnlock()
	if since.IsZero() || time.Since(since) < pace {
		return
	}
	committed, err := l.Journal.Await(ctx, l.Lane, 0)
	for giveUp := time.After(longestRest); err == nil && index < committed; {
		l.rouse()
		select {
		case <-changed:
		case <-giveUp:
			return
		case <-ctx.Done():
			return
		}
		l.mu.RLock()
		index, changed, err = l.open.books.Index, l.changed, l.failure
		l.mu.RUnlock()
	}
}

package copies

import (
	"cmp"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// The fates of an entry.
const (
	committed = iota
	pending
	lost
)

// ahead is what a copy has run that may not be committed.
type ahead struct {
	// tip is the last entry, or nil.
	tip     *entry
	markers []marker
	// markedAt is the uptime at which the latest marker came.
	markedAt time.Duration
}

type marker struct {
	in    *entry
	epoch model.Epoch
	// since is the uptime at which the marker before it came.
	since time.Duration
}

func (a *ahead) mark(epoch model.Epoch, now time.Duration) {
	if a.tip != nil && a.tip.fate.Load() != committed {
		a.markers = append(a.markers, marker{a.tip, epoch, cmp.Or(a.markedAt, now)})
	}
	a.markedAt = now
}

// Unconfirmed returns for how long markers went on coming after the last that is known to be committed.
func (f *Subscriber) Unconfirmed() time.Duration {
	if f.ahead.forgetCommitted(); len(f.ahead.markers) == 0 {
		return 0
	}
	return f.ahead.markedAt - f.ahead.markers[0].since
}

func (a *ahead) forgetCommitted() {
	a.markers = slices.DeleteFunc(a.markers, func(m marker) bool { return m.in.fate.Load() == committed })
	if a.tip != nil && a.tip.fate.Load() == committed {
		a.tip = nil
	}
}

// Ahead names the last entry that the machine has been given, or returns zeros if that is committed.
func (f *Subscriber) Ahead() (term, index uint64) {
	if f.ahead.forgetCommitted(); f.ahead.tip == nil {
		return 0, 0
	}
	return f.ahead.tip.term, f.next - 1
}

// Firm returns the last epoch whose end the copy knows to be committed. Only a vouch that says how far it is Ahead may speak of a later one.
func (f *Subscriber) Firm() model.Epoch {
	open := f.epoch
	if f.ahead.forgetCommitted(); len(f.ahead.markers) > 0 {
		open = f.ahead.markers[0].epoch - 1
	}
	return max(open, f.News.Origin+1) - 1
}

package replica

import (
	"slices"
	"time"
)

// A leader is waited for as long as it has lately been late. Almost every machine stalls once, as when a load begins, so one stall
// is soon forgotten, unless it cost the lead. Stalls that recur, as at each checkpoint, count for as long as two of them are remembered.
const (
	latenessSpan  = 3 * time.Second
	latenessSpans = 24
)

// lateness holds the longest delay of each of the last spans, newest first.
type lateness struct {
	spans [latenessSpans]time.Duration
	until time.Duration
	// recurring is the second longest of the spans that have ended.
	recurring time.Duration
	// costly says that the replica has been voted out in this span, which then counts twice.
	costly bool
}

func (l *lateness) note(now, late time.Duration) {
	l.advance(now)
	l.spans[0] = max(l.spans[0], late)
}

func (l *lateness) noteDeposed(now time.Duration) {
	l.advance(now)
	l.costly = true
}

// recent returns the longest delay of the last one to two spans.
func (l *lateness) recent(now time.Duration) time.Duration {
	l.advance(now)
	return max(l.spans[0], l.spans[1])
}

// expected returns the longest delay that is recent or recurs.
func (l *lateness) expected(now time.Duration) time.Duration {
	l.advance(now)
	return max(l.recent(now), l.recurring)
}

func (l *lateness) advance(now time.Duration) {
	if now < l.until {
		return
	}
	if l.costly {
		copy(l.spans[1:], l.spans[:])
		l.costly = false
	}
	passed := min(int((now-l.until)/latenessSpan)+1, latenessSpans)
	copy(l.spans[passed:], l.spans[:])
	clear(l.spans[:passed])
	sorted := l.spans
	slices.Sort(sorted[:])
	l.recurring, l.until = sorted[latenessSpans-2], now.Truncate(latenessSpan)+latenessSpan
}

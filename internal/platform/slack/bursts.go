package slack

import (
	"slices"
	"time"
)

const (
	// A rate is steady once it has lasted for steadySeconds, and a burst comes burstTimes as fast over two burstSpans.
	steadySeconds = 3
	burstTimes    = 1.3
	burstSpan     = 25 * time.Millisecond
)

// Bursts tells a burst of calls from a steady load, which nothing is gained by putting off. The zero value is ready.
type Bursts struct {
	// These count the calls of the present span of their length, and then of each before it.
	seconds [1 + steadySeconds]int
	spans   [3]int
	at      time.Duration
}

// Note counts some calls.
func (b *Bursts) Note(now time.Duration, calls int) {
	shift(b.seconds[:], int(now/time.Second-b.at/time.Second))
	shift(b.spans[:], int(now/burstSpan-b.at/burstSpan))
	b.seconds[0], b.spans[0], b.at = b.seconds[0]+calls, b.spans[0]+calls, now
}

func shift(counts []int, by int) {
	by = min(by, len(counts))
	copy(counts[by:], counts)
	clear(counts[:by])
}

// Now reports whether a burst is under way.
func (b *Bursts) Now(now time.Duration) bool {
	b.Note(now, 0)
	return float64(b.spans[1]+b.spans[2]) > burstTimes*float64(slices.Min(b.seconds[1:]))*(2*burstSpan).Seconds()
}

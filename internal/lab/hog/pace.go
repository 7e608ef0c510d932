package hog

import (
	"sync/atomic"
	"time"
)

// pace says when a flood's requests fall due.
type pace struct {
	perS   float64
	rising bool
	// refused says that an attempt has been refused in this second.
	refused atomic.Bool
	// The second began at since, when so many requests were due.
	since   time.Duration
	earlier float64
}

// due returns how many requests have fallen due by a time of the flood.
func (p *pace) due(at time.Duration) int {
	due := p.earlier + (at-p.since).Seconds()*p.perS
	if p.rising && at >= p.since+time.Second {
		if p.since, p.earlier = at, due; !p.refused.Swap(false) {
			p.perS *= 2
		}
	}
	return int(due)
}

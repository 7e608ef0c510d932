package node

import (
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/platform/stages"
)

// syncSpan is the least time over which syncs are averaged.
const syncSpan = 10 * time.Second

// syncTimes follows how long the log's writes take.
type syncTimes struct {
	mu    sync.Mutex
	at    time.Time
	count uint64
	sum   time.Duration
	last  time.Duration
}

// mean returns that of the latest whole span.
func (s *syncTimes) mean() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.at) >= syncSpan {
		counts, sum := stages.Log.Read()
		if s.last = 0; counts.Samples() > s.count && !s.at.IsZero() {
			s.last = (sum - s.sum) / time.Duration(counts.Samples()-s.count)
		}
		s.at, s.count, s.sum = time.Now(), counts.Samples(), sum
	}
	return s.last
}

package index

import (
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// forgetLossesAfter the last one, since a replica that was down may have come back with the packs.
const forgetLossesAfter = 10 * time.Minute

// losses are the checkpoints whose packs could not be found, or that failed their Check. They are forgotten
// together, so that a reader who steps back through many never meets one again.
type losses struct {
	mu      sync.Mutex
	sources map[uint64]bool
	last    time.Time
}

func (l *losses) add(ref *journalpb.CheckpointRef) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.last) > forgetLossesAfter {
		l.sources = map[uint64]bool{}
	}
	l.sources[ref.Source], l.last = true, time.Now()
}

func (l *losses) has(ref *journalpb.CheckpointRef) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.sources[ref.Source] && time.Since(l.last) <= forgetLossesAfter
}

package slack

import (
	"context"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/platform/stages"
)

const (
	// A goroutine may always work for a part in leastOf of the time.
	leastOf = 4
	// Rests are saved up until they are worth a timer. One that is cut to longestRest forgives a step that only waited.
	shortestRest, longestRest = time.Millisecond, Period
)

// watched are the waits in which a shortage of cores, of syncs or of the network shows, at a follower, a leader and a gateway.
var watched = [...]stages.Stage{stages.Log, stages.Commit, stages.Request}

// foreground is what a process knows of its own waits.
type foreground struct {
	mu     sync.Mutex
	began  time.Time
	readAt time.Duration
	stages [len(watched)]struct {
		Gauge
		sum   time.Duration
		count uint64
	}
	share Share
}

var process = newForeground()

func newForeground() *foreground { return &foreground{began: time.Now(), share: Share{times: leastOf}} }

// part returns how much of its time a goroutine may work.
func (f *foreground) part() float64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Since(f.began)
	if now-f.readAt < Period {
		return f.share.times / leastOf
	}
	late := false
	for i, stage := range watched {
		s := &f.stages[i]
		times, sum := stage.Read()
		s.Note(sum-s.sum, int64(times.Samples()-s.count))
		s.sum, s.count = sum, times.Samples()
		late = s.Late(now) || late
	}
	f.readAt = now
	return f.share.Times(now, late, leastOf) / leastOf
}

// Pace is one goroutine's. The zero value is ready.
type Pace struct {
	began time.Time
	owed  time.Duration
}

// Rest comes between two steps of background work, which must hold no lock then. It returns at once unless the foreground has been late.
func (p *Pace) Rest(ctx context.Context) {
	if part := process.part(); part == 1 || p.began.IsZero() {
		p.owed = 0
	} else if p.owed += time.Duration(float64(time.Since(p.began)) * (1/part - 1)); p.owed >= shortestRest {
		select {
		case <-time.After(min(p.owed, longestRest)):
		case <-ctx.Done():
		}
		p.owed = 0
	}
	p.began = time.Now()
}

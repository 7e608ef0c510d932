package runner

import (
	"context"
	"sync"
	"time"
)

// A process that was paused had no use of that time, so the command that it was running is not to blame for it.

// A pulse that misses this long, or a quarter of a shorter window, has stopped.
const pulsePatience = 250 * time.Millisecond

// pulse adds up the time in which a process stood still. It begins with its first beat.
type pulse struct {
	patience time.Duration

	mu    sync.Mutex
	last  time.Time
	still time.Duration
	// woke is the first beat after the latest stop.
	woke time.Time
}

func (p *pulse) beat() {
	p.mu.Lock()
	defer p.mu.Unlock()
	gap := p.gap()
	if p.still, p.last = p.still+gap, time.Now(); gap > 0 {
		p.woke = p.last
	}
}

func (p *pulse) stoppedLately(within time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.gap() > 0 || time.Since(p.woke) < within
}

func (p *pulse) stoodStill() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.still + p.gap()
}

func (p *pulse) gap() time.Duration {
	if gap := time.Since(p.last); !p.last.IsZero() && gap > p.patience {
		return gap
	}
	return 0
}

// StoodStill is how long the agent, or the process that has the device, has been held up during the command, or has waited for news.
func (t *Task) StoodStill() time.Duration {
	return max(t.agentPulse.stoodStill(), t.devicePulse.stoodStill()) + time.Duration(t.newsWait.Load())
}

// SleepAwake reports whether so much time has passed before done was closed. A pause of this process counts for almost none.
func SleepAwake(d time.Duration, done <-chan struct{}) bool {
	for ; d > 0; d -= pulsePatience {
		select {
		case <-done:
			return false
		case <-time.After(min(d, pulsePatience)):
		}
	}
	return true
}

type taskKey struct{}

// taskOf takes a context that stems from a task's.
func taskOf(ctx context.Context) *Task { return ctx.Value(taskKey{}).(*Task) }

// WatchProcess is for a command that runs in another process, and takes a context that stems from the command's.
// Until that ends, it keeps calling ping, which returns once the process has answered.
func WatchProcess(ctx context.Context, ping func()) {
	p := &taskOf(ctx).devicePulse
	for {
		p.beat()
		select {
		case <-ctx.Done():
			return
		case <-time.After(max(p.patience/5, PollInterval)):
			ping()
		}
	}
}

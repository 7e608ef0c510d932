package gateway

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"
)

// A request can lie unread at a node that is paused, while its sender repeats it at another and goes on to a later change.
// One that names the version which it changes is then harmless. Any other change is refused if it may have waited so.
const (
	pulseEvery = 50 * time.Millisecond
	// A gap of shortestPause between pulses is a pause. What has waited through one is read within backlogTime.
	shortestPause, backlogTime = 300 * time.Millisecond, time.Second
)

// pauses notices when this process has stood still.
type pauses struct {
	mu               sync.Mutex
	pulsedAt, wokeAt time.Time
}

func watchPauses(ctx context.Context) *pauses {
	p := &pauses{pulsedAt: time.Now()}
	go func() {
		for ticks := time.Tick(pulseEvery); ctx.Err() == nil; <-ticks {
			p.pulse()
		}
	}()
	return p
}

// pulse returns when the latest pause ended.
func (p *pauses) pulse() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	// Only the wall clock counts the time for which a machine is suspended.
	now := time.Now()
	if max(now.Sub(p.pulsedAt), now.Round(0).Sub(p.pulsedAt)) >= shortestPause {
		p.wokeAt = now
	}
	p.pulsedAt = now
	return p.wokeAt
}

// refuseHeldUp comes just before a change that names no version is saved.
func (p *pauses) refuseHeldUp(ctx context.Context) error {
	if e := exchangeOf(ctx); e != nil && e.began.Before(p.pulse().Add(backlogTime)) {
		return refuse(connect.CodeUnavailable, "this node has just been paused, so the request may be older than another change; retry it")
	}
	return nil
}

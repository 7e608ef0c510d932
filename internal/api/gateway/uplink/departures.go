package uplink

import (
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/journal/producer"
)

const (
	// With fewer than crowd requests under way, the next leaves at once.
	crowd = 16
	// Otherwise departures are a gap apart for each, up to about the time between two of a lane's entries.
	gapPerRequest, longestGap = 20 * time.Microsecond, time.Millisecond
)

// departures lets the requests of many callers share a packet, and a turn of the actor and of the leader. Each is still
// its own offer. Those that wait leave early if anything else gives the actor a turn. It is safe for concurrent use.
type departures struct {
	// rouse gives the actor a turn, and must not block.
	rouse func()

	mu       sync.Mutex
	waiting  []*producer.Request
	underWay int
	leftAt   time.Time
	alarm    *time.Timer
}

// depart only rouses the actor.
type depart struct{}

// add queues a request, whose Done must call ended.
func (d *departures) add(r *producer.Request) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.waiting = append(d.waiting, r); len(d.waiting) > 1 {
		return
	}
	gap := min(time.Duration(d.underWay)*gapPerRequest, longestGap)
	if rest := gap - time.Since(d.leftAt); d.underWay >= crowd && rest > 0 {
		d.alarm = time.AfterFunc(rest, d.rouse)
	} else {
		d.rouse()
	}
}

func (d *departures) ended() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.underWay--
}

// take returns the waiting requests, in order.
func (d *departures) take() []*producer.Request {
	d.mu.Lock()
	defer d.mu.Unlock()
	taken := d.waiting
	if len(taken) == 0 {
		return nil
	}
	d.waiting, d.underWay, d.leftAt = nil, d.underWay+len(taken), time.Now()
	if d.alarm != nil {
		d.alarm.Stop()
	}
	return taken
}

package node

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// A route waits for two of three copies and for a majority of replicas, so it hardly notices one node's collection. But copies
// allocate alike, and a burst fills all their heaps at once. So nodes take turns by the clock, and collect before they must.
// That also spares the routes' own goroutines, which Go makes help with marking once a heap nears its goal.
const (
	turnLength = 300 * time.Millisecond
	turnPeriod = 5 * turnLength
)

// untilTurn returns the wait for the start of a node's next turn.
func untilTurn(id model.NodeID, now time.Time) time.Duration {
	return turnPeriod - (time.Duration(now.UnixNano())+time.Duration(id.Number())*turnLength)%turnPeriod
}

// due reports whether a heap of so many bytes is to be collected in this turn: if it has little room left for a burst, or
// would be full before the next turn but one. A heap that fills faster than turns come is left to Go.
func (p *pacer) due(heap uint64, now time.Duration) bool {
	used, room, age := heap-min(heap, p.last.live), p.goal-min(p.goal, p.last.live), now-p.last.at
	if room < leastHeadroom/2 || age < turnPeriod/2 || used < room/2 || used >= room {
		return false
	}
	return used+max(room/4, uint64(float64(used)*float64(2*turnPeriod)/float64(age))) >= room
}

// Go begins a collection as late as the last one's rates allow, with as little as a twentieth of the room left. In a burst, every goroutine
// that allocates must then help, and a leader can stall for long enough to be replaced. So a busy process begins with one part in runwayOf left.
const (
	runwayOf = 5
	// It looks at its heap often enough for garbage at that rate.
	burstBytesPerSecond, shortestLook = 1 << 30, 10 * time.Millisecond
)

// untilRunway returns how long a heap of so many bytes can go unwatched, or 0 if it is to be collected now. watched is false if it is left to Go.
func (p *pacer) untilRunway(heap uint64, now time.Duration) (wait time.Duration, watched bool) {
	room := p.goal - min(p.goal, p.last.live)
	// A replay has no routes, and an idle process must not keep waking.
	if p.node == 0 && p.room == 0 || room < leastHeadroom/2 || now-p.last.at > 4*collectEvery {
		return 0, false
	}
	if begins := p.goal - room/runwayOf; heap < begins {
		wait = max(shortestLook, time.Duration(float64(begins-heap)/burstBytesPerSecond*float64(time.Second)))
	}
	return wait, true
}

// await returns true after the next collection, which it starts itself if that is due in a node's turn, or little room is left.
func (p *pacer) await(ctx context.Context, collected <-chan struct{}, began time.Time) bool {
	// If Go has begun a collection, runtime.GC would add a second, which would last into another node's turn.
	stops := collectorStops()
	begun := func() bool { return collectorStops() != stops }
	for turn := p.nextTurn(); ; {
		var look <-chan time.Time
		// Until they are swept, the dead of Go's last collection still count as the heap, and must not cause another.
		fresh := uint64(readMetric("/gc/heap/allocs:bytes")) - p.last.allocated
		if wait, watched := p.untilRunway(min(uint64(heapBytes()), p.last.live+2*fresh), time.Since(began)); watched && wait > 0 {
			look = time.After(wait)
		} else if watched && !begun() {
			runtime.GC()
		}
		select {
		case <-ctx.Done():
			return false
		case <-collected:
			return true
		case <-look:
		case <-turn:
			if !begun() && p.due(uint64(heapBytes()), time.Since(began)) {
				runtime.GC()
			}
			turn = p.nextTurn()
		}
	}
}

func (p *pacer) nextTurn() <-chan time.Time {
	if p.node == 0 {
		return nil
	}
	return time.After(untilTurn(p.node, time.Now()))
}

// collectorStops counts the times that the collector has stopped the world, which it does as it begins.
func collectorStops() (stops uint64) {
	sample := []metrics.Sample{{Name: "/sched/pauses/total/gc:seconds"}}
	metrics.Read(sample)
	for _, count := range sample[0].Value.Float64Histogram().Counts {
		stops += count
	}
	return stops
}

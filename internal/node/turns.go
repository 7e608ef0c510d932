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

// await returns true after the next collection, which a node starts itself if that is due in its turn.
func (p *pacer) await(ctx context.Context, collected <-chan struct{}, began time.Time) bool {
	for stops := collectorStops(); ; {
		var turn <-chan time.Time
		if p.node != 0 {
			turn = time.After(untilTurn(p.node, time.Now()))
		}
		select {
		case <-ctx.Done():
			return false
		case <-collected:
			return true
		case <-turn:
			// If Go has begun a collection, runtime.GC would add a second, which would last into another node's turn.
			if collectorStops() == stops && p.due(uint64(heapBytes()), time.Since(began)) {
				runtime.GC()
			}
		}
	}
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

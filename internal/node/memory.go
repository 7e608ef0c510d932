package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// leastHeadroom is the least that the heap may grow between collections. Nodes turn over hundreds
	// of megabytes a second, whatever they keep, and Go's default would collect a small heap many times a second.
	leastHeadroom = 192 << 20
	// Marking slows every route while it lasts, so a large heap may triple. But only objects with
	// pointers take long to mark, and buffers and caches of bytes earn no headroom.
	headroomPerLive, headroomPerScanned = 2, 4
	// A heap that is still small may be about to grow, so it gets less.
	mostPercent = 500
)

// PaceCollector sets the heap's headroom after each collection, until the context ends, unless GOGC is set.
func PaceCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	collected := make(chan struct{}, 1)
	for percent := 100; ; {
		metrics.Read(heap)
		if next := collectorPercent(heap[0].Value.Uint64(), heap[1].Value.Uint64()); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
		runtime.AddCleanup(new(*byte), func(done chan<- struct{}) { done <- struct{}{} }, collected)
		select {
		case <-ctx.Done():
			return
		case <-collected:
		}
	}
}

// collectorPercent returns the GOGC for a heap with that many live bytes, of which some have pointers.
func collectorPercent(live, scanned uint64) int {
	// Setting it stops the world, so small changes are rounded away.
	const step = 25
	headroom := max(leastHeadroom, min(headroomPerLive*live, headroomPerScanned*scanned))
	percent := min(100*headroom/max(live, 1), mostPercent)
	return int(max(1, (percent+step-1)/step) * step)
}

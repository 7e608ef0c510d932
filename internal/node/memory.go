package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// headroomBytes is the least that the heap may grow between collections. Nodes
// turn over hundreds of megabytes a second, whatever they keep, and Go's default
// would collect a small heap many times a second.
const headroomBytes = 192 << 20

// leastPercent halves how often a large heap is marked, which slows every route while it lasts.
const leastPercent = 200

// PaceCollector keeps that headroom until the context ends, unless GOGC is set.
func PaceCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	const smallestHeap = 4 << 20 // Go's own floor at GOGC=100
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for percent := 100; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		metrics.Read(live)
		// A heap that is still small may be about to grow, so it gets less.
		next := int(min(max(leastPercent, 100*headroomBytes/max(live[0].Value.Uint64(), smallestHeap)), 500))
		if next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

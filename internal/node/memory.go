package node

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/wal"
)

const (
	// leastHeadroom is the least that the heap may grow between collections. Nodes turn over hundreds
	// of megabytes a second, whatever they keep, and Go's default would collect a small heap many times a second.
	leastHeadroom = 192 << 20
	// Marking slows every route while it lasts, so a large heap may triple. But only objects with
	// pointers take long to mark, and buffers and caches of bytes earn no headroom.
	headroomPerLive, headroomPerScanned = 2, 4
	// A node with memory to spare has room for what it allocates in collectEvery, up to mostTurnover and one part in turnoverOf of its limit.
	// A node that collects in its turn uses as little as half of that. A worker's marking is long, and a burst fills all copies' heaps
	// at once, so it needs the room to wait for its turn.
	collectEvery, workerCollectsEvery = 4 * time.Second, 8 * time.Second
	mostTurnover                      = 2 << 30
	turnoverOf                        = 8
	// A node's rate earns that room once it has lasted steadyFor. Catching up is faster than any load, and over sooner.
	steadyFor = 4 * time.Second
	// A journal node has that room only while it logs so many bytes a second. It allocates more for a reader, who must not double its memory.
	busyLog = 2 << 20
	// A heap that is still small may be about to grow, so it gets less.
	mostPercent = 1000
	// A goal that has been too high for lowerAfter comes down. That spans several checkpoints.
	lowerAfter = 2 * time.Minute
	// leastExtension is the smallest heap for which memory is made ready in advance.
	leastExtension = 64 << 20
	// It is made ready only up to one part in readyOf of the limit.
	readyOf = 3
	// largestArena bounds what Go keeps to describe the arena, which is a thousandth of it.
	largestArena = 16 << 30
)

// heapState is the heap just after a collection.
type heapState struct {
	// Of the live bytes, scanned have pointers.
	live, scanned uint64
	// allocated and logged count from the start of the process.
	allocated, logged uint64
	// limit is Go's soft limit on memory, or 0 if there is none.
	limit uint64
	at    time.Duration
}

func readHeap(began time.Time) heapState {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/gomemlimit:bytes"},
	}
	metrics.Read(samples)
	bytes := func(i int) uint64 { return samples[i].Value.Uint64() }
	return heapState{
		live: bytes(0), scanned: bytes(1), allocated: bytes(2), limit: bytes(3) % math.MaxInt64,
		logged: wal.Logged(), at: time.Since(began),
	}
}

// pacer chooses the size at which the heap is next collected, and keeps that goal steady. Go's own follows what is live,
// so at each checkpoint it takes memory from the system, and gives it back afterwards. On a virtual machine,
// the first touch of a page can take fifty times as long as elsewhere, and a collection waits for a thread that is at it.
type pacer struct {
	// node is 0 in a process that takes no turns.
	node model.NodeID
	// room, if set, replaces a smaller leastHeadroom.
	room uint64
	last heapState
	// recent has the cycles that ended within steadyFor, and at least two. The process's start counts as an idle one.
	recent []cycle
	goal   uint64
	// neededAt is when the goal was last not too high.
	neededAt time.Duration
}

// cycle is the time between two collections.
type cycle struct {
	ended          time.Duration
	bytesPerSecond float64
}

// turnover notes the cycle that has ended, and returns the room that the slowest of the recent ones earns.
func (p *pacer) turnover(h heapState) uint64 {
	seconds, every, lasting := max(h.at-p.last.at, time.Millisecond).Seconds(), collectEvery, steadyFor
	rate := float64(h.allocated-p.last.allocated) / seconds
	switch role := p.node.Role(); {
	case p.node == 0: // A replay does nothing but catch up.
		lasting = 0
	case role == model.Worker:
		every = workerCollectsEvery
	case role == model.Journal && float64(h.logged-p.last.logged) < busyLog*seconds:
		rate = 0
	}
	if p.recent == nil {
		p.recent = []cycle{{}}
	}
	for len(p.recent) > 1 && p.recent[0].ended <= h.at-lasting {
		p.recent = p.recent[1:]
	}
	p.recent = append(p.recent, cycle{h.at, rate})
	for _, c := range p.recent {
		rate = min(rate, c.bytesPerSecond)
	}
	return uint64(rate * every.Seconds())
}

// next returns the GOGC for the coming cycle, and whether to make the goal's memory ready for it.
func (p *pacer) next(h heapState) (percent int, extend bool) {
	live, took, steady := h.live, h.at-p.last.at, p.turnover(h)
	p.last = h
	most := live * mostPercent / 100
	wanted := min(most, max(leastHeadroom, p.room, min(headroomPerLive*live, headroomPerScanned*h.scanned), min(steady, mostTurnover, h.limit/turnoverOf)))
	if p.goal <= live+2*wanted {
		p.neededAt = h.at
	}
	if p.goal < live+wanted*3/4 || h.at >= p.neededAt+lowerAfter {
		p.goal = live + wanted
	}
	p.goal = min(p.goal, live+most)
	if h.limit > 0 {
		// Garbage keeps to half of the limit while it is cheap to collect. A large array needs room in one piece, which
		// a heap that has spread to the limit must take from the system on top of that.
		p.goal = min(p.goal, max(h.limit/2, live+max(h.limit/16, headroomPerLive*h.scanned)))
	}
	extend = p.goal >= leastExtension && took < 4*collectEvery && (h.limit == 0 || p.goal <= h.limit/readyOf)
	// Setting it stops the world, so small changes are rounded away.
	const step = 10
	headroom := max(p.goal-min(p.goal, h.live), wanted/4)
	return int(max(1, min(100*headroom/max(h.live, 1), mostPercent)/step) * step), extend
}

// PaceCollector sets the heap's headroom after each collection, in the background until the context ends, unless GOGC is set.
// A process calls it once, before it has allocated much.
func PaceCollector(ctx context.Context) { pace(ctx, pacer{}) }

// PaceBenchmarksCollector is that for the benchmark, which collects more seldom if the machine has memory to spare. It holds
// every agent and client, and the proxies of node faults, so each of its collections delays all routes at all of their hops.
func PaceBenchmarksCollector(ctx context.Context) {
	const most, machineOf = 1 << 30, 64
	pace(ctx, pacer{room: uint64(min(most, machineMemory()/machineOf))})
}

// PaceNodesCollector is that for a node, which takes turns with the others.
func PaceNodesCollector(ctx context.Context, id model.NodeID) { pace(ctx, pacer{node: id}) }

// processArena is as much as is ever made ready.
var processArena = sync.OnceValue(func() arena {
	a := reserveArena(uint64(min(largestArena, debug.SetMemoryLimit(-1)/readyOf, machineMemory()/4)))
	arenaBytes.Store(uint64(a.bytes))
	return a
})

// arenaBytes is its size, which Go counts as allocated.
var arenaBytes atomic.Uint64

func pace(ctx context.Context, p pacer) {
	if os.Getenv("GOGC") == "" {
		go p.follow(ctx, processArena())
	}
}

func (p *pacer) follow(ctx context.Context, heap arena) {
	began, collected := time.Now(), make(chan struct{}, 1)
	for percent := 100; ; {
		runtime.AddCleanup(new(*byte), func(done chan<- struct{}) { done <- struct{}{} }, collected)
		next, extend := p.next(readHeap(began))
		if next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
		if extend {
			go heap.populate(p.goal)
		}
		if !p.await(ctx, collected, began) {
			return
		}
	}
}

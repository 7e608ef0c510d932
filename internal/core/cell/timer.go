package cell

import (
	"cmp"
	"container/heap"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// timer is embedded in what it wakes.
type timer struct {
	at    model.Time
	order uint64 // breaks ties: the timer that was set first fires first; 0 while not set
	index int
}

func (t *timer) alarm() *timer { return t }

// sleeper is a process, a reservation or a shared window.
type sleeper interface {
	alarm() *timer
	expire(c *Cell)
}

type timers struct {
	heap      timerHeap
	lastOrder uint64
}

func (ts *timers) set(s sleeper, at model.Time) {
	ts.cancel(s.alarm())
	ts.lastOrder++
	*s.alarm() = timer{at: at, order: ts.lastOrder}
	heap.Push(&ts.heap, s)
}

func (ts *timers) cancel(t *timer) {
	if t.order != 0 {
		heap.Remove(&ts.heap, t.index)
	}
	*t = timer{}
}

// next returns the time of the earliest timer, or 0.
func (ts *timers) next() model.Time {
	if len(ts.heap) == 0 {
		return 0
	}
	return ts.heap[0].alarm().at
}

func (c *Cell) fireTimers() {
	for len(c.timers.heap) > 0 && c.timers.next() <= c.now {
		due := c.timers.heap[0]
		c.noteExpiry(due)
		c.timers.cancel(due.alarm())
		due.expire(c)
	}
}

type timerHeap []sleeper

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(i, j int) bool {
	a, b := h[i].alarm(), h[j].alarm()
	return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.order, b.order)) < 0
}

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].alarm().index, h[j].alarm().index = i, j
}

func (h *timerHeap) Push(x any) {
	s := x.(sleeper)
	s.alarm().index = len(*h)
	*h = append(*h, s)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	s := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return s
}

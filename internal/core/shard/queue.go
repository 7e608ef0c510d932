package shard

import (
	"container/heap"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// queue is first in, first out.
type queue[T any] struct {
	items []T
	head  int
}

// keptItems is the largest array that an empty queue holds on to.
const keptItems = 256

func (q *queue[T]) len() int { return len(q.items) - q.head }

func (q *queue[T]) push(item T) {
	if len(q.items) == cap(q.items) && q.head > q.len() {
		n := copy(q.items, q.items[q.head:])
		clear(q.items[n:])
		q.items, q.head = q.items[:n], 0
	}
	q.items = append(q.items, item)
}

// all is good until the next change.
func (q *queue[T]) all() []T { return q.items[q.head:] }

// replace puts some items in the place of all()[from:to].
func (q *queue[T]) replace(from, to int, items ...T) {
	q.items = slices.Replace(q.items, q.head+from, q.head+to, items...)
}

// first returns nil if the queue is empty. The pointer is good until the next change.
func (q *queue[T]) first() *T {
	if q.len() == 0 {
		return nil
	}
	return &q.items[q.head]
}

func (q *queue[T]) pop() T {
	var zero T
	item := q.items[q.head]
	q.items[q.head] = zero
	if q.head++; q.len() == 0 {
		q.items, q.head = q.items[:0], 0
		if cap(q.items) > keptItems {
			q.items = nil
		}
	}
	return item
}

// timerHeap orders slots by their wake time, so that a marker costs nothing for
// the cells that it does not wake.
type timerHeap []*slot

// set changes a slot's wake time. 0 takes it out.
func (h *timerHeap) set(sl *slot, wake model.Time) {
	old := sl.wake
	sl.wake = wake
	switch {
	case wake == old:
	case wake == 0:
		heap.Remove(h, sl.heapIndex)
	case old == 0:
		heap.Push(h, sl)
	default:
		heap.Fix(h, sl.heapIndex)
	}
}

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].wake < h[j].wake }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *timerHeap) Push(x any) {
	sl := x.(*slot)
	sl.heapIndex = len(*h)
	*h = append(*h, sl)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	sl := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return sl
}

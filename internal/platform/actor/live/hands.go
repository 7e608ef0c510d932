package live

import (
	"context"
	"sync"
)

// keptHands is the most goroutines that wait for a task.
const keptHands = 32

// hands are goroutines that do one brief task after another. A new one would have to grow its stack first, which costs more than waking it.
type hands struct {
	mu sync.Mutex
	// The last to finish goes out first, as its stack is still in the processor's cache.
	idle []chan func(*chores)
}

// lend has some other goroutine do a task, and then the chores that it leaves.
func (n *Node) lend(task func(*chores)) {
	if next := n.hands.take(); next != nil {
		next <- task
		return
	}
	n.launch(func() {
		next := make(chan func(*chores), 2) // for a task, and for the end
		defer context.AfterFunc(n.ctx, func() { next <- nil })()
		var e chores
		for ; task != nil; task = <-next {
			task(&e)
			if e.run(); !n.hands.rest(next) {
				return
			}
		}
	})
}

func (h *hands) take() (next chan func(*chores)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if last := len(h.idle) - 1; last >= 0 {
		next, h.idle = h.idle[last], h.idle[:last]
	}
	return next
}

// rest reports whether the goroutine is to wait for another task.
func (h *hands) rest(next chan func(*chores)) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.idle) == keptHands {
		return false
	}
	h.idle = append(h.idle, next)
	return true
}

// Package hands keeps a few goroutines between short tasks, since a new one spends more on growing its stack than on most of those.
package hands

import (
	"context"
	"sync/atomic"
)

// mostIdle goroutines wait for work.
const mostIdle = 16

// Hands is safe for concurrent use. A nil one starts a goroutine for each task.
type Hands struct {
	done <-chan struct{}
	work chan func()
	idle atomic.Int32
}

// New returns hands that are kept until the context ends.
func New(ctx context.Context) *Hands { return &Hands{done: ctx.Done(), work: make(chan func())} }

// Go begins a task at once, as a go statement does.
func (h *Hands) Go(task func()) {
	if h == nil {
		go task()
		return
	}
	select {
	case h.work <- task:
	default:
		go h.labour(task)
	}
}

func (h *Hands) labour(task func()) {
	defer h.idle.Add(-1)
	for task(); h.idle.Add(1) <= mostIdle; task() {
		select {
		case task = <-h.work:
			h.idle.Add(-1)
		case <-h.done:
			return
		}
	}
}

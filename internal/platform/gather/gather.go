// Package gather joins the calls that many goroutines make at about the same time, so that they can share one request.
package gather

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Gatherer passes on a call that comes after a lull at once. Those that follow leave together, a Gap after
// the last that left, or once there are Most of them. It is safe for concurrent use.
type Gatherer[Q, A any] struct {
	Gap  time.Duration
	Most int
	// Send must answer every call. Its context ends once no caller waits any more.
	Send func(ctx context.Context, calls []*Call[Q, A])

	mu     sync.Mutex
	open   *batch[Q, A]
	leftAt time.Time
}

// Call is one caller's question.
type Call[Q, A any] struct {
	Question Q
	answer   chan A
}

// Answer ends the call. Only the first counts.
func (c *Call[Q, A]) Answer(answer A) {
	select {
	case c.answer <- answer:
	default:
	}
}

type batch[Q, A any] struct {
	calls []*Call[Q, A]
	// waiting counts the callers who have not given up, and the batch itself until it leaves.
	waiting atomic.Int64
	ctx     context.Context
	cancel  context.CancelFunc
}

func (b *batch[Q, A]) giveUp() {
	if b.waiting.Add(-1) == 0 {
		b.cancel()
	}
}

// Ask returns the answer to a question, or the context's error.
func (g *Gatherer[Q, A]) Ask(ctx context.Context, question Q) (none A, _ error) {
	call := &Call[Q, A]{question, make(chan A, 1)}
	b := g.add(call)
	select {
	case answer := <-call.answer:
		return answer, nil
	case <-ctx.Done():
		b.giveUp()
		return none, ctx.Err()
	}
}

func (g *Gatherer[Q, A]) add(call *Call[Q, A]) *batch[Q, A] {
	g.mu.Lock()
	defer g.mu.Unlock()
	b := g.open
	if b == nil {
		b = new(batch[Q, A])
		b.ctx, b.cancel = context.WithCancel(context.Background())
		b.waiting.Add(1)
		g.open = b
	}
	b.calls = append(b.calls, call)
	b.waiting.Add(1)
	if rest := g.Gap - time.Since(g.leftAt); len(b.calls) >= g.Most || len(b.calls) == 1 && rest <= 0 {
		g.dispatch(b)
	} else if len(b.calls) == 1 {
		time.AfterFunc(rest, func() {
			g.mu.Lock()
			defer g.mu.Unlock()
			g.dispatch(b)
		})
	}
	return b
}

// dispatch needs the lock.
func (g *Gatherer[Q, A]) dispatch(b *batch[Q, A]) {
	if g.open != b {
		return
	}
	g.open, g.leftAt = nil, time.Now()
	b.giveUp()
	go func() {
		defer b.cancel()
		g.Send(b.ctx, b.calls)
	}()
}

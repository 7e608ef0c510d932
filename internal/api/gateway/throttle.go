package gateway

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
)

// To read a request and refuse it, or join it to the one that it repeats, costs half as much as a job. A caller who repeats blindly can ask for
// any number of those. So a submission is pending until it is answered, and any refused request until its time to retry. While a researcher
// has too many pending, the connections that brought them are not read, and the flood backs up in its sender. Calls in a batch do not count.

const (
	mostPending = 256
	// With half as many pending, one read brings only a few dozen requests.
	throttledRead = 2 << 10
)

// pending counts one researcher's at this node.
type pending struct {
	mu    sync.Mutex
	count int
	// room exists while a connection waits, and is closed when there is some.
	room chan struct{}
}

func (p *pending) add(n int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.count += n; p.count < mostPending && p.room != nil {
		close(p.room)
		p.room = nil
	}
}

// await returns how many there were. Its wait is bounded, so that a connection which is closed is noticed.
func (p *pending) await() int {
	p.mu.Lock()
	if p.count >= mostPending && p.room == nil {
		p.room = make(chan struct{})
	}
	count, room := p.count, p.room
	if p.mu.Unlock(); room != nil {
		select {
		case <-room:
		case <-time.After(longestHint):
		}
	}
	return count
}

// throttle is a connection's.
type throttle struct {
	// user is its first caller. One that others share, such as a proxy's, is always read.
	user   atomic.Pointer[string]
	shared atomic.Bool
	// pending is the user's, once it has brought such a request.
	pending atomic.Pointer[pending]
}

func (t *throttle) usedBy(user string) {
	if t.user.Load() == nil {
		t.user.CompareAndSwap(nil, new(user))
	}
	if *t.user.Load() != user {
		t.shared.Store(true)
	}
}

func (c *connection) Read(b []byte) (int, error) {
	if p := c.throttle.pending.Load(); p != nil && !c.throttle.shared.Load() {
		if count := p.await(); count >= mostPending/2 {
			b = b[:min(len(b), throttledRead)]
		} else if count == 0 {
			c.throttle.pending.CompareAndSwap(p, nil)
		}
	}
	return c.Conn.Read(b)
}

// countPending counts a request until done is called.
func countPending(ctx context.Context) (done func()) {
	c, counted := ctx.Value(connectionKey{}).(*connection)
	if !counted || c.throttle.user.Load() == nil || c.throttle.shared.Load() {
		return func() {}
	}
	d := c.all.door
	d.mu.Lock()
	p := &d.allowanceNamed(*c.throttle.user.Load()).pending
	d.mu.Unlock()
	p.add(1)
	c.throttle.pending.Store(p)
	return func() { p.add(-1) }
}

// countRefusal takes the outcome of a request. A wait for room does not count: it may last until the same connection brings a cancellation.
func countRefusal(ctx context.Context, err error) {
	if refusal, coded := errors.AsType[*connect.Error](err); coded && refusal.Code() == connect.CodeResourceExhausted && refusal.Meta().Get(NoRoomHeader) == "" {
		if ms, err := strconv.Atoi(refusal.Meta().Get(RetryHeader)); err == nil {
			time.AfterFunc(min(time.Duration(ms)*time.Millisecond, longestHint), countPending(ctx))
		}
	}
}

// throttled counts the calls that come alone.
func throttled(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		if req.Spec().Procedure == reprisev1connect.RepriseServiceSubmitProcedure {
			defer countPending(ctx)()
		}
		response, err := next(ctx, req)
		countRefusal(ctx, err)
		return response, err
	}
}

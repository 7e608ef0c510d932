package gateway

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
)

// To read a request and refuse it, or join it to the one that it repeats, costs half as much as a job. A caller who repeats blindly can ask for
// any number of those. So a researcher's submissions take turns, which last until they are answered, or if refused until their time to retry.
// A submission is pending while it waits for a turn, and any other refused request until its time to retry.
// While a researcher has too much pending, the connections that brought it are not read, and the flood backs up in its sender.
// Calls in a batch do not count.

const (
	submitTurns = 256
	// mostPending lets thousands of submissions wait, so that a burst holds up no other call of its sender's.
	mostPending = 4096
	// A submission weighs 1, and 1 more for each pendingBytes. A refusal has cost the node far more than a submission that only waits.
	pendingBytes, refusalWeight = 4 << 10, 16
	// With half as much pending, one read brings only a few dozen requests.
	throttledRead = 2 << 10
)

// pending weighs one researcher's at this node.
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

// await returns how much there was. Its wait is bounded, so that a connection which is closed is noticed.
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

// soleUser returns a request's connection and its user's allowance, or nil if others share it.
func soleUser(ctx context.Context) (*connection, *allowance) {
	c, counted := ctx.Value(connectionKey{}).(*connection)
	if !counted || c.throttle.user.Load() == nil || c.throttle.shared.Load() {
		return nil, nil
	}
	d := c.all.door
	d.mu.Lock()
	defer d.mu.Unlock()
	return c, d.allowanceNamed(*c.throttle.user.Load())
}

// restAfter returns how long an outcome counts. A wait for room does not: it may last until the same connection brings a cancellation.
func restAfter(err error) time.Duration {
	refusal, coded := errors.AsType[*connect.Error](err)
	if !coded || refusal.Code() != connect.CodeResourceExhausted || refusal.Meta().Get(NoRoomHeader) != "" {
		return 0
	}
	ms, _ := strconv.Atoi(refusal.Meta().Get(RetryHeader)) // Without a time, it is not to be repeated.
	return min(time.Duration(ms)*time.Millisecond, longestHint)
}

// countRefusal takes the outcome of a request.
func countRefusal(ctx context.Context, err error) {
	if rest := restAfter(err); rest > 0 {
		if c, user := soleUser(ctx); user != nil {
			time.AfterFunc(rest, c.countPending(user, refusalWeight))
		}
	}
}

// countPending counts a request until done is called.
func (c *connection) countPending(user *allowance, weight int) (done func()) {
	user.pending.add(weight)
	c.throttle.pending.Store(&user.pending)
	return func() { user.pending.add(-weight) }
}

// awaitTurn takes one of a user's turns to submit.
func (c *connection) awaitTurn(ctx context.Context, user *allowance, submission proto.Message) error {
	if user.submitting.TryAcquire(1) {
		return nil
	}
	defer c.countPending(user, 1+proto.Size(submission)/pendingBytes)()
	return user.submitting.Acquire(ctx, 1)
}

// throttled is for the calls that come alone.
func throttled(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (_ connect.AnyResponse, err error) {
		if req.Spec().Procedure != reprisev1connect.RepriseServiceSubmitProcedure {
			defer func() { countRefusal(ctx, err) }()
		} else if c, user := soleUser(ctx); user != nil {
			if err := c.awaitTurn(ctx, user, req.Any().(proto.Message)); err != nil {
				return nil, public(ctx, err)
			}
			defer func() {
				if rest := restAfter(err); rest > 0 {
					time.AfterFunc(rest, func() { user.submitting.Release(1) })
				} else {
					user.submitting.Release(1)
				}
			}()
		}
		return next(ctx, req)
	}
}

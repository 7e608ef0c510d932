package gateway

import (
	"context"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
)

// A researcher's reads wait for that researcher's own share of the node. They are not refused, since a
// caller who ignores the refusal would then cost more than one who waits. Operators have no share.
const (
	// A call weighs callWeight, and the bytes of its answer. Those of a list cost listWeight times as much to make.
	readWeightPerSecond, readBurst = 64 << 20, 8 << 20
	callWeight, listWeight         = 16 << 10, 4
	// A turn ends by itself after its lease, so that a call which waits for news keeps out no other.
	workLease, followLease = 100 * time.Millisecond, 10 * time.Millisecond
	// A call with one answer says when it waits, so its lease is long. With a short one, a flood that slowed the node would get more turns.
	callLease = 2 * time.Second
	// A stream takes another turn after a response of busyResponse bytes, as it probably has more to read.
	busyResponse = 64 << 10
	// Other calls have lightTurns. Until its answer is weighed, any may turn out to be large.
	lightTurns = 32
	// So each call takes waryWeight of them, unless the latest answer was smaller than busyResponse, and came within waryAfter.
	waryWeight, waryAfter = lightTurns / 2, 500 * time.Millisecond
)

// A cost says how a method draws on a share.
type cost int

const (
	// paced calls wait for the share's rate, and for one of many turns. It is the default.
	paced cost = iota
	// heavy ones have few turns.
	heavy
	// free ones have limits of their own, and take turns at a lane's leader.
	free
)

var costs = map[string]cost{
	"ListJobs": heavy, "ListFaults": heavy, "ListReservations": heavy, "ListDevices": heavy, "DescribeDevice": heavy, "Logs": heavy, "ExportTelemetry": heavy,
	"ListShares": heavy, "SearchJobs": heavy, "GetCalendar": heavy, "ListEvents": heavy, "ReadReplies": heavy, "ReadMetric": heavy, "GetSource": heavy,
	"Submit": free, "RetryArray": free, "ReleaseJob": free, "Cancel": free, "Finish": free, "ConfirmJob": free, "Share": free, "AmendJob": free, "Send": free, "ChangeJobs": free,
}

type share struct {
	pace *rate.Limiter
	// Only the call that holds the gate waits for the pace. The rest would otherwise book it far ahead at their least weight.
	gate, heavy, replays *semaphore.Weighted
	light                *waryTurns
}

// waryTurns are many while answers are small, and otherwise few.
type waryTurns struct {
	*semaphore.Weighted
	queue *semaphore.Weighted
	// smallAt is when the latest call was answered, or nil if that answer was large.
	smallAt atomic.Pointer[time.Time]
}

func newWaryTurns() *waryTurns {
	return &waryTurns{Weighted: semaphore.NewWeighted(lightTurns), queue: semaphore.NewWeighted(1)}
}

// acquire decides how many turns a call takes only once it is first in the queue.
func (w *waryTurns) acquire(ctx context.Context) (taken int64, _ error) {
	if err := w.queue.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer w.queue.Release(1)
	taken = waryWeight
	if at := w.smallAt.Load(); at != nil && time.Since(*at) < waryAfter {
		taken = 1
	}
	return taken, w.Acquire(ctx, taken)
}

func (w *waryTurns) weighed(size int) {
	if size < busyResponse {
		w.smallAt.Store(new(time.Now()))
	} else {
		w.smallAt.Store(nil)
	}
}

func newShare() *share {
	return &share{
		pace: rate.NewLimiter(readWeightPerSecond, readBurst),
		gate: semaphore.NewWeighted(1), light: newWaryTurns(),
		heavy:   semaphore.NewWeighted(min(max(2, spareCores()), 4)),
		replays: semaphore.NewWeighted(max(1, spareCores()/2)),
	}
}

func (s *share) enter(ctx context.Context) error {
	if err := s.gate.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.gate.Release(1)
	return awaitWeight(ctx, s.pace, callWeight)
}

func awaitWeight(ctx context.Context, pace *rate.Limiter, weight int) (err error) {
	for ; weight > 0 && err == nil; weight -= pace.Burst() {
		err = pace.WaitN(ctx, min(weight, pace.Burst()))
	}
	return err
}

// turn is one of a few. Once its lease has started, it ends by itself.
type turn struct {
	release func()
	lease   *time.Timer
}

// takeTurn waits for a turn, and then for the pace.
func (s *share) takeTurn(ctx context.Context, turns *semaphore.Weighted, lease time.Duration) (turn, error) {
	taken, err := s.acquire(ctx, turns)
	if err != nil {
		return turn{}, err
	}
	release := sync.OnceFunc(func() { turns.Release(taken) })
	err = s.enter(ctx)
	return turn{release, time.AfterFunc(lease, release)}, err
}

func (s *share) acquire(ctx context.Context, turns *semaphore.Weighted) (taken int64, _ error) {
	if turns == s.light.Weighted {
		return s.light.acquire(ctx)
	}
	return 1, turns.Acquire(ctx, 1)
}

func (t turn) end() {
	if t.lease != nil {
		t.lease.Stop()
		t.release()
	}
}

type turnKey struct{}

// endTurn is for a call that goes on to wait.
func endTurn(ctx context.Context) {
	t, _ := ctx.Value(turnKey{}).(turn)
	t.end()
}

// takeReplayTurn waits for one of a node's turns, of which a researcher can hold half.
func (d *door) takeReplayTurn(ctx context.Context, turns *semaphore.Weighted) (end func(), _ error) {
	own := semaphore.NewWeighted(1)
	if s, _ := d.shareOf(ctx, connect.Spec{}); s != nil {
		own = s.replays
	}
	if err := own.Acquire(ctx, 1); err != nil {
		return nil, err
	} else if err := turns.Acquire(ctx, 1); err != nil {
		own.Release(1)
		return nil, err
	}
	return func() { turns.Release(1); own.Release(1) }, nil
}

// shareOf returns nil if a call needs none.
func (d *door) shareOf(ctx context.Context, spec connect.Spec) (*share, cost) {
	caller, cost := access.CallerOf(ctx), costs[path.Base(spec.Procedure)]
	if caller.Operator || cost == free {
		return nil, free
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.allowanceOf(caller).share, cost
}

// awaitRead charges the caller's share for bytes that the node reads on its behalf, and does not send.
func (d *door) awaitRead(ctx context.Context, bytes int) error {
	if s, _ := d.shareOf(ctx, connect.Spec{}); s != nil {
		return awaitWeight(ctx, s.pace, bytes)
	}
	return nil
}

// shares is the interceptor that holds each call to its caller's share.
type shares struct{ door *door }

func (i shares) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		s, cost := i.door.shareOf(ctx, req.Spec())
		if s == nil {
			return next(ctx, req)
		}
		return s.read(ctx, cost, req, next)
	}
}

// read makes a call that is paced or heavy.
func (s *share) read(ctx context.Context, cost cost, req connect.AnyRequest, next connect.UnaryFunc) (connect.AnyResponse, error) {
	turns, weight := s.light.Weighted, 1
	if cost == heavy {
		turns, weight = s.heavy, listWeight
	}
	t, err := s.takeTurn(ctx, turns, callLease)
	defer t.end()
	if err != nil {
		return nil, err
	}
	response, err := next(context.WithValue(ctx, turnKey{}, t), req)
	if err != nil {
		return nil, err
	}
	// The turn lasts until the answer is paid for, or more would be made meanwhile.
	t.lease.Stop()
	// That holds even if its caller has left, as one does who has had it from another node.
	size := proto.Size(response.Any().(proto.Message))
	if cost != heavy {
		s.light.weighed(size)
	}
	return response, awaitWeight(context.WithoutCancel(ctx), s.pace, weight*size)
}

func (i shares) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		s, cost := i.door.shareOf(ctx, conn.Spec())
		if s == nil {
			return next(ctx, conn)
		} else if cost != heavy {
			if err := s.enter(ctx); err != nil {
				return err
			}
			return next(ctx, conn)
		}
		stream := &heavyStream{StreamingHandlerConn: conn, ctx: ctx, share: s}
		defer func() { stream.turn.end() }()
		return next(ctx, stream)
	}
}

func (shares) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

// heavyStream holds a turn while it makes a response, but not while its client reads one.
type heavyStream struct {
	connect.StreamingHandlerConn
	ctx   context.Context
	share *share
	turn  turn
}

func (s *heavyStream) Receive(msg any) error {
	err := s.StreamingHandlerConn.Receive(msg)
	if err == nil {
		lease := workLease
		if logs, ok := msg.(*reprisev1.LogsRequest); ok && logs.Follow {
			lease = followLease
		}
		s.turn, err = s.share.takeTurn(s.ctx, s.share.heavy, lease)
	}
	return err
}

func (s *heavyStream) Send(msg any) error {
	s.turn.end()
	err := s.StreamingHandlerConn.Send(msg)
	if err == nil && proto.Size(msg.(proto.Message)) >= busyResponse {
		s.turn, err = s.share.takeTurn(s.ctx, s.share.heavy, workLease)
	}
	return err
}

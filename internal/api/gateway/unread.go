package gateway

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// Whatever waits for a caller to read it is held in that caller's account: replies, a batch's results, and each answer as it is sent.
const (
	// An answer below smallAnswer is covered by the price of its request.
	smallAnswer = 4 << 10
	// No answer counts for more than largestCharge, so that any can be sent alone.
	largestCharge = 96 << 20
	// reliefGap spaces out the searches for requests that have stopped reading.
	reliefGap = 20 * time.Millisecond
	// The look-up of a job holds its turn for up to lookUpLease. If it may be large, it first waits up to roomPatience for room.
	lookUpLease, roomPatience = 250 * time.Millisecond, 2 * stalledAfter
)

// Hold implements tail.Account. What is not released is held until the request ends.
func (e *exchange) Hold(n int) error {
	if e == nil {
		return nil
	}
	d := e.door
	d.mu.Lock()
	defer d.mu.Unlock()
	if e.gone {
		return context.Canceled
	}
	d.relieve(e.caller)
	err := d.holdLocked(e.caller, answerBytes, n)
	if err == nil {
		e.bytes, d.holders[e] = e.bytes+n, true
	}
	return err
}

// Release implements tail.Account.
func (e *exchange) Release(n int) {
	if e == nil || n == 0 {
		return
	}
	d := e.door
	d.mu.Lock()
	defer d.mu.Unlock()
	if !e.gone {
		d.releaseLocked(e.caller, answerBytes, n)
		if e.bytes -= n; e.bytes == 0 {
			delete(d.holders, e)
		}
	}
}

// holdOrEnd charges for memory that a slow reader keeps in use. If there is no room for that, its request ends.
func (e *exchange) holdOrEnd(n int) (release func()) {
	if n = min(n, largestCharge); e.Hold(n) != nil {
		e.evict()
		n = 0
	}
	return func() { e.Release(n) }
}

// excess returns by how much a caller's answers, and all that the node holds, are past half of their room. It needs the lock.
func (d *door) excess(caller access.Caller) (own, all int) {
	if held := d.held[caller]; held != nil {
		own = held[answerBytes] - shareOfLoad(caller, answerBytes)/2
	}
	return own, max(d.total.price()-d.room/2, d.total[answerBytes]-ceilings[answerBytes].node/2)
}

// relieve ends the fullest requests that have stopped reading, before those that read run out of room. It needs the lock.
func (d *door) relieve(caller access.Caller) {
	own, all := d.excess(caller)
	if own <= 0 && all <= 0 || time.Since(d.relievedAt) < reliefGap {
		return
	}
	d.relievedAt = time.Now()
	var stalled []*exchange
	for e := range d.holders {
		if e.stalled() {
			stalled = append(stalled, e)
		}
	}
	slices.SortFunc(stalled, func(a, b *exchange) int { return cmp.Compare(b.bytes, a.bytes) })
	for _, e := range stalled {
		if mine := e.caller == caller; all > 0 || mine && own > 0 {
			if all -= e.bytes; mine {
				own -= e.bytes
			}
			go e.evict()
		}
	}
}

// awaitRoom waits a while for the caller to read what it has been sent.
func (e *exchange) awaitRoom(ctx context.Context) {
	for giveUp := time.Now().Add(roomPatience); e != nil && ctx.Err() == nil && time.Now().Before(giveUp); history.Sleep(ctx, reliefGap) {
		e.door.mu.Lock()
		e.door.relieve(e.caller)
		own, _ := e.door.excess(e.caller)
		e.door.mu.Unlock()
		if own <= 0 {
			return
		}
	}
}

// chargeFor returns the room that a message of that size takes with its encoding.
func (e *exchange) chargeFor(size int) int {
	if e == nil || size < smallAnswer {
		return 0
	}
	copies := 2
	if strings.Contains(e.request.Header.Get("Content-Type"), "json") {
		copies = 3
	}
	return min(copies*size, largestCharge)
}

// holdAnswer holds room for a message and its encoding, and returns how much.
func (e *exchange) holdAnswer(msg any) (int, error) {
	size := proto.Size(msg.(proto.Message))
	if response, ok := msg.(*reprisev1.ChangeJobsResponse); ok {
		size -= prepaid(response)
	}
	charge := e.chargeFor(size)
	if charge == 0 {
		return 0, nil
	}
	return charge, e.Hold(charge)
}

// unread is the interceptor that charges for each answer until it has left.
type unread struct{}

func (unread) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, req)
		if err == nil {
			_, err = exchangeOf(ctx).holdAnswer(response.Any())
		}
		if err != nil {
			return nil, err
		}
		return response, nil
	}
}

func (unread) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return next(ctx, chargedStream{conn, exchangeOf(ctx)})
	}
}

func (unread) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type chargedStream struct {
	connect.StreamingHandlerConn
	exchange *exchange
}

func (s chargedStream) Send(msg any) error {
	held, err := s.exchange.holdAnswer(msg)
	if err != nil {
		return err
	}
	defer s.exchange.Release(held)
	return s.StreamingHandlerConn.Send(msg)
}

// fetch puts a query to the grid or the catalog. A job can hold megabytes, which cannot
// be charged for until they are here, so a caller's questions about single jobs take turns.
func (g *Gateway) fetch(ctx context.Context, query *journalpb.Query, ask func() (*journalpb.Answer, error)) (*journalpb.Answer, error) {
	if query.GetJob() == 0 {
		return ask()
	}
	g.door.mu.Lock()
	turns := g.door.allowanceOf(access.CallerOf(ctx)).lookUps
	g.door.mu.Unlock()
	taken, err := turns.acquire(ctx)
	if err != nil {
		return nil, err
	}
	release := sync.OnceFunc(func() { turns.Release(taken) })
	defer release()
	if g.uplink.Jobs.Stalled() != nil {
		release() // A node without a majority says so to all at once.
	} else if turns.smallAt.Load() == nil {
		exchangeOf(ctx).awaitRoom(ctx)
	}
	defer time.AfterFunc(lookUpLease, release).Stop()
	answer, err := ask()
	if len(answer.GetJobs()) > 0 || err != nil && ctx.Err() == nil {
		turns.weighed(proto.Size(answer))
	}
	return answer, err
}

package gateway

import (
	"container/list"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/internal/api/access"
)

const (
	// With maxStrangers requests that the door has not admitted, each new one ends the oldest.
	maxStrangers = 1024
	// strangerPatience is how long such a request has to read its answer.
	strangerPatience = 30 * time.Second
	// A caller that has not taken writeStep bytes within stalledAfter has stopped reading.
	writeStep, stalledAfter = 256 << 10, 2 * time.Second
	// A request that is ended may be stuck behind its connection, which is closed after evictionGrace.
	evictionGrace = time.Second
)

var errEvicted = errors.New("the answer was not read, and the node needs its room")

// exchange is one request, from its first byte until the last of its answer has left.
type exchange struct {
	http.ResponseWriter
	door    *door
	request *http.Request
	cancel  context.CancelCauseFunc
	began   time.Time
	// writingSince is when the write that is under way began, if one is.
	writingSince atomic.Pointer[time.Time]
	// admitted and answering belong to the handler.
	admitted, answering bool

	// These need the door's lock. Until it is admitted it has a place among the strangers, or counts for its likely caller. bytes of answers are held for the caller.
	place  *list.Element
	likely *access.Caller
	caller access.Caller
	bytes  int
	gone   bool

	// mu keeps an eviction from the writer once the request is over.
	mu            sync.Mutex
	over, evicted bool
}

type exchangeKey struct{}

// exchangeOf returns nil for a call that did not come through the door.
func exchangeOf(ctx context.Context) *exchange {
	e, _ := ctx.Value(exchangeKey{}).(*exchange)
	return e
}

// receive counts every request of the API port, with a token or without.
func (d *door) receive(next http.Handler, likely func(http.Header) (access.Caller, bool)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		e := &exchange{ResponseWriter: w, door: d, began: time.Now()}
		ctx, cancel := newCall(context.WithValue(r.Context(), exchangeKey{}, e))
		e.request, e.cancel = r, cancel
		defer e.end()
		if oldest := e.join(likely); oldest != nil {
			oldest.evict()
		}
		next.ServeHTTP(e, r.WithContext(ctx))
		if !e.admitted {
			e.drain()
		}
	})
}

// join counts a new request, and returns one that must make way for it.
func (e *exchange) join(likely func(http.Header) (access.Caller, bool)) (oldest *exchange) {
	d := e.door
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.strangers.Len() >= maxStrangers {
		// A caller's burst may be waiting for its token to be confirmed, and must not push out its own first calls.
		if caller, known := likely(e.request.Header); known && d.holdLocked(caller, openRequests, 1) == nil {
			e.likely = &caller
			return nil
		}
		oldest = d.strangers.Front().Value.(*exchange)
		oldest.leaveStrangers()
	}
	e.place = d.strangers.PushBack(e)
	return oldest
}

// drain sends what is buffered. The server would otherwise wait for that once the request no longer counts.
func (e *exchange) drain() {
	// HTTP/1.1 has one request to a connection, and those are bounded.
	if e != nil && e.request.ProtoMajor > 1 {
		e.Flush()
	}
}

func (e *exchange) leaveStrangers() {
	if e.place != nil {
		e.door.strangers.Remove(e.place)
		e.place = nil
	} else if e.likely != nil {
		e.door.releaseLocked(*e.likely, openRequests, 1)
		e.likely = nil
	}
}

// admit says whose request it is.
func (e *exchange) admit(caller access.Caller) {
	if e != nil {
		e.door.mu.Lock()
		defer e.door.mu.Unlock()
		e.leaveStrangers()
		e.caller, e.admitted = caller, true
	}
}

func (e *exchange) end() {
	e.mu.Lock()
	e.over = true
	e.mu.Unlock()
	e.cancel(nil)
	d := e.door
	d.mu.Lock()
	defer d.mu.Unlock()
	e.leaveStrangers()
	d.releaseLocked(e.caller, answerBytes, e.bytes)
	e.bytes, e.gone = 0, true
	delete(d.holders, e)
}

// evict ends the request, even within a write.
func (e *exchange) evict() {
	e.cancel(errEvicted)
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.over || e.evicted {
		return
	}
	e.evicted = true
	c, _ := e.request.Context().Value(connectionKey{}).(*connection)
	if c != nil && !c.claimed.Load() {
		_ = c.Close() // Nobody with a token has used it.
		return
	}
	_ = http.NewResponseController(e.ResponseWriter).SetWriteDeadline(time.Unix(1, 0)) // If that fails, so has the connection.
	time.AfterFunc(evictionGrace, func() {
		if c != nil && e.writingSince.Load() != nil {
			_ = c.Close()
		}
	})
}

func (e *exchange) stalled() bool {
	since := e.writingSince.Load()
	return since != nil && time.Since(*since) > stalledAfter
}

func (e *exchange) beginWrite() {
	now := time.Now()
	if !e.answering && !e.admitted {
		_ = http.NewResponseController(e.ResponseWriter).SetWriteDeadline(now.Add(strangerPatience)) // as in evict
		if e.request.ProtoMajor > 1 {
			_ = e.request.Body.Close() // It drops what the server has buffered.
		}
	}
	e.answering = true
	e.writingSince.Store(&now)
}

func (e *exchange) Write(p []byte) (written int, err error) {
	defer e.writingSince.Store(nil)
	for step := range slices.Chunk(p, writeStep) {
		e.beginWrite()
		n, err := e.ResponseWriter.Write(step)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// Flush implements http.Flusher.
func (e *exchange) Flush() {
	defer e.writingSince.Store(nil)
	e.beginWrite()
	_ = http.NewResponseController(e.ResponseWriter).Flush() // The next write fails too.
}

// Unwrap is for http.ResponseController.
func (e *exchange) Unwrap() http.ResponseWriter { return e.ResponseWriter }

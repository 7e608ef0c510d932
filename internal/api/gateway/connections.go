package gateway

import (
	"cmp"
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

const (
	// Handshakes at this rate take about a third of a core.
	acceptsPerSecond, acceptBurst = 500, 64
	// Of the connections that wait for a handshake, the newest goes first. A flood then holds up only itself.
	maxWaiting = 8192
	// With maxUnclaimed connections that nobody has shown a token on, each new one closes the oldest.
	maxUnclaimed = 4096
	// refusalDelay keeps a caller who has too many connections from making new ones in a loop.
	refusalDelay = time.Second
)

// connections bounds those of the API port. Each counts against the first caller who uses it.
type connections struct {
	net.Listener
	door    *door
	accepts *rate.Limiter
	// arrived has a value while some may be waiting. failed passes on the listener's errors, and is closed with it.
	arrived chan struct{}
	failed  chan error

	mu        sync.Mutex
	waiting   []net.Conn
	unclaimed list.List
}

type connection struct {
	net.Conn
	all      *connections
	claimed  atomic.Bool
	throttle throttle
	// The rest needs the lock of all. A connection with neither place nor owner is closed, or is a node's.
	place *list.Element
	owner *access.Caller
}

type connectionKey struct{}

func newConnections(listener net.Listener, door *door) *connections {
	all := &connections{
		Listener: listener, door: door, accepts: rate.NewLimiter(acceptsPerSecond, acceptBurst), arrived: make(chan struct{}, 1), failed: make(chan error),
	}
	go all.gather()
	return all
}

// gather empties the system's queue, which serves the oldest first.
func (all *connections) gather() {
	defer close(all.failed)
	for {
		conn, err := all.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			for conn := all.newest(); conn != nil; conn = all.newest() {
				conn.Close()
			}
			return
		} else if err != nil {
			select {
			case all.failed <- err:
			case <-time.After(time.Second):
			}
			continue
		}
		all.mu.Lock()
		if all.waiting = append(all.waiting, conn); len(all.waiting) > maxWaiting {
			all.waiting[0].Close()
			all.waiting = all.waiting[1:]
		}
		all.mu.Unlock()
		select {
		case all.arrived <- struct{}{}:
		default:
		}
	}
}

func (all *connections) newest() (conn net.Conn) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if last := len(all.waiting) - 1; last >= 0 {
		conn = all.waiting[last]
		all.waiting = slices.Delete(all.waiting, last, last+1)
	}
	return conn
}

func (all *connections) Accept() (net.Conn, error) {
	time.Sleep(all.accepts.Reserve().Delay())
	accepted := all.newest()
	for ; accepted == nil; accepted = all.newest() {
		select {
		case <-all.arrived:
		case err := <-all.failed:
			return nil, cmp.Or(err, net.ErrClosed)
		}
	}
	c := &connection{Conn: accepted, all: all}
	all.mu.Lock()
	c.place = all.unclaimed.PushBack(c)
	oldest, full := all.unclaimed.Front().Value.(*connection), all.unclaimed.Len() > maxUnclaimed
	all.mu.Unlock()
	if full {
		_ = oldest.Close() // Its own goroutine reports whatever matters.
	}
	return c, nil
}

func (c *connection) Close() error {
	c.all.mu.Lock()
	if c.leaveUnclaimed(); c.owner != nil {
		c.all.door.release(*c.owner, openConnections, 1)
		c.owner = nil
	}
	c.all.mu.Unlock()
	return c.Conn.Close()
}

func (c *connection) leaveUnclaimed() {
	if c.place != nil {
		c.all.unclaimed.Remove(c.place)
		c.place = nil
	}
}

func withConnection(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, conn.(*tls.Conn).NetConn())
}

// claim counts a request's connection against a caller, or with nil admits it and counts it against nobody. If that fails, it has answered.
func claim(w http.ResponseWriter, r *http.Request, caller *access.Caller) bool {
	if caller == nil {
		exchangeOf(r.Context()).admit(access.Caller{})
	}
	c, counted := r.Context().Value(connectionKey{}).(*connection)
	if counted && caller != nil {
		c.throttle.usedBy(caller.User)
	}
	if !counted || c.claimed.Load() {
		return true
	}
	var err error
	c.all.mu.Lock()
	if c.place != nil && caller != nil {
		if err = c.all.door.hold(*caller, openConnections, 1); err == nil {
			c.owner = caller
		}
	}
	if err == nil {
		c.leaveUnclaimed()
		c.claimed.Store(true)
	}
	c.all.mu.Unlock()
	if err != nil {
		history.Sleep(r.Context(), refusalDelay)
		w.Header().Set("Connection", "close")
		refuseHTTP(w, r, err)
	}
	return err == nil
}

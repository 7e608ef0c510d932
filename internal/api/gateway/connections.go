package gateway

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/history"
)

const (
	// Handshakes at this rate take about half a core.
	acceptsPerSecond, acceptBurst = 1000, 256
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

	mu        sync.Mutex
	unclaimed list.List
}

type connection struct {
	net.Conn
	all     *connections
	claimed atomic.Bool
	// The rest needs the lock of all. A connection with neither place nor owner is closed, or is a node's.
	place *list.Element
	owner *access.Caller
}

type connectionKey struct{}

func newConnections(listener net.Listener, door *door) *connections {
	return &connections{Listener: listener, door: door, accepts: rate.NewLimiter(acceptsPerSecond, acceptBurst)}
}

func (all *connections) Accept() (net.Conn, error) {
	accepted, err := all.Listener.Accept()
	if err != nil {
		return nil, err
	}
	time.Sleep(all.accepts.Reserve().Delay())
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

// claim counts a request's connection against a caller, or with nil against nobody. If that fails, it has answered.
func claim(w http.ResponseWriter, r *http.Request, caller *access.Caller) bool {
	c, counted := r.Context().Value(connectionKey{}).(*connection)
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

package gateway

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/internal/api/access"
)

func TestAFloodOfLargeReadsKeepsToItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const answerBytes = 4 << 20
		ctx, cancel := context.WithCancel(t.Context())
		flooder, bystander := newShare(), newShare()
		var begun atomic.Int64
		var flood sync.WaitGroup
		for range 1000 {
			flood.Go(func() {
				for flooder.enter(ctx) == nil {
					begun.Add(1)
					_ = awaitWeight(ctx, flooder.pace, answerBytes)
				}
			})
		}
		time.Sleep(time.Minute)
		began := time.Now()
		if bystander.enter(ctx) != nil || time.Since(began) > 0 {
			t.Error("the bystander waited")
		}
		// Only a burst's worth can begin before the first have been weighed.
		if n, share := begun.Load(), int64(60*readWeightPerSecond/answerBytes); n < share*9/10 || n > share+readBurst/callWeight {
			t.Errorf("%d reads began, and the share is %d", n, share)
		}
		cancel()
		flood.Wait()
	})
}

func TestATurnThatOnlyWaitsRunsOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := newShare(), time.Now()
		for time.Since(began) == 0 {
			defer must(takeTurn(t.Context(), s.heavy, workLease))()
		}
		if waited := time.Since(began); waited != workLease {
			t.Errorf("the first call past the turns waited %v", waited)
		}
	})
}

// pipes is a listener whose every Accept gives a new connection.
type pipes struct{ net.Listener }

func (pipes) Accept() (net.Conn, error) {
	conn, _ := net.Pipe()
	return conn, nil
}

func TestConnectionsAreBoundedForEachCallerAndForStrangers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := newConnections(pipes{}, newDoor())
		connect := func(user string) (net.Conn, bool) {
			conn := must(all.Accept())
			r := httptest.NewRequestWithContext(context.WithValue(t.Context(), connectionKey{}, conn), http.MethodPost, "/", nil)
			return conn, claim(httptest.NewRecorder(), r, &access.Caller{User: user})
		}
		first, _ := connect("ada")
		for range ceilings[openConnections].researcher - 1 {
			connect("ada")
		}
		surplus, allowed := connect("ada")
		if _, other := connect("bob"); allowed || !other {
			t.Errorf("past ada's limit, she is allowed: %t, and bob: %t", allowed, other)
		}
		for range maxUnclaimed {
			must(all.Accept())
		}
		if open := func(c net.Conn) bool { return c.SetDeadline(time.Time{}) == nil }; open(surplus) || !open(first) {
			t.Errorf("after many strangers, the oldest unclaimed is open: %t, and a claimed one: %t", open(surplus), open(first))
		}
		first.Close()
		if _, allowed := connect("ada"); !allowed {
			t.Error("a closed connection still counts")
		}
	})
}

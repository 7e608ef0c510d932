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

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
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
			defer must(s.takeTurn(t.Context(), s.heavy, workLease)).end()
		}
		if waited := time.Since(began); waited != workLease {
			t.Errorf("the first call past the turns waited %v", waited)
		}
	})
}

// pipes is a listener that is dialled by sending it a connection.
type pipes struct {
	net.Listener
	dialled chan net.Conn
}

func (p pipes) Accept() (net.Conn, error) {
	if conn, open := <-p.dialled; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p pipes) dial() net.Conn {
	conn, _ := net.Pipe()
	p.dialled <- conn
	synctest.Wait()
	return conn
}

func listen(t *testing.T) (pipes, *connections) {
	port := pipes{dialled: make(chan net.Conn)}
	t.Cleanup(func() { close(port.dialled) })
	return port, newConnections(port, newDoor())
}

func TestANewcomerDoesNotQueueBehindAFloodOfConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		port, all := listen(t)
		for range 2000 {
			port.dial()
		}
		began := time.Now()
		for range 1000 {
			must(all.Accept())
		}
		if took, want := time.Since(began), (1000-acceptBurst)*time.Second/acceptsPerSecond; (took - want).Abs() > time.Millisecond {
			t.Errorf("the handshakes were spread over %v", took)
		}
		if newcomer := port.dial(); must(all.Accept()).(*connection).Conn != newcomer {
			t.Error("the newcomer waits")
		}
	})
}

func TestConnectionsAreBoundedForEachCallerAndForStrangers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		port, all := listen(t)
		connect := func(user string) (net.Conn, bool) {
			port.dial()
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
			port.dial()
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

func TestFewLargeAnswersAreMadeAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newShare()
		for _, burst := range []struct{ bytes, wantAtOnce int }{{4 << 20, 2}, {1, lightTurns}, {4 << 20, 2}} {
			time.Sleep(waryAfter)
			var open, most atomic.Int64
			answer := connect.NewResponse(&reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: make([]byte, burst.bytes)}})
			get := func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
				most.Store(max(most.Load(), open.Add(1)))
				time.Sleep(3 * workLease) // as on a node that the flood has slowed
				open.Add(-1)
				return answer, nil
			}
			var calls sync.WaitGroup
			for range 100 {
				calls.Go(func() { must(s.read(t.Context(), paced, nil, get)) })
				synctest.Wait()
			}
			if calls.Wait(); most.Load() > int64(burst.wantAtOnce) || most.Load() <= int64(burst.wantAtOnce/2) {
				t.Errorf("%d answers of %d bytes were made at once, want about %d", most.Load(), burst.bytes, burst.wantAtOnce)
			}
		}
	})
}

package client

import (
	"context"
	"crypto/x509"
	"net/http"
	"sync/atomic"
	"time"
)

// One HTTP/2 connection passes its calls one at a time, and a stream of changed jobs lies in their way.
// Calls that change jobs come by the thousand after an outage, so a burst of them takes more connections.
const burstConnections, callsPerConnection = 8, 32

// spread is the transport of such calls. Its first connection is the one that all others use.
type spread struct {
	transports [burstConnections]*http.Transport
	open       atomic.Int64
}

func newSpread(roots *x509.CertPool) *spread {
	s := new(spread)
	for i := range s.transports {
		t := newTransport(roots)
		t.ForceAttemptHTTP2 = true
		// Pings are how a stream learns that its node is paused or cut off.
		t.HTTP2 = &http.HTTP2Config{SendPingTimeout: time.Second, PingTimeout: 2 * time.Second}
		if i > 0 {
			// Without a limit, every call that comes during the handshake would begin its own.
			t.MaxConnsPerHost, t.IdleConnTimeout = 8, time.Minute
		}
		s.transports[i] = t
	}
	return s
}

func (s *spread) RoundTrip(r *http.Request) (*http.Response, error) {
	defer s.open.Add(-1)
	open := s.open.Add(1)
	if open <= callsPerConnection {
		return s.transports[0].RoundTrip(r)
	}
	return s.transports[1+open%(burstConnections-1)].RoundTrip(r)
}

func (s *spread) closeIdle() {
	for _, t := range s.transports {
		t.CloseIdleConnections()
	}
}

// callControl is CallSlow for a call that submits or changes a job.
func callControl[Req, Res any](ctx context.Context, c *Client, expected time.Duration, method Method[Req, Res], req *Req) (*Res, error) {
	all := c.endpoints.Load()
	return callAny(ctx, c, all.control, all.answered, expected, method, req)
}

// answerTimes holds when each endpoint last answered such a call.
type answerTimes []atomic.Pointer[time.Time]

func (a answerTimes) note(endpoint int) {
	if a != nil {
		a[endpoint].Store(new(time.Now()))
	}
}

// working reports whether an endpoint is answering other calls. One that waits there is in a queue, which a second attempt would lengthen.
func (a answerTimes) working(endpoint int) bool {
	if a == nil {
		return false
	}
	at := a[endpoint].Load()
	return at != nil && time.Since(*at) < 2*minHedge
}

package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

const (
	// minHedge keeps a healthy cluster from seeing most requests twice.
	minHedge = 30 * time.Millisecond
	maxHedge = time.Second
	// queuePatience is how long a call waits at a node that is answering others.
	queuePatience = 5 * time.Second
	// One call in probeOneIn does not go by the usual latency, which a slow node's own answers raise.
	probeOneIn = 16
	minBackoff = 5 * time.Millisecond
	maxBackoff = 250 * time.Millisecond
	// plainPatience is as long as pings take to show that a connection is dead.
	plainPatience = 3 * time.Second
)

// Method is a unary method of the API, such as API.ListJobs.
type Method[Req, Res any] func(API, context.Context, *connect.Request[Req]) (*connect.Response[Res], error)

// Call makes a unary call with failover:
//
//	jobs, err := client.Call(ctx, c, client.API.ListJobs, &reprisev1.ListJobsRequest{})
//
// The call may reach several nodes, so the request must not change afterwards.
func Call[Req, Res any](ctx context.Context, c *Client, method Method[Req, Res], req *Req) (*Res, error) {
	return CallSlow(ctx, c, 0, method, req)
}

// CallSlow is Call for a request that a healthy node may take that long to answer.
func CallSlow[Req, Res any](ctx context.Context, c *Client, expected time.Duration, method Method[Req, Res], req *Req) (*Res, error) {
	req, err := withVersion(ctx, c, req)
	if err != nil {
		return nil, err
	}
	return callAny(ctx, c, c.apis(), nil, expected, method, req)
}

// callPlain is Call over HTTP/1.1. That cannot tell a slow answer from a dead connection, and
// the idle ones may have died with it. So a call that takes long goes on over HTTP/2.
func callPlain[Req, Res any](ctx context.Context, c *Client, method Method[Req, Res], req *Req) (*Res, error) {
	patience, cancel := context.WithTimeout(ctx, plainPatience)
	defer cancel()
	response, err := callAny(patience, c, c.endpoints.Load().plain, nil, 0, method, req)
	if err == nil || patience.Err() == nil || ctx.Err() != nil {
		return response, err
	}
	c.plainTransport.CloseIdleConnections()
	return Call(ctx, c, method, req)
}

func callAny[Req, Res any](ctx context.Context, c *Client, apis []API, answered answerTimes, expected time.Duration,
	method Method[Req, Res], req *Req,
) (*Res, error) {
	type answer struct {
		endpoint int
		took     time.Duration
		response *connect.Response[Res]
		err      error
	}
	attempts, cancel := context.WithTimeout(ctx, c.retryFor+expected)
	defer cancel()
	var (
		n        = len(apis)
		answers  = make(chan answer, n)
		busy     = make([]bool, n)
		first    = int(c.preferred.Load())
		next     = first
		retries  = retries{client: c}
		hedge    = expected + min(max(3*time.Duration(c.latency.Load()), minHedge), maxHedge)
		launch   = time.NewTimer(0)
		lastSeen = errors.New("no node answered")
	)
	defer launch.Stop()
	c.watchGateways(apis)
	patientUntil := time.Now().Add(queuePatience)
	if rand.N(probeOneIn) == 0 {
		hedge, patientUntil = expected+minHedge, time.Time{}
	}
	for {
		select {
		case <-launch.C:
			if busy[first%n] && time.Now().Before(patientUntil) && answered.working(first%n) {
				launch.Reset(minHedge)
				continue
			}
			for range n {
				endpoint := next % n
				next++
				if busy[endpoint] {
					continue
				}
				if busy[endpoint] = true; next > first+1 {
					c.counters.repeats.Add(1)
				}
				go func() {
					began := time.Now()
					response, err := method(apis[endpoint], attempts, request(c, req))
					answers <- answer{endpoint, time.Since(began), response, err}
				}()
				launch.Reset(hedge)
				hedge *= 2
				break
			}
		case a := <-answers:
			busy[a.endpoint] = false
			if a.err == nil {
				answered.note(a.endpoint)
				// A late answer from a node that other calls have since left must not bring them back.
				if a.endpoint != first%n && c.preferred.Swap(int32(a.endpoint)) != int32(a.endpoint) {
					c.announcePreference()
				}
				if expected <= minHedge {
					c.latency.Add((int64(a.took) - c.latency.Load()) / 16)
				}
				return a.response.Msg, nil
			}
			if attempts.Err() != nil {
				continue
			}
			if _, refused := retryHint(a.err); refused {
				c.counters.refusals.Add(1)
			}
			retries.awaited = slices.Contains(busy, true)
			// An attempt that is still under way may be what has revoked the caller's token.
			if _, revokes := any(req).(*reprisev1.RevokeTokenRequest); revokes && retries.awaited && connect.CodeOf(a.err) == connect.CodeUnauthenticated {
				lastSeen = a.err
				launch.Stop()
				continue
			}
			pause, err := retries.after(a.endpoint, a.err)
			if err != nil {
				return nil, err
			}
			// What a node says is of more use than that another is down.
			if connect.IsWireError(a.err) || !connect.IsWireError(lastSeen) {
				lastSeen = a.err
			}
			launch.Reset(pause)
		case <-attempts.Done():
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			return nil, c.gaveUp(lastSeen)
		}
	}
}

// invalidText is protobuf's error for a string that it cannot encode.
type invalidText interface {
	error
	InvalidUTF8() bool
}

// retries paces the attempts of one call or stream.
type retries struct {
	client   *Client
	failures int
	// awaited says that a node has yet to answer or fail.
	awaited bool
	// untrusted holds the errors of the endpoints whose certificates were refused.
	untrusted map[int]error
	// sealed says that some node has had no certificate to show.
	sealed bool
}

// after returns how long to wait before the next attempt, or why there is none.
func (r *retries) after(endpoint int, err error) (time.Duration, error) {
	if _, unsendable := errors.AsType[invalidText](err); unsendable {
		return 0, connect.NewError(connect.CodeInvalidArgument, errors.New("the request holds text that is not UTF-8"))
	}
	if errors.Is(err, ErrRecovered) {
		return 0, recovered() // without the name of a node, which is not at fault
	}
	n := len(r.client.apis())
	// One node may have missed a change of the authority.
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted {
		if r.untrusted == nil {
			r.untrusted = map[int]error{}
		}
		if r.untrusted[endpoint] = err; len(r.untrusted) >= n {
			return 0, err
		}
	} else if !transient(err) {
		return 0, err
	}
	r.failures++
	r.sealed = r.sealed || strings.HasSuffix(err.Error(), "remote error: tls: internal error") // The alert has no exported type.
	if r.failures >= 2*n && !r.awaited && !r.client.reached.Load() {
		for _, untrusted := range r.untrusted {
			return 0, untrusted // That says more than that another node is down.
		}
		advice := "start it with `reprise up`, or check " + ConfigEnv
		if r.sealed {
			advice = "a journal node is up, but cannot open its sealed keys; start another, or copy its .keys file to it again"
		}
		return 0, fmt.Errorf("cannot reach the cluster at %s: %w; %s", strings.Join(r.client.config.Endpoints, ", "), err, advice)
	}
	if hint, ok := retryHint(err); ok {
		return hint + rand.N(hint/4+1), nil
	}
	if r.failures < n {
		return 0, nil
	}
	backoff := min(minBackoff<<min(r.failures-n, 8), maxBackoff)
	return backoff/2 + rand.N(backoff/2), nil
}

func (c *Client) gaveUp(last error) error {
	if connect.CodeOf(last) == connect.CodeUnknown {
		last = connect.NewError(connect.CodeUnavailable, last)
	}
	return fmt.Errorf("gave up after %v: %w; `reprise cluster` shows what is unhealthy", c.retryFor, last)
}

// transient reports whether the same request may yet succeed, here or at another node.
func transient(err error) bool {
	if _, awaited := noRoom(err); awaited { // by awaitRoom, which has no limit on its time
		return false
	}
	switch connect.CodeOf(err) {
	case connect.CodeUnavailable, connect.CodeAborted, connect.CodeDeadlineExceeded, connect.CodeCanceled:
		return true
	case connect.CodeResourceExhausted:
		_, hinted := retryHint(err)
		return hinted
	case connect.CodeUnknown, connect.CodeInternal, connect.CodeInvalidArgument:
		// Connect gives these codes to a connection that breaks in mid-message.
		return !connect.IsWireError(err)
	default:
		return false
	}
}

func retryHint(err error) (time.Duration, bool) {
	failure, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return 0, false
	}
	ms, err := strconv.ParseUint(failure.Meta().Get(RetryHeader), 10, 31)
	return time.Duration(ms) * time.Millisecond, err == nil
}

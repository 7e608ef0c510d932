package client

import (
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/internal/platform/backoff"
)

var (
	// failureWaits begin once every node has failed.
	failureWaits = backoff.Waits[time.Duration]{First: 5 * time.Millisecond, Most: 250 * time.Millisecond}
	// refusalWaits lengthen the time that a node names, so that a backlog of refused calls asks ever less often.
	refusalWaits = backoff.Waits[time.Duration]{First: 5 * time.Millisecond, Most: time.Second}
)

// jittered returns a wait that is up to a half longer, so that callers who were told the same do not return together.
func jittered(wait time.Duration) time.Duration { return wait + rand.N(wait/2+1) }

// invalidText is protobuf's error for a string that it cannot encode.
type invalidText interface {
	error
	InvalidUTF8() bool
}

// retries paces the attempts of one call or stream.
type retries struct {
	client *Client
	// failures counts the refusals too.
	failures, refusals int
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
		r.refusals++
		return jittered(max(hint, refusalWaits.Nth(r.refusals-1))), nil
	}
	if r.failures < n {
		return 0, nil
	}
	return jittered(failureWaits.Nth(r.failures-n) * 2 / 3), nil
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

// Package hog is one researcher who overloads a cluster by plain HTTP, without the manners of the project's clients.
// It repeats each request that has not succeeded at the next node, whether it was refused or is only slow.
// It has a process of its own, since its thousands of streams would starve the load whose waits are being measured.
package hog

import (
	"bytes"
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/platform/apidial"
)

const (
	// A request has so many attempts, that far apart. Each stays open for attemptTime.
	attempts    = 10
	repeatAfter = 100 * time.Millisecond
	attemptTime = 5 * time.Second
	// maxOpen bounds the requests under way, and so this process's memory. Those that fall due beyond it are skipped.
	maxOpen = 8192
	// RequestMessages are sent in each request. Their tag is its number.
	RequestMessages = 1000

	briefProgram = "def main(args):\n    return 1\n"
)

// Order describes one flood.
type Order struct {
	Researcher client.Config
	// Name begins the request ids and the sessions.
	Name string
	// PerS jobs or messages fall due each second.
	PerS  float64
	Until time.Time
	// Rising doubles that rate after each second in which nothing was refused, so that it is too much for any cluster.
	Rising bool
	// Messages go to Jobs. If there are none, it submits jobs of so many Parts, which end at once.
	Jobs  []uint64
	Parts uint32
	// Again, if set, has each request that succeeded repeated once more, that much later.
	Again time.Duration
	// MostOpen, if set, replaces the usual bound on the requests under way.
	MostOpen int
}

// RequestID returns that of the nth submission, or the session of the nth request of messages.
func (o *Order) RequestID(n int) string { return fmt.Sprint(o.Name, "-", n) }

// Request is what came of one request's attempts.
type Request struct {
	// Jobs are those that its successes named, each once.
	Jobs []uint64 `json:",omitempty"`
	// Refused counts the attempts that got resource_exhausted, and Unhinted those of them without a time to retry.
	Sent, Refused, Unhinted int `json:",omitempty"`
	// Repeated counts the answered attempts that began after a success, and RefusedRepeat has the words of one that was refused.
	Repeated      int    `json:",omitempty"`
	RefusedRepeat string `json:",omitempty"`
}

// Tally counts jobs or messages, each of them once for each attempt in Sent and Refused.
type Tally struct {
	Due      int `json:"due"`
	Sent     int `json:"sent"`
	Refused  int `json:"refused"`
	Accepted int `json:"accepted"`
}

// Tally sums the order's requests.
func (o *Order) Tally(requests []*Request) (t Tally) {
	size := o.size()
	for _, r := range requests {
		t = Tally{t.Due + size, t.Sent + size*r.Sent, t.Refused + size*r.Refused, t.Accepted + size*min(1, len(r.Jobs))}
	}
	return t
}

func (o *Order) size() int {
	if len(o.Jobs) > 0 {
		return RequestMessages
	}
	return 1
}

// flood makes requests as they fall due, and returns them in that order. At its end, it hangs up on those that are still open.
func (o *Order) flood(ctx context.Context) (requests []*Request) {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(o.Researcher.CA))
	transport := apidial.Transport(roots)
	// Without a limit, every request that comes during a handshake would begin its own.
	transport.ForceAttemptHTTP2, transport.MaxConnsPerHost = true, 16
	var nodes []client.API
	for _, endpoint := range o.Researcher.Endpoints {
		nodes = append(nodes, reprisev1connect.NewRepriseServiceClient(sharing{&http.Client{Transport: transport}}, endpoint))
	}
	ctx, cancel := context.WithDeadline(ctx, o.Until)
	defer cancel()
	var underWay sync.WaitGroup
	defer underWay.Wait()
	open := semaphore.NewWeighted(int64(cmp.Or(o.MostOpen, maxOpen)))
	began, pace := time.Now(), &pace{perS: o.PerS / float64(o.size()), rising: o.Rising}
	dueSoFar := func() int { return pace.due(min(time.Since(began), o.Until.Sub(began))) }
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		for due := dueSoFar(); len(requests) < due; {
			n, r := len(requests), new(Request)
			if requests = append(requests, r); open.TryAcquire(1) {
				underWay.Go(func() {
					defer open.Release(1)
					o.insist(ctx, nodes, n, r, pace)
				})
			}
		}
	}
	// A starved process may not have got to these.
	for due := dueSoFar(); len(requests) < due; {
		requests = append(requests, new(Request))
	}
	return requests
}

// insist makes one request's attempts, and awaits them all.
func (o *Order) insist(ctx context.Context, nodes []client.API, n int, r *Request, pace *pace) {
	var (
		open sync.WaitGroup
		mu   sync.Mutex
	)
	attempt := o.request(n)
	succeeded := func() bool {
		mu.Lock()
		defer mu.Unlock()
		return len(r.Jobs) > 0
	}
	try := func(repeat bool) {
		node := nodes[(n+r.Sent)%len(nodes)]
		r.Sent++
		open.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, attemptTime)
			defer cancel()
			job, err := attempt(ctx, node)
			if refusal(err) {
				pace.refused.Store(true)
			}
			mu.Lock()
			defer mu.Unlock()
			r.note(job, err, repeat)
		})
	}
	for r.Sent < attempts && !succeeded() && ctx.Err() == nil {
		try(false)
		time.Sleep(repeatAfter)
	}
	if open.Wait(); o.Again > 0 && succeeded() && time.Until(o.Until) > o.Again {
		time.Sleep(o.Again)
		try(true)
		open.Wait()
	}
}

func refusal(err error) bool { return connect.CodeOf(err) == connect.CodeResourceExhausted }

func (r *Request) note(job uint64, err error, repeat bool) {
	failure, _ := errors.AsType[*connect.Error](err)
	switch {
	case refusal(err):
		if r.Refused++; failure.Meta().Get(client.RetryHeader) == "" {
			r.Unhinted++
		}
		if repeat {
			r.RefusedRepeat = failure.Message()
		}
	case err != nil:
		return
	case !slices.Contains(r.Jobs, job):
		r.Jobs = append(r.Jobs, job)
	}
	if repeat {
		r.Repeated++
	}
}

// attempt makes a request at one node, and returns the job that it concerns.
type attempt func(context.Context, client.API) (job uint64, _ error)

// request returns the attempt of the nth.
func (o *Order) request(n int) attempt {
	if len(o.Jobs) == 0 {
		req := &reprisev1.SubmitRequest{RequestId: o.RequestID(n), Source: briefProgram, Spec: &reprisev1.JobSpec{Parts: o.Parts}}
		return func(ctx context.Context, node client.API) (uint64, error) {
			response, err := node.Submit(ctx, authorized(o, req))
			if err != nil {
				return 0, err
			}
			return response.Msg.GetJob().GetId(), nil
		}
	}
	// Each request is a session, since one that is given up would leave a gap in a longer one.
	job, req := o.Jobs[n%len(o.Jobs)], &reprisev1.SendRequest{Session: o.RequestID(n)}
	payload := &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: make([]byte, 64)}}
	for seq := range uint64(RequestMessages) {
		req.Messages = append(req.Messages, &reprisev1.ClientMessage{Job: job, Seq: seq + 1, Tag: int64(n), Payload: payload})
	}
	body, err := proto.Marshal(req)
	return func(ctx context.Context, node client.API) (uint64, error) {
		if err != nil {
			return 0, err
		}
		_, err := node.Send(context.WithValue(ctx, bodyKey{}, body), authorized(o, new(reprisev1.SendRequest)))
		return job, err
	}
}

// sharing sends the body that a call's context has, so that all attempts of a request need only one copy of it.
type sharing struct{ *http.Client }

type bodyKey struct{}

func (s sharing) Do(req *http.Request) (*http.Response, error) {
	if body, ok := req.Context().Value(bodyKey{}).([]byte); ok {
		req.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
		req.Body, req.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	}
	return s.Client.Do(req)
}

func authorized[T any](o *Order, message *T) *connect.Request[T] {
	req := connect.NewRequest(message)
	req.Header().Set("Authorization", "Bearer "+o.Researcher.Token)
	return req
}

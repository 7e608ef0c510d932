// Package hog is one researcher who overloads a cluster by plain HTTP, without the manners of the project's clients.
// It repeats each request that has not succeeded at the next node, whether it was refused or is only slow.
package hog

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/client"
)

const (
	// A request has so many attempts, that far apart. Each stays open for attemptTime.
	attempts    = 10
	repeatAfter = 100 * time.Millisecond
	attemptTime = 5 * time.Second
	// maxOpen bounds the requests under way, and so this process's memory. Those that fall due beyond it are skipped.
	maxOpen = 8192
	// Messages go to so many jobs, in requests of so many.
	floodedJobs, requestMessages = 64, 1000

	briefProgram   = "def main(args):\n    return 1\n"
	floodedProgram = "def main(args):\n    x = 0\n    while True:\n        recv()\n        for i in range(100):\n            x += i\n"
)

// Tally counts jobs or messages, each of them once for each attempt in Sent and Refused.
type Tally struct {
	Due      uint64 `json:"due"`
	Sent     uint64 `json:"sent"`
	Refused  uint64 `json:"refused"`
	Accepted uint64 `json:"accepted"`
}

// Hog floods a cluster once.
type Hog struct {
	// polite sets up and clears up.
	polite *client.Client
	http   *http.Client
	nodes  []client.API
	name   string

	due, sent, refused, accepted atomic.Uint64
}

// New returns a hog with that researcher's token.
func New(researcher *client.Client) *Hog {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(researcher.Config().CA))
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true, MaxConnsPerHost: 16}
	h := &Hog{polite: researcher, http: &http.Client{Transport: transport}, name: rand.Text()}
	for _, endpoint := range researcher.Endpoints() {
		h.nodes = append(h.nodes, reprisev1connect.NewRepriseServiceClient(h.http, endpoint))
	}
	return h
}

// Tally returns the counts so far.
func (h *Hog) Tally() Tally {
	return Tally{h.due.Load(), h.sent.Load(), h.refused.Load(), h.accepted.Load()}
}

// Start submits jobs that end at once, at that rate and for that long. It is an error if one request gets two jobs.
func (h *Hog) Start(ctx context.Context, perS float64, span time.Duration) error {
	return h.flood(ctx, perS, 1, span, func(ctx context.Context, node client.API, n uint64) (uint64, error) {
		response, err := node.Submit(ctx, authorized(h, &reprisev1.SubmitRequest{RequestId: fmt.Sprint(h.name, "-", n), Source: briefProgram}))
		if err != nil {
			return 0, err
		}
		return response.Msg.GetJob().GetId(), nil
	})
}

// Send sends messages to jobs of its own, at that rate and for that long, and then cancels the jobs.
func (h *Hog) Send(ctx context.Context, perS float64, span time.Duration) (err error) {
	ends := time.Now().Add(span)
	var jobs []uint64
	defer func() {
		for _, job := range jobs {
			_, failure := h.polite.Cancel(ctx, job)
			err = errors.Join(err, failure)
		}
	}()
	for range floodedJobs {
		job, err := h.polite.Submit(ctx, &reprisev1.SubmitRequest{Source: floodedProgram})
		if err != nil {
			return err
		}
		jobs = append(jobs, job.Id)
	}
	payload := &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: make([]byte, 64)}}
	return h.flood(ctx, perS, requestMessages, time.Until(ends), func(ctx context.Context, node client.API, n uint64) (uint64, error) {
		// Each request is a session, since one that is given up would leave a gap in a longer one.
		req := &reprisev1.SendRequest{Session: fmt.Sprint(h.name, "-", n)}
		for seq := range uint64(requestMessages) {
			req.Messages = append(req.Messages, &reprisev1.ClientMessage{Job: jobs[n%floodedJobs], Seq: seq + 1, Payload: payload})
		}
		_, err := node.Send(ctx, authorized(h, req))
		return jobs[n%floodedJobs], err
	})
}

func authorized[T any](h *Hog, message *T) *connect.Request[T] {
	req := connect.NewRequest(message)
	req.Header().Set("Authorization", "Bearer "+h.polite.Config().Token)
	return req
}

// attempt makes the nth request at one node, and returns the job that it concerns.
type attempt func(ctx context.Context, node client.API, n uint64) (job uint64, _ error)

// flood makes requests of that size as they fall due. At its end, it hangs up on those that are still open.
func (h *Hog) flood(ctx context.Context, perS float64, size uint64, span time.Duration, try attempt) error {
	ctx, cancel := context.WithTimeout(ctx, span)
	defer cancel()
	defer h.http.CloseIdleConnections()
	var (
		requests sync.WaitGroup
		doubled  atomic.Pointer[error]
		open     = semaphore.NewWeighted(maxOpen)
	)
	for began, next := time.Now(), uint64(0); ctx.Err() == nil; time.Sleep(time.Millisecond) {
		for due := uint64(time.Since(began).Seconds() * perS / float64(size)); next < due; next++ {
			if h.due.Add(size); open.TryAcquire(1) {
				n := next
				requests.Go(func() {
					defer open.Release(1)
					if err := h.insist(ctx, n, size, try); err != nil {
						doubled.Store(&err)
					}
				})
			}
		}
	}
	requests.Wait()
	if err := doubled.Load(); err != nil {
		return *err
	}
	return nil
}

// insist makes one request's attempts, and awaits them all.
func (h *Hog) insist(ctx context.Context, n, size uint64, try attempt) error {
	var (
		open       sync.WaitGroup
		job, other atomic.Uint64
	)
	for i := uint64(0); i < attempts && job.Load() == 0 && ctx.Err() == nil; i++ {
		h.sent.Add(size)
		open.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, attemptTime)
			defer cancel()
			switch id, err := try(ctx, h.nodes[(n+i)%uint64(len(h.nodes))], n); {
			case connect.CodeOf(err) == connect.CodeResourceExhausted:
				h.refused.Add(size)
			case err != nil:
			case job.CompareAndSwap(0, id):
				h.accepted.Add(size)
			case job.Load() != id:
				other.Store(id)
			}
		})
		time.Sleep(repeatAfter)
	}
	if open.Wait(); other.Load() != 0 {
		return fmt.Errorf("the repeats of one request gave both job %d and job %d", job.Load(), other.Load())
	}
	return nil
}

package client

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// recoveryHeader, on a response, stands for the cluster's lineage, which each recovery or restore draws anew. A request that has it is refused by a node that has another.
const recoveryHeader = "Reprise-Recovery"

// ErrRecovered matches the error of a session, a stream or a wait that a recovery of the cluster has ended. Its code is data_loss.
var ErrRecovered = errors.New("the cluster was recovered, and may have lost its latest inputs; jobs' ids, epochs and replies' numbers may be given out again")

func recovered() error { return connect.NewError(connect.CodeDataLoss, ErrRecovered) }

// recoveryNumber is only ever compared for equality.
type recoveryNumber string

// history is what lies between two recoveries. Requests whose context has one take effect only within it.
type history struct {
	// recovery is the one that began it. It is nil until a response has said.
	recovery atomic.Pointer[recoveryNumber]

	mu sync.Mutex
	// submitted is the latest time at which a job that was seen in it was submitted.
	submitted int64
}

type historyKey struct{}

func historyOf(ctx context.Context) *history {
	h, _ := ctx.Value(historyKey{}).(*history)
	return h
}

func (h *history) bind(ctx context.Context) context.Context {
	return context.WithValue(ctx, historyKey{}, h)
}

// inOneHistory binds a context that has no history to that of its first response.
func inOneHistory(ctx context.Context) context.Context {
	if historyOf(ctx) != nil {
		return ctx
	}
	return new(history).bind(ctx)
}

func (h *history) known() (recovery recoveryNumber, known bool) {
	if h == nil || h.recovery.Load() == nil {
		return "", false
	}
	return *h.recovery.Load(), true
}

// has reports whether a response is of this history. One from a node that has no majority to speak for names none.
func (h *history) has(response *http.Response) bool {
	said := recoveryOf(response)
	if said == "" {
		return true
	}
	if h.recovery.Load() == nil {
		h.recovery.CompareAndSwap(nil, new(said))
	}
	return *h.recovery.Load() == said
}

func recoveryOf(response *http.Response) recoveryNumber {
	return recoveryNumber(response.Header.Get(recoveryHeader))
}

func (h *history) saw(job *reprisev1.Job) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.submitted = max(h.submitted, job.GetSubmittedAt().AsTime().UnixNano())
}

// had reports whether a job, as a later history gives it, is certain to have been in this one.
func (h *history) had(job *reprisev1.Job) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return job.GetSubmittedAt() != nil && job.SubmittedAt.AsTime().UnixNano() <= h.submitted
}

// roundTripInHistory keeps a request to its context's history, and the cluster's at the latest.
func (c *cluster) roundTripInHistory(next http.RoundTripper, r *http.Request) (*http.Response, error) {
	h := historyOf(r.Context())
	if recovery, known := h.known(); known {
		r = r.Clone(r.Context())
		r.Header.Set(recoveryHeader, string(recovery))
	}
	response, err := next.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	for latest := c.history.Load(); !latest.has(response); latest = c.history.Load() {
		next := new(history)
		next.recovery.Store(new(recoveryOf(response)))
		if c.history.CompareAndSwap(latest, next) {
			// The versions of two lineages' topologies have no order.
			unversioned := *c.endpoints.Load()
			unversioned.version = 0
			c.endpoints.Store(&unversioned)
		}
	}
	if h != nil && !h.has(response) {
		_ = response.Body.Close()
		return nil, recovered()
	}
	return response, nil
}

// inLatestHistory makes a call in the history that the client knows, or the one that has replaced it. An id that any other gave would be taken for one of that.
func inLatestHistory[Res any](ctx context.Context, c *Client, call func(context.Context) (Res, error)) (Res, error) {
	for {
		in := c.history.Load()
		if response, err := call(in.bind(ctx)); !errors.Is(err, ErrRecovered) || c.history.Load() == in {
			return response, err
		}
	}
}

// heldJob is a job's id, with the history in which it was given.
type heldJob struct {
	*Client
	id uint64
	in *history
}

func (c *Client) hold(job uint64) *heldJob { return &heldJob{c, job, c.history.Load()} }

// do makes a call about the job. After a recovery it goes on only if the id is still that job's.
func (j *heldJob) do(ctx context.Context, call func(context.Context) (*reprisev1.Job, error)) (*reprisev1.Job, error) {
	for {
		job, err := call(j.in.bind(ctx))
		if !errors.Is(err, ErrRecovered) {
			j.in.saw(job)
			return job, err
		}
		now := j.history.Load()
		switch job, err := j.Job(now.bind(ctx), j.id); {
		case err == nil && j.in.had(job):
			j.in = now
		case err == nil || connect.CodeOf(err) == connect.CodeNotFound || connect.CodeOf(err) == connect.CodePermissionDenied:
			return nil, recovered()
		default:
			return nil, errors.Join(recovered(), err)
		}
	}
}

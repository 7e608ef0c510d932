package client

import (
	"context"
	"errors"
	"io"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// StreamMethod is a streaming method of the API, such as API.Logs.
type StreamMethod[Req, Res any] func(API, context.Context, *connect.Request[Req]) (*connect.ServerStreamForClient[Res], error)

// Stream calls yield with each response until the stream ends or yield fails.
// When it breaks, it is opened at the next node with a fresh result of resume, unless the cluster has been recovered: see ErrRecovered.
func Stream[Req, Res any](ctx context.Context, c *Client, method StreamMethod[Req, Res], resume func() *Req, yield func(*Res) error) error {
	return subscription[Req, Res]{method: method, pick: c.rotation(), resume: resume, yield: yield}.run(ctx, c)
}

// streamFrom is Stream for a method that may repeat itself. position says how far a response has come.
func streamFrom[Req, Res any](ctx context.Context, c *Client, method StreamMethod[Req, Res], resume func() *Req,
	position func(*Res) uint64, yield func(*Res) error,
) error {
	return resumable(c, method, resume, position, yield).run(ctx, c)
}

func resumable[Req, Res any](c *Client, method StreamMethod[Req, Res], resume func() *Req, position func(*Res) uint64, yield func(*Res) error) subscription[Req, Res] {
	// A node sends progress, and what it has sent before, until it finds again that it cannot go on.
	var furthest uint64
	advances := func(response *Res) bool {
		before := furthest
		furthest = max(furthest, position(response))
		return furthest > before
	}
	return subscription[Req, Res]{method: method, pick: c.rotation(), resume: resume, yield: yield, advances: advances}
}

// rotation returns each endpoint in turn, from the preferred one.
func (c *Client) rotation() func() int {
	next := int(c.preferred.Load()) - 1
	return func() int {
		next++
		return next % len(c.apis())
	}
}

type subscription[Req, Res any] struct {
	method StreamMethod[Req, Res]
	pick   func() int
	resume func() *Req
	yield  func(*Res) error
	// endless marks a stream that ends only because its node is stopping.
	endless bool
	// patient marks one that, once it has been open, waits for as long as some node answers that it cannot serve yet.
	patient bool
	// advances, if set, sees each response before yield does. Only one that it accepts renews the time for retries.
	advances func(*Res) bool
}

func (s subscription[Req, Res]) run(ctx context.Context, c *Client) error {
	var (
		brokenSince time.Time
		wasOpen     bool
	)
	ctx = inOneHistory(ctx)
	retries := retries{client: c}
	for {
		apis := c.apis()
		endpoint := s.pick() % len(apis)
		heard, refused, err := s.once(ctx, c, apis[endpoint])
		switch {
		case refused != nil:
			return refused
		case ctx.Err() != nil:
			return ctx.Err()
		case err == nil && !s.endless:
			return nil
		case err == nil:
			err = connect.NewError(connect.CodeUnavailable, io.ErrUnexpectedEOF)
		}
		if heard || brokenSince.IsZero() {
			brokenSince, retries.failures, retries.refusals = time.Now(), 0, 0
		}
		if wasOpen = wasOpen || heard; s.patient && wasOpen && connect.IsWireError(err) && connect.CodeOf(err) == connect.CodeUnavailable {
			brokenSince = time.Now()
		}
		pause, final := retries.after(endpoint, err)
		if final != nil {
			return final
		}
		if time.Since(brokenSince) > c.retryFor {
			return c.gaveUp(err)
		}
		select {
		case <-time.After(max(pause, failureWaits.First)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// once reads from one node. refused is yield's error, and err the stream's.
func (s subscription[Req, Res]) once(ctx context.Context, c *Client, api API) (heard bool, refused, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := s.method(api, ctx, request(c, s.resume()))
	if err != nil {
		return false, nil, err
	}
	for refused == nil && stream.Receive() {
		advanced := s.advances == nil || s.advances(stream.Msg())
		heard, refused = heard || advanced, s.yield(stream.Msg())
	}
	err = stream.Err()
	cancel() // or Close would wait for the rest of the stream
	_ = stream.Close()
	return heard, refused, err
}

// WatchJobs reports the caller's jobs as they change after an epoch, or with 0,
// from now on. It returns only with an error: yield's, the context's or the cluster's.
func (c *Client) WatchJobs(ctx context.Context, afterEpoch uint64, yield func(*reprisev1.WatchJobsResponse) error) error {
	return subscription[reprisev1.WatchJobsRequest, reprisev1.WatchJobsResponse]{
		method:  API.WatchJobs,
		endless: true,
		pick:    c.rotation(),
		resume:  func() *reprisev1.WatchJobsRequest { return &reprisev1.WatchJobsRequest{AfterEpoch: afterEpoch} },
		yield: func(response *reprisev1.WatchJobsResponse) error {
			afterEpoch = max(afterEpoch, response.Epoch)
			return yield(response)
		},
	}.run(ctx, c)
}

// errComplete stops a stream that has yielded all that was asked for.
var errComplete = errors.New("complete")

// Logs yields verified records in their original order, each once.
func (c *Client) Logs(ctx context.Context, req *reprisev1.LogsRequest, yield func(*reprisev1.LogsResponse) error) error {
	// A stream can break inside an epoch. partial counts the records yielded from
	// the epoch at which a new one resumes, and skip those that it has yet to repeat.
	from, partial, skip := req.FromEpoch, 0, 0
	resume := func() *reprisev1.LogsRequest {
		rest := proto.CloneOf(req)
		rest.FromEpoch, skip = from, partial
		return rest
	}
	err := streamFrom(ctx, c, API.Logs, resume, (*reprisev1.LogsResponse).GetThroughEpoch, func(response *reprisev1.LogsResponse) error {
		fresh := response.Blocks[:0]
		for _, block := range response.Blocks {
			if block.Epoch > from {
				from, partial, skip = block.Epoch, 0, 0
			}
			repeated := min(skip, len(block.Records))
			block.Records, skip = block.Records[repeated:], skip-repeated
			partial += len(block.Records)
			if len(block.Records) > 0 {
				fresh = append(fresh, block)
			}
		}
		response.Blocks = fresh
		if response.ThroughEpoch >= from {
			from, partial, skip = response.ThroughEpoch+1, 0, 0
		}
		if err := yield(response); err != nil || req.ThroughEpoch == 0 || from <= req.ThroughEpoch {
			return err
		}
		return errComplete
	})
	if errors.Is(err, errComplete) {
		return nil
	}
	return err
}

// ReplayJob runs one job again from the journal and returns the verdict.
// progress may be nil. A replay whose node fails starts over at the next. Replays
// that are open together go to the nodes in turn, since each node runs only a few at once.
func (c *Client) ReplayJob(ctx context.Context, job uint64, progress func(*reprisev1.ReplayJobResponse)) (*reprisev1.ReplayJobResponse, error) {
	var last *reprisev1.ReplayJobResponse
	start := func() *reprisev1.ReplayJobRequest { return &reprisev1.ReplayJobRequest{Job: job} }
	replay := resumable(c, API.ReplayJob, start, (*reprisev1.ReplayJobResponse).GetEpochsVerified, func(response *reprisev1.ReplayJobResponse) error {
		if last = response; progress != nil {
			progress(response)
		}
		return nil
	})
	defer c.replaying.Add(-1)
	if c.replaying.Add(1) > 1 {
		for range c.crowded.Add(1) % int64(len(c.apis())) {
			replay.pick()
		}
	}
	if err := replay.run(ctx, c); err != nil {
		return nil, err
	}
	if !last.GetDone() {
		return nil, errors.New("the replay ended without a verdict; try it again")
	}
	return last, nil
}

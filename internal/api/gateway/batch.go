package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/platform/hands"
)

const (
	// maxBatch is the most calls in one ChangeJobs.
	maxBatch = 1024
	// An empty response each batchHeartbeat says that the calls are only waiting their turn. At another node they would lengthen the same queue.
	batchHeartbeat = 25 * time.Millisecond
	// A pipe without calls ends after so many of those, which is twice as long as clients keep one.
	pipeIdleBeats = int(10 * time.Second / batchHeartbeat)
)

// batches implements reprisev1connect.BatchServiceHandler.
type batches struct{ g *Gateway }

// ChangeJobs makes each call on a goroutine of its own, as if it had come alone.
func (b batches) ChangeJobs(ctx context.Context, r *connect.Request[reprisev1.ChangeJobsRequest], stream *connect.ServerStream[reprisev1.ChangeJobsResponse]) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	calls := b.newCalls(ctx)
	if err := calls.start(r.Msg, func() {}); err != nil {
		return err
	}
	return calls.answer(stream.Send, false)
}

// openCalls are those of one request or one pipe.
type openCalls struct {
	batches
	ctx     context.Context
	started uint32
	// unanswered counts the results that are still to be sent. One that is nil only draws a response.
	unanswered atomic.Int64
	results    chan *reprisev1.JobCallResult
	hands      *hands.Hands
}

func (b batches) newCalls(ctx context.Context) *openCalls {
	return &openCalls{batches: b, ctx: ctx, results: make(chan *reprisev1.JobCallResult, maxBatch), hands: hands.New(ctx)}
}

// start begins some calls. It calls ended as each one's result is queued.
func (c *openCalls) start(req *reprisev1.ChangeJobsRequest, ended func()) error {
	if err := firstInvalid(atMost("the number of calls", len(req.Calls), maxBatch)); err != nil {
		return err
	}
	c.unanswered.Add(int64(len(req.Calls)))
	account := exchangeOf(c.ctx)
	for _, call := range req.Calls {
		number := c.started
		c.started++
		c.hands.Go(func() {
			defer ended()
			result, err := c.callAs(c.ctx, call, req.Sources)
			// The charge covers its sending too. Results that wait could otherwise take the room that the first needs to leave.
			if charge := account.chargeFor(answerSize(result)); charge > 0 && err == nil {
				err = account.Hold(charge)
			}
			if err != nil {
				result = failedResult(err)
			}
			result.Call = number
			c.queue(result)
		})
	}
	return nil
}

func (c *openCalls) queue(result *reprisev1.JobCallResult) {
	select {
	case c.results <- result:
	case <-c.ctx.Done():
	}
}

// answer sends results as they come: until all have, or if more may be started, until none has been for a while.
func (c *openCalls) answer(send func(*reprisev1.ChangeJobsResponse) error, more bool) (err error) {
	heartbeat, account := time.NewTicker(batchHeartbeat), exchangeOf(c.ctx)
	defer heartbeat.Stop()
	idleBeats := 0
	for ready := []*reprisev1.JobCallResult(nil); err == nil && (more && idleBeats < pipeIdleBeats || c.unanswered.Load() > 0); ready = ready[:0] {
		select {
		case result := <-c.results:
			ready, idleBeats = append(ready, result), 0
		case <-heartbeat.C:
			if idleBeats++; c.unanswered.Load() == 0 || !c.g.saving.flowing() {
				continue
			}
		case <-c.ctx.Done():
			return c.ctx.Err()
		}
		for len(c.results) > 0 {
			ready = append(ready, <-c.results)
		}
		c.unanswered.Add(-int64(len(ready)))
		if ready = slices.DeleteFunc(ready, func(r *reprisev1.JobCallResult) bool { return r == nil }); len(ready) == 0 {
			err = send(&reprisev1.ChangeJobsResponse{})
			continue
		}
		err = inBatches(ready, func(some []*reprisev1.JobCallResult, _ bool) error {
			err := send(&reprisev1.ChangeJobsResponse{Results: some})
			for _, result := range some {
				account.Release(account.chargeFor(answerSize(result)))
			}
			clear(some)
			return err
		})
	}
	return err
}

func answerSize(result *reprisev1.JobCallResult) int {
	return proto.Size(result.GetJob()) + proto.Size(result.GetSent())
}

// prepaid returns how many bytes of a response were charged for as its results came.
func prepaid(response *reprisev1.ChangeJobsResponse) (bytes int) {
	for _, result := range response.Results {
		if size := answerSize(result); size >= smallAnswer {
			bytes += size
		}
	}
	return bytes
}

func failedResult(err error) *reprisev1.JobCallResult {
	failure, coded := errors.AsType[*connect.Error](err)
	if !coded {
		failure = connect.NewError(connect.CodeUnavailable, err)
	}
	result := &reprisev1.JobCallResult{Code: uint32(failure.Code()), Error: failure.Message(), Headers: map[string]string{}}
	for name := range failure.Meta() {
		result.Headers[name] = failure.Meta().Get(name)
	}
	return result
}

// callAs does for a call what the layers around the API's handlers do for a request.
func (b batches) callAs(ctx context.Context, call *reprisev1.JobCall, sources []string) (_ *reprisev1.JobCallResult, err error) {
	g := b.g
	defer func() {
		if err != nil {
			noteRefusal(ctx, access.RefusedAuthor(ctx, err), err)
		}
	}()
	if call.Authorization != "" {
		header := http.Header{"Authorization": {call.Authorization}}
		if call.User != "" {
			header[access.UserHeader] = []string{call.User}
		}
		// The call ends with its batch, but must not take the revocation of the batch's token for its own.
		own, cancel := context.WithCancel(context.WithoutCancel(ctx))
		defer cancel()
		defer context.AfterFunc(ctx, cancel)()
		identified, done, err := g.tokens.Identify(own, header, false)
		if err != nil {
			return nil, err
		}
		ctx = identified
		defer done()
	} else if call.User != "" {
		return nil, invalid("user needs an authorization in the same call")
	}
	caller, procedure, began := access.CallerOf(ctx), procedureOf(call), time.Now()
	if procedure == "" {
		return nil, invalid("the call is empty; set one of submit, finish, cancel and send")
	}
	if caller.Job != 0 && call.GetSend() == nil {
		return nil, access.RefuseToJob(procedure)
	} else if err := caller.MayCall(procedure); err != nil {
		return nil, err
	}
	if err := g.door.hold(caller, openRequests, 1); err != nil {
		return nil, unexamined(err)
	}
	ctx, end := newCall(ctx)
	defer end(nil)
	defer func() {
		g.door.release(caller, openRequests, 1)
		err = public(ctx, g.explain(err))
		g.metrics.seconds.WithLabelValues(path.Base(procedure)).Observe(time.Since(began).Seconds())
		g.metrics.count(procedure, err)
	}()
	result, err := b.call(ctx, call, sources)
	if err != nil {
		return nil, err
	} else if result.Sent != nil {
		return result, g.mayAnswer(ctx, result.Sent)
	}
	return result, g.mayAnswer(ctx, result.Job)
}

func procedureOf(call *reprisev1.JobCall) string {
	switch call.Kind.(type) {
	case *reprisev1.JobCall_Submit:
		return reprisev1connect.RepriseServiceSubmitProcedure
	case *reprisev1.JobCall_Send:
		return reprisev1connect.RepriseServiceSendProcedure
	case *reprisev1.JobCall_Finish:
		return reprisev1connect.RepriseServiceFinishProcedure
	case *reprisev1.JobCall_Cancel:
		return reprisev1connect.RepriseServiceCancelProcedure
	}
	return ""
}

func (b batches) call(ctx context.Context, call *reprisev1.JobCall, sources []string) (_ *reprisev1.JobCallResult, err error) {
	// The HTTP server does this for a call that comes alone.
	defer func() {
		if cause := recover(); cause != nil {
			b.g.log.Error("a call has panicked", "cause", cause, "stack", string(debug.Stack()))
			err = refuse(connect.CodeInternal, "this call has met a bug; the node's log has the details")
		}
	}()
	if send := call.GetSend(); send != nil {
		response, err := b.g.Send(ctx, connect.NewRequest(send))
		if err != nil {
			return nil, err
		}
		return &reprisev1.JobCallResult{Sent: response.Msg}, nil
	}
	if finish := call.GetFinish(); finish != nil {
		return jobIn(b.g.Finish(ctx, connect.NewRequest(finish)))
	} else if cancel := call.GetCancel(); cancel != nil {
		return jobIn(b.g.Cancel(ctx, connect.NewRequest(cancel)))
	}
	request := connect.NewRequest(call.GetSubmit())
	if call.Source != 0 {
		if int(call.Source) > len(sources) {
			return nil, firstInvalid(fmt.Errorf("source is %d, and the request has %d sources", call.Source, len(sources)))
		}
		request.Msg.Source = sources[call.Source-1]
	}
	if call.NewSince != "" {
		request.Header().Set(NewSinceHeader, call.NewSince)
	}
	return jobIn(b.g.Submit(ctx, request))
}

func jobIn[T any, P interface {
	*T
	GetJob() *reprisev1.Job
}](response *connect.Response[T], err error,
) (*reprisev1.JobCallResult, error) {
	if err != nil {
		return nil, err
	}
	return &reprisev1.JobCallResult{Job: P(response.Msg).GetJob()}, nil
}

package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"
	"runtime/debug"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/internal/api/access"
)

const (
	// maxBatch is the most calls in one ChangeJobs.
	maxBatch = 1024
	// An empty response each batchHeartbeat says that the calls are only waiting their turn. At another node they would lengthen the same queue.
	batchHeartbeat = 25 * time.Millisecond
)

// batches implements reprisev1connect.BatchServiceHandler.
type batches struct{ g *Gateway }

// ChangeJobs makes each call on a goroutine of its own, as if it had come alone.
func (b batches) ChangeJobs(ctx context.Context, r *connect.Request[reprisev1.ChangeJobsRequest], stream *connect.ServerStream[reprisev1.ChangeJobsResponse]) error {
	calls := r.Msg.Calls
	if err := firstInvalid(atMost("the number of calls", len(calls), maxBatch)); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, account := make(chan *reprisev1.JobCallResult, len(calls)), exchangeOf(ctx)
	for i, call := range calls {
		go func() {
			job, err := b.callAs(ctx, call, r.Msg.Sources)
			// The charge covers its sending too. Results that wait could otherwise take the room that the first needs to leave.
			if charge := account.chargeFor(proto.Size(job)); charge > 0 && err == nil {
				err = account.Hold(charge)
			}
			results <- resultOf(i)(job, err)
		}()
	}
	heartbeat := time.NewTicker(batchHeartbeat)
	defer heartbeat.Stop()
	for left := len(calls); left > 0; {
		var ready []*reprisev1.JobCallResult
		select {
		case result := <-results:
			ready = append(ready, result)
		case <-heartbeat.C:
			if b.g.saving.flowing() {
				if err := stream.Send(&reprisev1.ChangeJobsResponse{}); err != nil {
					return err
				}
			}
		}
		for len(results) > 0 {
			ready = append(ready, <-results)
		}
		left -= len(ready)
		if err := inBatches(ready, func(some []*reprisev1.JobCallResult, _ bool) error {
			err := stream.Send(&reprisev1.ChangeJobsResponse{Results: some})
			for _, result := range some {
				account.Release(account.chargeFor(proto.Size(result.Job)))
			}
			clear(some)
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// prepaid returns how many bytes of a response were charged for as its results came.
func prepaid(response *reprisev1.ChangeJobsResponse) (bytes int) {
	for _, result := range response.Results {
		if size := proto.Size(result.Job); size >= smallAnswer {
			bytes += size
		}
	}
	return bytes
}

func resultOf(call int) func(*reprisev1.Job, error) *reprisev1.JobCallResult {
	return func(job *reprisev1.Job, err error) *reprisev1.JobCallResult {
		if err == nil {
			return &reprisev1.JobCallResult{Call: uint32(call), Job: job}
		}
		failure, coded := errors.AsType[*connect.Error](err)
		if !coded {
			failure = connect.NewError(connect.CodeUnavailable, err)
		}
		result := &reprisev1.JobCallResult{Call: uint32(call), Code: uint32(failure.Code()), Error: failure.Message(), Headers: map[string]string{}}
		for name := range failure.Meta() {
			result.Headers[name] = failure.Meta().Get(name)
		}
		return result
	}
}

// callAs does for a call what the layers around the API's handlers do for a request.
func (b batches) callAs(ctx context.Context, call *reprisev1.JobCall, sources []string) (job *reprisev1.Job, err error) {
	g := b.g
	if call.Authorization != "" {
		header := http.Header{"Authorization": {call.Authorization}}
		if call.User != "" {
			header[access.UserHeader] = []string{call.User}
		}
		// The call ends with its batch, but must not take the revocation of the batch's token for its own.
		own, cancel := context.WithCancel(context.WithoutCancel(ctx))
		defer cancel()
		defer context.AfterFunc(ctx, cancel)()
		var done func()
		if ctx, done, err = g.tokens.Identify(own, header, false); err != nil {
			return nil, err
		}
		defer done()
	} else if call.User != "" {
		return nil, invalid("user needs an authorization in the same call")
	}
	caller, procedure, began := access.CallerOf(ctx), procedureOf(call), time.Now()
	if procedure == "" {
		return nil, invalid("the call is empty; set one of submit, finish and cancel")
	}
	if err := g.door.hold(caller, openRequests, 1); err != nil {
		return nil, err
	}
	defer func() {
		g.door.release(caller, openRequests, 1)
		err = public(ctx, g.explain(err))
		g.metrics.seconds.WithLabelValues(path.Base(procedure)).Observe(time.Since(began).Seconds())
		g.metrics.count(procedure, err)
	}()
	if s, _ := g.door.shareOf(ctx, connect.Spec{Procedure: procedure}); s != nil {
		if err := s.controls.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer s.controls.Release(1)
	}
	return b.call(ctx, call, sources)
}

func procedureOf(call *reprisev1.JobCall) string {
	switch call.Kind.(type) {
	case *reprisev1.JobCall_Submit:
		return reprisev1connect.RepriseServiceSubmitProcedure
	case *reprisev1.JobCall_Finish:
		return reprisev1connect.RepriseServiceFinishProcedure
	case *reprisev1.JobCall_Cancel:
		return reprisev1connect.RepriseServiceCancelProcedure
	}
	return ""
}

func (b batches) call(ctx context.Context, call *reprisev1.JobCall, sources []string) (_ *reprisev1.Job, err error) {
	// The HTTP server does this for a call that comes alone.
	defer func() {
		if cause := recover(); cause != nil {
			b.g.log.Error("a call has panicked", "cause", cause, "stack", string(debug.Stack()))
			err = refuse(connect.CodeInternal, "this call has met a bug; the node's log has the details")
		}
	}()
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
) (*reprisev1.Job, error) {
	if err != nil {
		return nil, err
	}
	return P(response.Msg).GetJob(), nil
}

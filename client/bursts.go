package client

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/internal/platform/gather"
)

// Calls that change jobs come by the thousand after an outage. Those that come together share a request, which names each program once.
const (
	batchGap   = time.Millisecond
	batchCalls = 256
	// batchBytes closes a request. Calls that it has no room for go alone.
	batchBytes = 4 << 20
)

type jobCall = gather.Call[batchedCall, batchedResult]

// batchedResult is empty if the call is to be made alone.
type batchedResult struct {
	*reprisev1.JobCallResult
	// err is the whole batch's.
	err error
}

// errRegather has a call join the next batch to the same node.
var errRegather = errors.New("the call's batch has ended")

type batchedCall struct {
	*reprisev1.JobCall
	history *history
}

// batching is an endpoint's API for such calls.
type batching struct {
	API
	pipes    *pipes
	batches  reprisev1connect.BatchServiceClient
	gatherer gather.Gatherer[batchedCall, batchedResult]
}

func newBatching(alone API, batches reprisev1connect.BatchServiceClient, pipes *pipes) *batching {
	b := &batching{API: alone, batches: batches, pipes: pipes}
	b.gatherer.Gap, b.gatherer.Most, b.gatherer.Send = batchGap, batchCalls, b.send
	return b
}

func (b *batching) Submit(ctx context.Context, r *connect.Request[reprisev1.SubmitRequest]) (*connect.Response[reprisev1.SubmitResponse], error) {
	job, err := b.call(ctx, r.Header(), &reprisev1.JobCall{Kind: &reprisev1.JobCall_Submit{Submit: r.Msg}})
	if job == nil && err == nil {
		return b.API.Submit(ctx, r)
	}
	return connect.NewResponse(&reprisev1.SubmitResponse{Job: job}), err
}

func (b *batching) Finish(ctx context.Context, r *connect.Request[reprisev1.FinishRequest]) (*connect.Response[reprisev1.FinishResponse], error) {
	job, err := b.call(ctx, r.Header(), &reprisev1.JobCall{Kind: &reprisev1.JobCall_Finish{Finish: r.Msg}})
	if job == nil && err == nil {
		return b.API.Finish(ctx, r)
	}
	return connect.NewResponse(&reprisev1.FinishResponse{Job: job}), err
}

func (b *batching) Cancel(ctx context.Context, r *connect.Request[reprisev1.CancelRequest]) (*connect.Response[reprisev1.CancelResponse], error) {
	job, err := b.call(ctx, r.Header(), &reprisev1.JobCall{Kind: &reprisev1.JobCall_Cancel{Cancel: r.Msg}})
	if job == nil && err == nil {
		return b.API.Cancel(ctx, r)
	}
	return connect.NewResponse(&reprisev1.CancelResponse{Job: job}), err
}

// call returns neither a job nor an error if the call is to be made alone.
func (b *batching) call(ctx context.Context, header http.Header, call *reprisev1.JobCall) (*reprisev1.Job, error) {
	for {
		result, err := b.gatherer.Ask(ctx, batchedCall{withHeaders(&reprisev1.JobCall{Kind: call.Kind}, header), historyOf(ctx)})
		if !errors.Is(result.err, errRegather) {
			return result.GetJob(), cmp.Or(err, result.err, failureOf(result.JobCallResult))
		}
	}
}

func withHeaders(call *reprisev1.JobCall, header http.Header) *reprisev1.JobCall {
	call.Authorization, call.User, call.NewSince = header.Get("Authorization"), header.Get(UserHeader), header.Get(newSinceHeader)
	return call
}

func failureOf(result *reprisev1.JobCallResult) error {
	if result.GetCode() == 0 {
		return nil
	}
	failure := connect.NewWireError(connect.Code(result.Code), errors.New(result.Error))
	for name, value := range result.Headers {
		failure.Meta().Set(name, value)
	}
	return failure
}

// send leaves each call to its caller if it has neither company nor a pipe, or if the batch is rejected, which may be another call's fault.
// After any other failure the calls go on together, as each alone would carry its program and cost a request.
func (b *batching) send(ctx context.Context, calls []*jobCall) {
	defer answerAll(calls, nil)
	request, sent := batchOf(calls)
	if len(sent) == 0 {
		return
	}
	var shared recoveryNumber
	for _, call := range sent {
		switch recovery, known := call.Question.history.known(); {
		case known && shared == "":
			ctx, shared = call.Question.history.bind(ctx), recovery
		case known && recovery != shared:
			return // A node serves only one of them.
		}
	}
	if p := b.pipes.use(sent[0].Question.JobCall, shared); p != nil {
		p.call(ctx, request.Msg, func(call int, result *reprisev1.JobCallResult) { sent[call].Answer(batchedResult{result, nil}) })
		if p.ctx.Err() != nil {
			answerAll(sent, errRegather)
		}
		return
	} else if len(calls) == 1 {
		return
	}
	request.Header().Set("Authorization", sent[0].Question.Authorization)
	err := b.changeJobs(ctx, request, sent)
	if _, unsendable := errors.AsType[invalidText](err); err == nil || unsendable || !transient(err) {
		return
	} else if _, refused := retryHint(err); refused { // It is of the caller whose token the batch bore.
		for _, call := range sent {
			if call.Question.Authorization != sent[0].Question.Authorization {
				call.Answer(batchedResult{err: errRegather})
			}
		}
	}
	answerAll(sent, err)
}

func (b *batching) changeJobs(ctx context.Context, request *connect.Request[reprisev1.ChangeJobsRequest], sent []*jobCall) error {
	stream, err := b.batches.ChangeJobs(ctx, request)
	if err != nil {
		return err
	}
	defer stream.Close()
	for stream.Receive() {
		b.pipes.heard()
		for _, result := range stream.Msg().Results {
			if int(result.Call) < len(sent) {
				sent[result.Call].Answer(batchedResult{result, nil})
			}
		}
	}
	return stream.Err()
}

// answerAll ends the calls that have no answer yet.
func answerAll(calls []*jobCall, err error) {
	for _, call := range calls {
		call.Answer(batchedResult{err: err})
	}
}

func batchOf(calls []*jobCall) (_ *connect.Request[reprisev1.ChangeJobsRequest], sent []*jobCall) {
	batch, sources, room := new(reprisev1.ChangeJobsRequest), map[string]uint32{}, batchBytes
	for _, c := range calls {
		call, submit := c.Question.JobCall, c.Question.GetSubmit()
		number, size := sources[submit.GetSource()], proto.Size(call)
		if number != 0 {
			size -= len(submit.GetSource())
		}
		if size > room {
			c.Answer(batchedResult{})
			continue
		}
		if submit.GetSource() != "" {
			if number == 0 {
				batch.Sources = append(batch.Sources, submit.Source)
				number = uint32(len(batch.Sources))
				sources[submit.Source] = number
			}
			submit = proto.CloneOf(submit)
			submit.Source, call.Source, call.Kind = "", number, &reprisev1.JobCall_Submit{Submit: submit}
		}
		batch.Calls, sent, room = append(batch.Calls, call), append(sent, c), room-size
	}
	return connect.NewRequest(batch), sent
}

// callControl is CallSlow for a call that submits or changes a job.
func callControl[Req, Res any](ctx context.Context, c *Client, expected time.Duration, method Method[Req, Res], req *Req) (*Res, error) {
	all := c.endpoints.Load()
	return callAny(ctx, c, all.control, all.standings, expected, method, req)
}

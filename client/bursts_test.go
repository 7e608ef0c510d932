package client

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
)

// batchNode gives each submission the job that its request id names, but refuses job 13, and breaks off before job 17.
type batchNode struct {
	t        *testing.T
	requests atomic.Int64
}

func (n *batchNode) ChangeJobs(_ context.Context, r *connect.Request[reprisev1.ChangeJobsRequest], stream *connect.ServerStream[reprisev1.ChangeJobsResponse]) error {
	n.requests.Add(1)
	response := new(reprisev1.ChangeJobsResponse)
	for i, call := range r.Msg.Calls {
		submit := call.GetSubmit()
		if len(r.Msg.Sources) != 1 || call.Source != 1 || submit.Source != "" || call.Authorization != "Bearer token "+submit.RequestId {
			n.t.Errorf("a batch with %d sources has the call %v", len(r.Msg.Sources), call)
		}
		switch id, _ := strconv.ParseUint(submit.RequestId, 10, 64); id {
		case 13:
			response.Results = append(response.Results, &reprisev1.JobCallResult{Call: uint32(i), Code: uint32(connect.CodeInvalidArgument), Error: "unlucky"})
		case 17:
		default:
			response.Results = append(response.Results, &reprisev1.JobCallResult{Call: uint32(i), Job: &reprisev1.Job{Id: id}})
		}
	}
	return stream.Send(response)
}

func TestSubmissionsThatComeTogetherShareARequest(t *testing.T) {
	const calls, aloneJob = 500, 7
	for _, older := range []bool{false, true} {
		var alone atomic.Int64
		single := &node{submit: func(_ context.Context, r *connect.Request[reprisev1.SubmitRequest]) error {
			if alone.Add(1); r.Msg.RequestId == "13" {
				return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("unlucky"))
			}
			return nil
		}}
		c, servers := serve(t, single)
		batches, mux := &batchNode{t: t}, http.NewServeMux()
		if mux.Handle(reprisev1connect.NewRepriseServiceHandler(single)); !older {
			mux.Handle(reprisev1connect.NewBatchServiceHandler(batches))
		}
		servers[0].Config.Handler = mux
		var done sync.WaitGroup
		for i := uint64(10); i < 10+calls; i++ {
			done.Go(func() {
				req := &reprisev1.SubmitRequest{RequestId: fmt.Sprint(i), Source: "program"}
				job, err := c.WithToken("token "+req.RequestId).Submit(t.Context(), req)
				if refused := connect.CodeOf(err) == connect.CodeInvalidArgument; refused != (i == 13) || !refused && job.GetId() != i && job.GetId() != aloneJob || req.Source == "" {
					t.Errorf("submission %d gave %v, %v", i, job, err)
				}
			})
		}
		if done.Wait(); older != (alone.Load() == calls) || alone.Load() == 0 || batches.requests.Load() >= calls/2 {
			t.Errorf("older node: %t; %d calls went alone, and the rest in %d requests", older, alone.Load(), batches.requests.Load())
		}
	}
}

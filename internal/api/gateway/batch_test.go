package gateway

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestEachCallOfABatchIsJudgedAsIfAlone(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	ada, _ := c.researcher("ada")
	_, bob := c.researcher("bob")
	adas := call(t, ada, client.API.Submit, &reprisev1.SubmitRequest{RequestId: "old", Source: echoProgram}).Job.Id
	submitting := func(id, authorization, user string, source uint32) *reprisev1.JobCall {
		return &reprisev1.JobCall{Kind: &reprisev1.JobCall_Submit{Submit: &reprisev1.SubmitRequest{RequestId: id}}, Source: source, Authorization: authorization, User: user}
	}
	cases := []struct {
		call *reprisev1.JobCall
		want string
	}{
		{submitting("a", "", "", 1), "ada's JOB_STATE_RUNNING"},
		{submitting("old", "", "", 1), fmt.Sprint("ada's JOB_STATE_RUNNING ", adas, ".")},
		{submitting("old", "Bearer "+bob.Token, "", 1), "bob's JOB_STATE_RUNNING"},
		{submitting("b", "Bearer "+c.token, "cy", 1), "cy's JOB_STATE_RUNNING"},
		{submitting("c", "Bearer "+bob.Token, "ada", 1), "permission_denied"},
		{submitting("d", "", "bob", 1), "invalid_argument"},
		{submitting("e", "Bearer wrong", "", 1), "unauthenticated"},
		{submitting("f", "", "", 2), "invalid_argument"},
		{submitting("g", "", "", 3), "invalid_argument: source is 3"},
		{&reprisev1.JobCall{}, "invalid_argument: the call is empty"},
		{&reprisev1.JobCall{Kind: &reprisev1.JobCall_Cancel{Cancel: &reprisev1.CancelRequest{Job: adas}}, Authorization: "Bearer " + bob.Token}, "not_found"},
		{&reprisev1.JobCall{Kind: &reprisev1.JobCall_Finish{Finish: &reprisev1.FinishRequest{Job: submit(t, ada, echoProgram).Id}}}, "ada's JOB_STATE_FINISHING"},
	}
	request := &reprisev1.ChangeJobsRequest{Sources: []string{echoProgram, "def main("}}
	for _, one := range cases {
		request.Calls = append(request.Calls, one.call)
	}
	batches := reprisev1connect.NewBatchServiceClient(ada.HTTP(), c.endpoints[0])
	stream, got := must(batches.ChangeJobs(t.Context(), connect.NewRequest(request))), make([]string, len(cases))
	for stream.Receive() {
		for _, r := range stream.Msg().Results {
			if r.Job != nil {
				got[r.Call] += fmt.Sprintf("%s's %v %d.", r.Job.Owner, r.Job.State, r.Job.Id)
			} else {
				got[r.Call] += fmt.Sprintf("%v: %s", connect.Code(r.Code), r.Error)
			}
		}
	}
	for i, one := range cases {
		if !strings.HasPrefix(got[i], one.want) || stream.Err() != nil {
			t.Errorf("call %d gave %q, %v; want %q", i, got[i], stream.Err(), one.want)
		}
	}

	request.Calls = make([]*reprisev1.JobCall, maxBatch+1)
	if stream = must(batches.ChangeJobs(t.Context(), connect.NewRequest(request))); stream.Receive() || connect.CodeOf(stream.Err()) != connect.CodeInvalidArgument {
		t.Errorf("too many calls gave %v", stream.Err())
	}
}

func TestABurstAndItsRetriesMakeOneJobForEachRequest(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	ada, _ := c.researcher("ada")
	const requests = 100
	var ids [2 * requests]uint64
	var done sync.WaitGroup
	for i := range ids {
		done.Go(func() {
			name := fmt.Sprint(i % requests)
			job, err := ada.Submit(t.Context(), &reprisev1.SubmitRequest{RequestId: name, Source: echoProgram, Spec: &reprisev1.JobSpec{Name: name}})
			if ids[i] = job.GetId(); err != nil || job.Spec.Name != name {
				t.Errorf("request %s gave %v, %v", name, job, err)
			}
		})
	}
	done.Wait()
	if listed := call(t, ada, client.API.ListJobs, &reprisev1.ListJobsRequest{Limit: 1000}).Jobs; len(listed) != requests || [requests]uint64(ids[:]) != [requests]uint64(ids[requests:]) {
		t.Errorf("there are %d jobs, and the requests gave %v", len(listed), ids)
	}
}

// changeJobs returns the results of a batch, in the order of its calls.
func (c *testCluster) changeJobs(as *client.Client, sources ...string) []*reprisev1.JobCallResult {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	request, results := &reprisev1.ChangeJobsRequest{}, make([]*reprisev1.JobCallResult, len(sources))
	for _, source := range sources {
		request.Calls = append(request.Calls, &reprisev1.JobCall{Kind: &reprisev1.JobCall_Submit{Submit: &reprisev1.SubmitRequest{Source: source}}})
	}
	stream, err := reprisev1connect.NewBatchServiceClient(as.HTTP(), c.endpoints[0]).ChangeJobs(ctx, connect.NewRequest(request))
	for err == nil && stream.Receive() {
		for _, result := range stream.Msg().Results {
			results[result.Call] = result
		}
	}
	if err != nil || stream.Err() != nil {
		c.t.Fatal("the batch failed:", err, ctx.Err())
	}
	return results
}

func TestABatchIsNoRead(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	ada, _ := c.researcher("ada")
	d := c.gateways[0].door
	d.mu.Lock()
	reading := d.allowanceOf(access.Caller{User: "ada"}).share.gate
	d.mu.Unlock()
	if err := reading.Acquire(t.Context(), 1); err != nil { // as a read that waits for her pace does
		t.Fatal(err)
	}
	if result := c.changeJobs(ada, echoProgram)[0]; result.GetJob() == nil {
		t.Error(result)
	}
}

// The planted bug is a compiler that panics. A client would take that program to each node in turn.
func TestAPanicFailsOnlyItsOwnCallOfABatch(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	const poison = "# poison"
	programs := c.gateways[0].programs
	programs.mu.Lock()
	programs.cache = map[programKey]func() (*program, error){{model.Semantics, "main.star", poison}: func() (*program, error) { panic("planted") }}
	programs.mu.Unlock()
	if results := c.changeJobs(c.operator, poison, echoProgram); connect.Code(results[0].GetCode()) != connect.CodeInternal || results[1].GetJob() == nil {
		t.Error(results)
	}
}

package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/ahead"
	"github.com/reprise-grid/reprise/internal/journal/producer"
)

func TestARetryReturnsTheFirstOfManyReplies(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	job := submit(t, c.operator, "def main(args):\n    origin = recv().origin\n    for step in range(1000000):\n        reply(origin, step)\n        sleep(0)\n")
	request := &reprisev1.SendRequest{Session: "s", Messages: []*reprisev1.ClientMessage{{Job: job.Id, Seq: 1, WantReply: true}}, WaitMs: 60_000}
	api := c.client(c.token, c.endpoints[0])
	must(client.CallSlow(t.Context(), api, time.Minute, client.API.Send, request))
	// For a while no log can be read, and later replies are pushed.
	caller, door := access.Caller{User: call(t, api, client.API.WhoAmI, &reprisev1.WhoAmIRequest{}).User, Operator: true}, c.gateways[0].door
	all := shareOfLoad(caller, openLogs)
	eventually(t, "every log to be taken", func() bool { return door.hold(caller, openLogs, all) == nil })
	time.AfterFunc(time.Second, func() { door.release(caller, openLogs, all) })
	if got := must(client.CallSlow(t.Context(), api, time.Minute, client.API.Send, request)).Replies[0].Payload.GetJson(); got != "0" {
		t.Errorf("the retry returns reply %s", got)
	}
}

func TestARetryReadsOnWhereTheLastGaveUp(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	g, api := c.gateways[0], c.client(c.token, c.endpoints[0])
	job := submit(t, api, "def main(args):\n    origin = recv().origin\n    recv()\n    reply(origin, 1)\n    sleep(0)\n    reply(origin, 2)\n")
	send := func(seq uint64, waitMs uint32) (*connect.Response[reprisev1.SendResponse], error) {
		messages := []*reprisev1.ClientMessage{{Job: job.Id, Seq: seq, WantReply: true}}
		return api.API().Send(t.Context(), connect.NewRequest(&reprisev1.SendRequest{Session: "s", Messages: messages, WaitMs: waitMs}))
	}
	stream := must(api.API().Replies(t.Context(), connect.NewRequest(&reprisev1.RepliesRequest{Session: "s"})))
	stream.Receive()
	asked := []uplink.Question{{Job: job.Id, Address: model.OwnAddress(stream.Msg().Address, model.JobID(job.Id), 0, 1)}}
	stream.Close()
	eventually(t, "a retry to leave its mark", func() bool {
		_, err := send(1, 1000)
		return connect.CodeOf(err) == connect.CodeDeadlineExceeded && g.uplink.Searched.Earliest(slices.Values(asked)) > 0
	})
	eventually(t, "the second message", func() bool { _, err := send(2, 0); return err == nil })
	must(api.Wait(t.Context(), job.Id))
	if got := must(send(1, 60_000)).Msg.Replies[0].Payload.GetJson(); got != "1" {
		t.Errorf("the retry returns reply %s", got)
	}
}

// Part 1 passes each question on to part 0, which replies. With a tag, part 1 replies too, at once.
const forwardingProgram = `
def main(args):
    while True:
        m = recv()
        if part() == 0:
            reply(m.value, "passed on")
            continue
        send(pid(0, 0), m.origin)
        if m.tag:
            reply(m.origin, "asked")
`

func TestACallTakesOnlyAPushThatMustBeTheFirst(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	ada, caller, door := c.client(c.token, c.endpoints[0]).As("ada"), access.Caller{User: "ada"}, c.gateways[0].door
	job := must(ada.Submit(t.Context(), &reprisev1.SubmitRequest{Spec: &reprisev1.JobSpec{Parts: 2}, Source: forwardingProgram}))
	var seq uint64
	question := func(tag int64) *reprisev1.SendRequest {
		seq++
		request := &reprisev1.SendRequest{Session: "s", Messages: []*reprisev1.ClientMessage{{Job: job.Id, Part: 1, Seq: seq, Tag: tag, WantReply: true}}}
		request.WaitMs = 1000
		return request
	}
	answered := func(request *reprisev1.SendRequest) bool {
		_, err := ada.API().Send(t.Context(), connect.NewRequest(request))
		if err != nil && connect.CodeOf(err) != connect.CodeDeadlineExceeded {
			t.Fatal(err)
		}
		return err == nil
	}
	// While no log can be read, only pushes answer. Any one may be missed.
	if err := door.hold(caller, openLogs, shareOfLoad(caller, openLogs)); err != nil {
		t.Fatal(err)
	}
	eventually(t, "a pushed reply", func() bool { return answered(question(1)) })
	if answered(question(0)) {
		t.Error("the call takes another part's push, which may have overtaken the first")
	}
	door.release(caller, openLogs, shareOfLoad(caller, openLogs))

	// Both parts' replies often lie in one epoch, where the log has part 0's first.
	for i := range 20 {
		request, want := question(int64(i)), uint32(min(i, 1))
		request.WaitMs = 60_000
		for attempt := range 2 {
			if reply := must(client.CallSlow(t.Context(), ada, time.Minute, client.API.Send, request)).Replies[0]; reply.Part != want {
				t.Fatalf("attempt %d at question %d returns %v", attempt, i, reply)
			}
		}
	}
}

func TestARetryToMoreJobsThanLogsCanBeOpenReturnsTheirReplies(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	ada, door := c.client(c.token, c.endpoints[0]).As("ada"), c.gateways[0].door
	request := &reprisev1.SendRequest{Session: "s", WaitMs: 20_000}
	for range 2 * parallelLogs {
		request.Messages = append(request.Messages, &reprisev1.ClientMessage{Job: submit(t, ada, echoProgram).Id, Seq: 1, WantReply: true})
	}
	caller := access.Caller{User: "ada"}
	if err := door.hold(caller, openLogs, shareOfLoad(caller, openLogs)-3); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if _, err := ada.API().Send(t.Context(), connect.NewRequest(request)); err != nil {
			t.Fatal(err)
		}
	}
}

// longAgo is a history with a first message of a session, which the lane does not know of.
type longAgo struct {
	ahead.Saved
	session uint64
}

func (h longAgo) SparseTape(_ context.Context, cell model.CellID, _, _ model.Epoch, yield func([]byte) error) error {
	return yield((&model.Input{Kind: model.KindClient, Cell: cell, Source: h.session, Seq: 1}).Append(nil))
}

func TestALateRetryToAnEndedJobIsNotSavedAgain(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	g, api := c.gateways[0], c.client(c.token, c.endpoints[0])
	job := must(api.Wait(t.Context(), submit(t, api, "def main(args):\n    return 1\n").Id))
	stream := must(api.API().Replies(t.Context(), connect.NewRequest(&reprisev1.RepliesRequest{Session: "s"})))
	stream.Receive()
	session, cell := stream.Msg().Address, model.CellOf(model.JobID(job.Id), 0, int(job.Lanes))
	stream.Close()
	eventually(t, "the job's end to be past", func() bool { return g.uplink.Jobs.Epoch() > job.EndEpoch+3 })
	job.SubmittedAt.Seconds -= 3600
	g.known.note(job)
	g.history = longAgo{g.history, session}
	for seq, want := range []bool{false, true} {
		call(t, api, client.API.Send, &reprisev1.SendRequest{Session: "s", Messages: []*reprisev1.ClientMessage{{Job: job.Id, Seq: uint64(seq + 1)}}})
		if err := g.probe(t.Context(), session, cell); want && err != nil || !want && !errors.Is(err, producer.ErrGap) {
			t.Errorf("after message %d, the lane says of the session: %v", seq+1, err)
		}
	}
}

// onlyInCatalog is a history that has a job for any request id.
type onlyInCatalog struct {
	ahead.Saved
	job uint64
}

func (h onlyInCatalog) Catalog(ctx context.Context, query *journalpb.Query, atLeast model.Epoch) (*journalpb.Answer, error) {
	for _, name := range query.GetRequestIds().GetNames() {
		return &journalpb.Answer{Jobs: []*reprisev1.Job{{Id: h.job, Owner: name.Owner, RequestId: name.RequestId}}}, nil
	}
	return h.Saved.Catalog(ctx, query, atLeast)
}

func TestALateRetryOfContinueBorrowsAsFarAsTheFirstAttempt(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	g, running := c.gateways[0], submit(t, c.operator, echoProgram)
	first := must(c.operator.Continue(t.Context(), &reprisev1.ContinueRequest{Rerun: &reprisev1.RerunRequest{Job: running.Id, Source: echoProgram}}, nil)).Job
	want := model.Epoch(first.Spec.ContinuesThrough)
	must(g.history.Await(t.Context(), want+1))
	g.history = onlyInCatalog{g.history, first.Id}
	through, err := g.lastBorrowable(c.asOperator(g), running, first.Owner, "forgotten by the grid")
	if through != want || err != nil {
		t.Errorf("the first attempt borrowed through epoch %d, and the retry through %d: %v", want, through, err)
	}
}

func (c *testCluster) asOperator(g *Gateway) context.Context {
	return must(whenAvailable(c.t, func() (context.Context, error) {
		ctx, done, err := g.tokens.Identify(c.t.Context(), map[string][]string{"Authorization": {"Bearer " + c.token}}, false)
		if err == nil {
			c.t.Cleanup(done)
		}
		return ctx, err
	}))
}

func TestLargeEarlyMessagesWaitAtTheGateway(t *testing.T) {
	c := startCluster(t)
	g := c.gateways[0]
	ctx := c.asOperator(g)
	after := g.uplink.Jobs.Epoch() + epochSlack
	if err := g.awaitEpoch(ctx, after, 100); err != nil {
		t.Errorf("a small message: %v", err)
	}
	if err := g.awaitEpoch(ctx, after, model.MaxPayload); err == nil && g.begun.Load() < after {
		t.Errorf("a large message for epoch %d goes to its lane in epoch %d", after, g.begun.Load())
	}
}

func TestOnesRevocationFailsNoOtherCallOfABatch(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	g := c.gateways[0]
	ada, adas := c.researcher("ada")
	_, bobs := c.researcher("bob")
	request := new(reprisev1.ChangeJobsRequest)
	for i := range 10 {
		submission := &reprisev1.SubmitRequest{RequestId: fmt.Sprint(i), Source: echoProgram}
		request.Calls = append(request.Calls, &reprisev1.JobCall{Kind: &reprisev1.JobCall_Submit{Submit: submission}, Authorization: "Bearer " + bobs.Token})
	}
	if err := g.programs.compilers.Acquire(t.Context(), spareCores()); err != nil {
		t.Fatal(err)
	}
	defer g.programs.compilers.Release(spareCores())
	codes := make(chan connect.Code, len(request.Calls))
	go func() {
		defer close(codes)
		stream, err := reprisev1connect.NewBatchServiceClient(ada.HTTP(), c.endpoints[0]).ChangeJobs(t.Context(), connect.NewRequest(request))
		for err == nil && stream.Receive() {
			for _, result := range stream.Msg().Results {
				codes <- connect.Code(result.Code)
			}
		}
	}()
	eventually(t, "the calls to wait for a compiler", func() bool {
		g.door.mu.Lock()
		defer g.door.mu.Unlock()
		held := g.door.held[access.Caller{User: "bob"}]
		return held != nil && held[openRequests] == len(request.Calls)
	})
	call(t, c.operator, client.API.RevokeToken, &reprisev1.RevokeTokenRequest{Id: adas.Info.Id})
	for code := range codes {
		if code != connect.CodeUnavailable {
			t.Errorf("bob's call gets %v", code)
		}
	}
}

package gateway

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// It answers each of two callers with the other's value.
const swappingService = `
def main(args):
    while True:
        a, b = recv(), recv()
        reply(a.origin, b.value)
        reply(b.origin, a.value)
`

// Part 0 learns each question's address from the service, and replies. Part 1, which was asked, replies after it.
const swappingProgram = `
def main(args):
    while True:
        if part() == 0:
            reply(call("swap", None).value, "first")
            sleep(0.05)
            send(pid(1, 0), None)
        else:
            origin = recv(kind = "client").origin
            call("swap", origin)
            recv(kind = "message")
            reply(origin, "second")
`

func TestACallAndItsRetryAgreeThoughAServicePassedTheAddressOn(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	ada, caller, door := c.client(c.token, c.endpoints[0]).As("ada"), access.Caller{User: "ada"}, c.gateways[0].door
	must(ada.Submit(t.Context(), &reprisev1.SubmitRequest{Spec: &reprisev1.JobSpec{Serves: "swap", Allow: []string{"*"}}, Source: swappingService}))
	job := must(ada.Submit(t.Context(), &reprisev1.SubmitRequest{Spec: &reprisev1.JobSpec{Parts: 2, Links: []string{"swap"}}, Source: swappingProgram}))

	// While no log can be read, only pushes answer. Any one may be missed, so there are several questions.
	all := shareOfLoad(caller, openLogs)
	for seq := uint64(1); seq <= 4; seq++ {
		request := &reprisev1.SendRequest{Session: "s", Messages: []*reprisev1.ClientMessage{{Job: job.Id, Part: 1, Seq: seq, WantReply: true}}, WaitMs: 1000}
		eventually(t, "every log to be taken", func() bool { return door.hold(caller, openLogs, all) == nil })
		first, err := ada.API().Send(t.Context(), connect.NewRequest(request))
		door.release(caller, openLogs, all)
		if err != nil && connect.CodeOf(err) != connect.CodeDeadlineExceeded {
			t.Fatal(err)
		} else if err == nil && first.Msg.Replies[0].Payload.GetJson() != `"first"` {
			t.Fatalf("the call returns %v", first.Msg.Replies[0])
		}
		request.WaitMs = 60_000
		if retry := must(client.CallSlow(t.Context(), ada, time.Minute, client.API.Send, request)).Replies[0]; retry.Payload.GetJson() != `"first"` {
			t.Fatalf("its retry returns %v", retry)
		}
	}
}

func TestOnlyAReplyThatMustBeTheFirstIsSure(t *testing.T) {
	const askedIn = 10
	request := &reprisev1.SendRequest{Messages: []*reprisev1.ClientMessage{{Job: 2, Part: 1}, {Job: 1, WantReply: true}}}
	for name, c := range map[string]struct {
		epoch uint64
		part  uint32
		parts int
		sure  bool
	}{
		"later, from the only part":     {12, 0, 1, true},
		"at once, from one of several":  {10, 0, 2, true},
		"later, from one of several":    {11, 0, 2, false},
		"from another part":             {10, 1, 2, false},
		"earlier, or without a payload": {0, 0, 1, false},
	} {
		if surelyFirst([]*reprisev1.Reply{{Epoch: c.epoch, Part: c.part}}, request, map[uint64]*outline{1: {parts: c.parts}}, askedIn) != c.sure {
			t.Errorf("%s: sure is %t", name, !c.sure)
		}
	}
}

func TestACallTakesNoLaterReplyForOneThatWasLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.forgetful.Store(true)
	for _, endpoint := range c.endpoints { // A leader's own gateway loses nothing.
		for range 2 {
			job := submit(t, c.operator, "def main(args):\n    origin = recv().origin\n    reply(origin, 1)\n    reply(origin, 2)\n").Id
			request := &reprisev1.SendRequest{Session: "s", Messages: []*reprisev1.ClientMessage{{Job: job, Seq: 1, WantReply: true}}, WaitMs: 60_000}
			if got := must(c.client(c.token, endpoint).API().Send(t.Context(), connect.NewRequest(request))).Msg.Replies[0]; got.Number != 1 {
				t.Errorf("the call returns %v", got)
			}
		}
	}
}

// The service takes an address from its caller, and replies to that before it answers its own client.
const (
	finishingService = "def main(args):\n    m = recv(kind = 'call')\n    reply(m.origin)\n    own = recv(kind = 'client')\n    reply(m.value, 'passed')\n    reply(own.origin, 'own')\n    recv()\n"
	handingOver      = "def main(args):\n    m = recv()\n    call('s', m.origin)\n    reply(m.origin, 'accepted')\n    recv()\n"
)

func TestACallGetsNoReplyThatIsMeantForAnotherJobsMessage(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	api, g := c.operator, c.gateways[0]
	for session, savedEarlier := range map[string]bool{"now": false, "across an upgrade": true} {
		service := must(api.Submit(t.Context(), &reprisev1.SubmitRequest{Spec: &reprisev1.JobSpec{Serves: "s"}, Source: finishingService}))
		job := must(api.Submit(t.Context(), &reprisev1.SubmitRequest{Spec: &reprisev1.JobSpec{Links: []string{"s"}}, Source: handingOver}))
		if ctx := c.asOperator(g); savedEarlier {
			source := must(sessionAddress(ctx, session))
			item := model.Item{Flags: model.FlagWantReply, Reservation: model.OwnAddress(source, 0, 0, 1)}
			var inputs pieces
			inputs.add(&model.Input{
				Kind: model.KindClient, Cell: model.CellOf(model.JobID(job.Id), 0, int(job.Lanes)), Source: source, Seq: 1, Epoch: model.Epoch(job.StartEpoch), Body: item.Append(nil),
			})
			must(g.save(ctx, inputs))
		}
		for _, id := range []uint64{job.Id, service.Id, service.Id, job.Id} {
			request := &reprisev1.SendRequest{Session: session, WaitMs: 20_000, Messages: []*reprisev1.ClientMessage{{Job: id, Seq: 1, WantReply: true}}}
			got := must(client.CallSlow(t.Context(), api, time.Second, client.API.Send, request)).Replies[0].Payload.GetJson()
			if want := map[uint64]string{job.Id: `"accepted"`, service.Id: `"own"`}[id]; got != want {
				t.Errorf("%s: job %d answers %s, want %s", session, id, got, want)
			}
		}
		call(t, api, client.API.Cancel, &reprisev1.CancelRequest{Job: service.Id})
		must(api.Wait(t.Context(), service.Id))
	}
}

// A message may lie in the very epoch that its after_epoch names, and a reading begins with the next.
func TestAFirstReplyIsReadFromBeforeItsMessagesEpoch(t *testing.T) {
	t.Parallel()
	api := startCluster(t).operator
	job := submit(t, api, echoProgram)
	message := &reprisev1.ClientMessage{Job: job.Id, Seq: 1, WantReply: true}
	saved := call(t, api, client.API.Send, &reprisev1.SendRequest{Session: "s", AfterEpoch: job.StartEpoch, Messages: []*reprisev1.ClientMessage{message}})
	for after, want := range map[uint64]int{job.StartEpoch - 1: 1, saved.Epoch: 0} {
		request := &reprisev1.ReadRepliesRequest{Sessions: []string{"s"}, ThroughNow: true, Jobs: []*reprisev1.ReadRepliesRequest_Job{{Id: job.Id, AfterEpoch: after}}}
		if got := loggedReplies(t, api, request); len(got) != want {
			t.Errorf("the message is saved by epoch %d, and after epoch %d the replies are %q", saved.Epoch, after, got)
		}
	}
}

package gateway

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/test/knownbug"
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
	knownbug.Fails(t, `the call returns "second", and its retry "first"`)
	c := startCluster(t)
	ada, caller, door := c.client(c.token, c.endpoints[0]).As("ada"), access.Caller{User: "ada"}, c.gateways[0].door
	must(ada.Submit(t.Context(), &reprisev1.SubmitRequest{Spec: &reprisev1.JobSpec{Serves: "swap", Allow: []string{"*"}}, Source: swappingService}))
	job := must(ada.Submit(t.Context(), &reprisev1.SubmitRequest{Spec: &reprisev1.JobSpec{Parts: 2, Links: []string{"swap"}}, Source: swappingProgram}))

	// While no log can be read, only pushes answer. Any one may be missed, so there are several questions.
	all := shareOfLoad(caller, openLogs)
	for seq := uint64(1); seq <= 10; seq++ {
		request := &reprisev1.SendRequest{Session: "s", Messages: []*reprisev1.ClientMessage{{Job: job.Id, Part: 1, Seq: seq, WantReply: true}}, WaitMs: 3000}
		eventually(t, "every log to be taken", func() bool { return door.hold(caller, openLogs, all) == nil })
		first, err := ada.API().Send(t.Context(), connect.NewRequest(request))
		if door.release(caller, openLogs, all); connect.CodeOf(err) == connect.CodeDeadlineExceeded {
			continue
		} else if err != nil {
			t.Fatal(err)
		}
		request.WaitMs = 60_000
		retry := must(client.CallSlow(t.Context(), ada, time.Minute, client.API.Send, request))
		if got, again := first.Msg.Replies[0].Payload.GetJson(), retry.Replies[0].Payload.GetJson(); got != again {
			t.Errorf("the call returns %s, and its retry %s", got, again)
		}
		return
	}
	t.Log("no call took a push, so each would read the log as its retry does")
}

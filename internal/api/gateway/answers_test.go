package gateway

import (
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// It replies twice to each message, with no tag, and to "later" only after the next.
const chattyProgram = `
def main(args):
    held, count = [], 0
    while True:
        m = recv()
        count += 1
        if m.kind == "finish" or m.value == "quit":
            return count
        if m.value == "later":
            held.append(m.origin)
            continue
        for origin in held + [m.origin, m.origin]:
            reply(origin, [m.value, origin == m.origin])
        held = []
`

func TestOneCallSendsAMessageAndReturnsItsOwnReply(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	job := submit(t, c.operator, chattyProgram).Id
	ask := func(node int, waitMs uint32, seq uint64, values ...string) (string, error) {
		req := &reprisev1.SendRequest{Session: "s", WaitMs: waitMs}
		for i, value := range values {
			req.Messages = append(req.Messages, &reprisev1.ClientMessage{Job: job, Seq: seq + uint64(i), WantReply: true, Payload: jsonPayload(value)})
		}
		response, err := c.client(c.token, c.endpoints[node]).API().Send(t.Context(), connect.NewRequest(req))
		if err != nil {
			return "", err
		}
		var replies []string
		for _, reply := range response.Msg.Replies {
			replies = append(replies, reply.Payload.GetJson())
		}
		return strings.Join(replies, " "), nil
	}
	answers := func(want string, node int, seq uint64, values ...string) {
		t.Helper()
		if got, err := ask(node, 60_000, seq, values...); got != want {
			t.Errorf("message %d gets %q, %v", seq, got, err)
		}
	}
	answers("[1,true]", 0, 1, "1")
	answers("[2,true] [3,true]", 1, 2, "2", "3")
	answers("[1,true]", 2, 1, "1")

	if _, err := ask(0, 50, 4, `"later"`); connect.CodeOf(err) != connect.CodeDeadlineExceeded {
		t.Errorf("a silence ends in %v", err)
	}
	answers("[5,true]", 0, 5, "5")
	answers("[5,false]", 1, 4, `"later"`)

	if _, err := ask(0, 60_000, 6, `"quit"`); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Fatalf("the job's end gives %v", err) // If it has not ended, the wait below would never return.
	}
	if result := must(c.operator.Wait(t.Context(), job)).Result.GetJson(); result != "6" {
		t.Errorf("%s messages arrived", result)
	}
	answers("[2,true]", 2, 2, "2")
	if verdict := must(c.operator.ReplayJob(t.Context(), job, nil)); len(verdict.Divergences) > 0 {
		t.Error(verdict)
	}
}

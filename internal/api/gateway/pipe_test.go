package gateway

import (
	"bufio"
	"encoding/binary"
	"io"
	"net/http"
	"strconv"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
)

func (c *testCluster) openPipe(as *client.Client) (io.Writer, *bufio.Reader) {
	body, requests := io.Pipe()
	response := must(as.BulkHTTP().Do(must(http.NewRequestWithContext(c.t.Context(), http.MethodPost, c.endpoints[0]+PipePath, body)))) //nolint:bodyclose // The cleanup does.
	c.t.Cleanup(func() { requests.Close(); response.Body.Close() })
	return requests, bufio.NewReader(response.Body)
}

func (d *door) holds(l load) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.total[l]
}

func TestEachCallOfAPipeHasItsOwnCallerAndThePipeEndsWithItsToken(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	ada, token := c.researcher("ada")
	bob, _ := c.researcher("bob")
	job := must(ada.Submit(t.Context(), &reprisev1.SubmitRequest{Source: "def main(args): recv(kind = 'finish')"})).Id
	requests, responses := c.openPipe(ada)
	for i, want := range []struct {
		authorization string
		code          connect.Code
	}{{"", 0}, {"Bearer " + bob.Config().Token, connect.CodeNotFound}, {"Bearer nobody", connect.CodeUnauthenticated}, {"Bearer " + c.token, 0}} {
		must(protodelim.MarshalTo(requests, &reprisev1.ChangeJobsRequest{Calls: []*reprisev1.JobCall{
			{Authorization: want.authorization, Kind: &reprisev1.JobCall_Send{Send: message(job, 1)}},
		}}))
		var got reprisev1.ChangeJobsResponse
		for len(got.Results) == 0 {
			must(0, protodelim.UnmarshalFrom(responses, &got))
		}
		if r := got.Results[0]; int(r.Call) != i || connect.Code(r.Code) != want.code || (r.Sent.GetEpoch() > 0) != (want.code == 0) {
			t.Errorf("call %d: %v", i, r)
		}
	}
	call(t, c.operator, client.API.RevokeToken, &reprisev1.RevokeTokenRequest{Id: token.Info.Id})
	_, _ = io.Copy(io.Discard, responses) // It returns only once the pipe has ended.
}

func TestABadRequestEndsItsPipeAndHoldsNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	crowded := model.Marshal(&reprisev1.ChangeJobsRequest{Calls: make([]*reprisev1.JobCall, maxBatch+1)})
	for name, frame := range map[string][]byte{
		"too long": binary.AppendUvarint(nil, 1<<62), "no message": {2, 0xff, 0xff}, "too many calls": append(binary.AppendUvarint(nil, uint64(len(crowded))), crowded...),
	} {
		requests, responses := c.openPipe(c.operator)
		must(requests.Write(frame))
		if n, _ := io.Copy(io.Discard, responses); n > 0 || c.gateways[0].door.holds(requestBytes) != 0 {
			t.Errorf("%s: %d bytes came, and %d are held", name, n, c.gateways[0].door.holds(requestBytes))
		}
	}
}

func TestAPipeTakesNoCallOnceItsNodeIsUnfit(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.gateways[0].unfit = func() bool { return true }
	requests, responses := c.openPipe(c.operator)
	must(protodelim.MarshalTo(requests, &reprisev1.ChangeJobsRequest{Calls: []*reprisev1.JobCall{{Kind: &reprisev1.JobCall_Send{Send: message(1, 1)}}}}))
	if _, err := responses.ReadByte(); err == nil {
		t.Error("the call was answered")
	}
}

func TestABusySessionUsesAPipeAndLosesNothingWithItsNode(t *testing.T) {
	t.Parallel()
	const messages = 300
	c := startCluster(t)
	ada, _ := c.researcher("ada")
	source := "def main(args):\n    for n in range(1000):\n        reply(recv().origin, n)\n"
	job, got := must(ada.Submit(t.Context(), &reprisev1.SubmitRequest{Source: source})).Id, make(chan string, messages)
	s := must(ada.OpenSession(t.Context(), func(r *reprisev1.Reply) { got <- r.Payload.GetJson() }))
	defer s.Close()
	stopped := false
	for n := range messages {
		must(0, s.Send(t.Context(), client.Message{Job: job, WantReply: true}))
		if reply := <-got; reply != strconv.Itoa(n) {
			t.Fatalf("message %d got reply %s", n, reply)
		}
		for _, g := range c.gateways {
			if !stopped && n > messages/3 && g.door.holds(openRequests) >= 2 { // the pipe, and the stream of replies
				stopped = g.Close() == nil
			}
		}
	}
	if !stopped {
		t.Error("no node had a pipe")
	}
}

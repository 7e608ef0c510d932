package gateway

import (
	"bufio"
	"encoding/binary"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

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

// unreadPipe is the answer of a pipe whose client has stopped reading.
type unreadPipe struct {
	httptest.ResponseRecorder
	stuck, freed chan struct{}
}

func (*unreadPipe) EnableFullDuplex() error { return nil }

func (p *unreadPipe) Write([]byte) (int, error) {
	close(p.stuck)
	<-p.freed
	return 0, io.ErrClosedPipe
}

func TestAPipeThatIsNotReadTakesNoCallOnceItsTokenIsRevoked(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	g, job := c.gateways[0], submit(t, c.operator, echoProgram).Id
	token := call(t, c.operator, client.API.CreateToken, &reprisev1.CreateTokenRequest{User: "eve", Operator: true})
	body, requests := io.Pipe()
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, PipePath, body)
	request.Header.Set("Authorization", "Bearer "+token.Token)
	answer := &unreadPipe{stuck: make(chan struct{}), freed: make(chan struct{})}
	defer close(answer.freed)
	defer requests.Close()
	go g.mux.ServeHTTP(answer, request)
	send := func(seq uint64) error {
		_, err := protodelim.MarshalTo(requests, &reprisev1.ChangeJobsRequest{Calls: []*reprisev1.JobCall{{Kind: &reprisev1.JobCall_Send{Send: message(job, seq)}}}})
		return err
	}
	must(0, send(1))
	<-answer.stuck
	valid, done, _ := g.tokens.Identify(t.Context(), request.Header, false)
	defer done()
	call(t, c.operator, client.API.RevokeToken, &reprisev1.RevokeTokenRequest{Id: token.Info.Id})
	<-valid.Done()
	time.Sleep(100 * time.Millisecond)
	time.AfterFunc(time.Second, func() { requests.Close() })
	taken := 0
	for send(2) == nil {
		taken++
	}
	call(t, c.operator, client.API.Finish, &reprisev1.FinishRequest{Job: job})
	if got := must(c.operator.Wait(t.Context(), job)).Result.GetJson(); got != "1" || taken > 1 {
		t.Errorf("the job got %s messages, and %d requests were read after the revocation", got, taken)
	}
}

func TestAPipeEndsOnceItsClientHasNewsToFetch(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	var grown atomic.Bool
	c.gateways[0].growth = func() string { return strconv.FormatBool(grown.Load()) }
	for news, cause := range map[string]func(){
		"growth": func() { grown.Store(true) },
		"a topology": func() {
			claim := &reprisev1.ChangeTopologyRequest_Claim{Claim: &reprisev1.ClaimNames{First: "worker-9", Last: "worker-9", Ticket: 1}}
			call(t, c.operator, client.API.ChangeTopology, &reprisev1.ChangeTopologyRequest{Change: claim})
			eventually(t, "the topology", func() bool { return c.gateways[0].uplink.Topology().Version > 1 })
		},
	} {
		requests, responses := c.openPipe(c.operator)
		must(requests.Write([]byte{0}))
		must(responses.ReadByte())
		cause()
		must(requests.Write([]byte{0}))
		if _, err := responses.ReadByte(); err == nil {
			t.Errorf("the pipe goes on after %s", news)
		}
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
	stopped, inARow := false, 0
	for n := range messages {
		must(0, s.Send(t.Context(), client.Message{Job: job, WantReply: true}))
		if reply := <-got; reply != strconv.Itoa(n) {
			t.Fatalf("message %d got reply %s", n, reply)
		}
		// Only the pipe and the stream of replies stay open. One late answer takes the calls to another node, and leaves the stream.
		serving := slices.DeleteFunc(slices.Clone(c.gateways), func(g *Gateway) bool { return g.door.holds(openRequests) == 0 })
		if inARow++; len(serving) == 0 || len(serving) == 1 && serving[0].door.holds(openRequests) < 2 {
			inARow = 0
		}
		if !stopped && n > messages/3 && inARow > 5 { // A plain call may stay open for a moment after its answer.
			for _, g := range serving[:min(len(serving), len(c.gateways)-1)] {
				stopped = g.Close() == nil
			}
		}
	}
	if !stopped {
		t.Error("no node had a pipe")
	}
}

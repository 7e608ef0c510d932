package gateway

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

type withToken struct {
	http.RoundTripper
	token string
}

func (t withToken) RoundTrip(r *http.Request) (*http.Response, error) {
	r.Header.Set("Authorization", "Bearer "+t.token)
	return t.RoundTripper.RoundTrip(r)
}

// slowReader returns a client that takes in next to nothing of an answer until it is read.
func (c *testCluster) slowReader(token string) *http.Client {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(c.ca.Cert)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 16 << 10}}
	c.t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: withToken{transport, token}}
}

// smallRoom lets one caller hold 16 MiB at the first node. It returns what callers hold there of answers.
func (c *testCluster) smallRoom() (held func() int) {
	d := c.gateways[0].door
	d.mu.Lock()
	defer d.mu.Unlock()
	d.room = 32 << 20
	return func() int {
		d.mu.Lock()
		defer d.mu.Unlock()
		return d.total[answerBytes]
	}
}

// largeReplies answers each message with as many replies of 1 MiB as its key says.
const largeReplies = `
def main(args):
    samples = bytes("x" * (1 << 20))
    while True:
        m = recv()
        for _ in range(m.key):
            reply(m.origin, samples)
            sleep(0)
`

func TestUnreadAnswersWithoutATokenAreBounded(t *testing.T) {
	c := startCluster(t)
	var open atomic.Int64
	page := make([]byte, 64<<10)
	c.gateways[0].Mux().HandleFunc("/page", func(w http.ResponseWriter, _ *http.Request) {
		open.Add(1)
		defer open.Add(-1)
		_, _ = w.Write(page)
	})
	stranger := c.slowReader("")
	for range maxStrangers + 200 {
		if response, err := stranger.Get(c.endpoints[0] + "/page"); err == nil {
			defer response.Body.Close()
		}
	}
	for began := time.Now(); open.Load() > maxStrangers; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > strangerPatience/2 {
			t.Fatalf("%d answers wait", open.Load())
		}
	}
	call(t, c.client(c.token, c.endpoints[0]), client.API.WhoAmI, &reprisev1.WhoAmIRequest{})
}

func TestABurstSurvivesTheWaitForItsToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		token, confirm, d := pki.NewToken(), make(chan struct{}), newDoor()
		tokens := access.NewTokens(pki.HashToken(token), func(context.Context) ([]*journalpb.Token, bool, error) {
			<-confirm
			return nil, false, nil
		})
		go tokens.Run(t.Context())
		var served atomic.Int64
		handler := d.receive(tokens.Authenticate(d.guard(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { served.Add(1) }))), tokens.Likely)
		const burst = 3 * maxStrangers
		for range burst {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil)
			request.Header.Set("Authorization", "Bearer "+token)
			go handler.ServeHTTP(httptest.NewRecorder(), request)
		}
		synctest.Wait()
		close(confirm)
		time.Sleep(time.Second)
		if synctest.Wait(); served.Load() != burst || d.total != (holdings{}) {
			t.Errorf("%d of %d calls are served, and %v is still held", served.Load(), burst, d.total)
		}
	})
}

func TestUnreadRepliesAreBoundedInSum(t *testing.T) {
	c := startCluster(t)
	held := c.smallRoom()
	ada, token := c.researcher("ada")
	job := submit(t, ada, largeReplies)
	slow := reprisev1connect.NewRepriseServiceClient(c.slowReader(token.Token), c.endpoints[0])
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	const sessions, each = 6, 5
	var streams []*connect.ServerStreamForClient[reprisev1.RepliesResponse]
	for i := range sessions {
		stream := must(slow.Replies(ctx, connect.NewRequest(&reprisev1.RepliesRequest{Session: fmt.Sprint(i)})))
		stream.Receive()
		streams = append(streams, stream)
		call(t, ada, client.API.Send, &reprisev1.SendRequest{Session: fmt.Sprint(i), Messages: []*reprisev1.ClientMessage{{Job: job.Id, Seq: 1, Key: each, WantReply: true}}})
	}
	// Its reply follows all the others.
	last := &reprisev1.SendRequest{Session: "last", WaitMs: 60_000, Messages: []*reprisev1.ClientMessage{{Job: job.Id, Seq: 1, Key: 1, WantReply: true}}}
	must(client.CallSlow(ctx, ada, time.Minute, client.API.Send, last))
	ended := 0
	for _, stream := range streams {
		for got := 0; got < each; got += len(stream.Msg().Replies) {
			if !stream.Receive() {
				ended++
				break
			}
		}
	}
	if ended == 0 {
		t.Errorf("the node kept %d MiB for a caller who may hold 16", sessions*each)
	}
	cancel()
	eventually(t, "all to be released", func() bool { return held() == 0 })
}

func TestTheRepliesOfOneCallAreBounded(t *testing.T) {
	c := startCluster(t)
	job := submit(t, c.operator, largeReplies)
	request := &reprisev1.SendRequest{Session: "s", WaitMs: 60_000}
	for seq := range uint64(34) {
		request.Messages = append(request.Messages, &reprisev1.ClientMessage{Job: job.Id, Seq: seq + 1, Key: 1, WantReply: true})
	}
	_, err := client.CallSlow(t.Context(), c.operator, time.Minute, client.API.Send, request)
	if connect.CodeOf(err) != connect.CodeFailedPrecondition || !strings.Contains(err.Error(), "the messages are saved") {
		t.Fatal(err)
	}
	request.Messages = request.Messages[30:]
	if response := must(client.CallSlow(t.Context(), c.operator, time.Minute, client.API.Send, request)); len(response.Replies) != 4 {
		t.Errorf("a smaller request gets %d replies", len(response.Replies))
	}
}

func TestUnreadResultsAreChargedAndMakeWayForAReader(t *testing.T) {
	c := startCluster(t)
	held := c.smallRoom()
	ada, token := c.researcher("ada")
	job := must(ada.Wait(t.Context(), submit(t, ada, "def main(args):\n    return bytes(\"x\" * (1 << 20))\n").Id))
	slow := c.slowReader(token.Token)
	ask := func(method, kind, body string) int {
		response := must(slow.Post(c.endpoints[0]+method, kind, strings.NewReader(body)))
		t.Cleanup(func() { response.Body.Close() })
		return response.StatusCode
	}
	eventually(t, "an answer that is left unread to count", func() bool {
		ask(reprisev1connect.RepriseServiceGetJobProcedure, "application/json", fmt.Sprintf(`{"job": %d}`, job.Id))
		return held() > 8<<20
	})
	batch := new(reprisev1.ChangeJobsRequest)
	for range 64 {
		batch.Calls = append(batch.Calls, &reprisev1.JobCall{Kind: &reprisev1.JobCall_Cancel{Cancel: &reprisev1.CancelRequest{Job: job.Id}}})
	}
	stream := must(reprisev1connect.NewBatchServiceClient(slow, c.endpoints[0]).ChangeJobs(t.Context(), connect.NewRequest(batch)))
	results := 0
	for stream.Receive() {
		for _, result := range stream.Msg().Results {
			if result.Job != nil {
				results++
			} else if code := connect.Code(result.Code); code != connect.CodeResourceExhausted && code != connect.CodeUnavailable {
				t.Error(result.Error)
			}
		}
	}
	if results == 0 {
		t.Errorf("no result came: %v", stream.Err())
	}
}

func TestAResultThatWasGivenRoomCanBeSent(t *testing.T) {
	c := startCluster(t)
	ada, token := c.researcher("ada")
	job := must(ada.Wait(t.Context(), submit(t, ada, "def main(args):\n    return bytes(\"x\" * (1 << 20))\n").Id))
	batches := reprisev1connect.NewBatchServiceClient(c.slowReader(token.Token), c.endpoints[0])
	batch := &reprisev1.ChangeJobsRequest{Calls: []*reprisev1.JobCall{{Kind: &reprisev1.JobCall_Cancel{Cancel: &reprisev1.CancelRequest{Job: job.Id}}}}}
	// The caller has half of the room. Only the larger half takes the result with its encoding.
	for room, want := range map[int]connect.Code{3 << 20: connect.CodeResourceExhausted, 5 << 20: 0} {
		d := c.gateways[0].door
		eventually(t, "earlier answers to be released", func() bool {
			d.mu.Lock()
			defer d.mu.Unlock()
			d.room = room
			return d.total[answerBytes] == 0
		})
		var results []*reprisev1.JobCallResult
		eventually(t, "the node to have a majority", func() bool {
			stream := must(batches.ChangeJobs(t.Context(), connect.NewRequest(batch)))
			for results = nil; stream.Receive(); {
				results = append(results, stream.Msg().Results...)
			}
			if connect.CodeOf(stream.Err()) == connect.CodeUnavailable {
				return false
			} else if stream.Err() != nil || len(results) != 1 {
				t.Fatalf("in a room of %d MiB, the batch ends after %d results: %v", room>>20, len(results), stream.Err())
			}
			return connect.Code(results[0].Code) != connect.CodeUnavailable
		})
		if got := results[0]; connect.Code(got.Code) != want || (got.Job != nil) != (want == 0) {
			t.Errorf("in a room of %d MiB, the call gets code %d: %s", room>>20, got.Code, got.Error)
		}
	}
}

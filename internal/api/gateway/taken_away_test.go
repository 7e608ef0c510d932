package gateway

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// routes are the ways to send a message. Each returns the call's code.
var routes = map[string]func(*testCluster, *client.Client, *reprisev1.SendRequest) connect.Code{
	"alone": func(c *testCluster, as *client.Client, req *reprisev1.SendRequest) connect.Code {
		_, err := reprisev1connect.NewRepriseServiceClient(as.BulkHTTP(), c.endpoints[0]).Send(c.t.Context(), connect.NewRequest(req))
		return connect.CodeOf(err)
	},
	"batch": func(c *testCluster, as *client.Client, req *reprisev1.SendRequest) connect.Code {
		return c.batchCode(as, batchOf(req))
	},
	"pipe": func(c *testCluster, as *client.Client, req *reprisev1.SendRequest) connect.Code {
		requests, responses := c.openPipe(as)
		return pipeCode(requests, responses, batchOf(req), connect.CodeUnavailable)
	},
}

// batchCode returns the code of a batch's first result.
func (c *testCluster) batchCode(as *client.Client, batch *reprisev1.ChangeJobsRequest) connect.Code {
	stream := must(reprisev1connect.NewBatchServiceClient(as.BulkHTTP(), c.endpoints[0]).ChangeJobs(c.t.Context(), connect.NewRequest(batch)))
	for stream.Receive() {
		for _, result := range stream.Msg().Results {
			return connect.Code(result.Code)
		}
	}
	return connect.CodeOf(stream.Err())
}

func pipeCode(requests io.Writer, responses *bufio.Reader, batch *reprisev1.ChangeJobsRequest, ifClosed connect.Code) connect.Code {
	_, err := protodelim.MarshalTo(requests, batch)
	for got := new(reprisev1.ChangeJobsResponse); err == nil && protodelim.UnmarshalFrom(responses, got) == nil; {
		for _, result := range got.Results {
			return connect.Code(result.Code)
		}
	}
	return ifClosed
}

func batchOf(req *reprisev1.SendRequest) *reprisev1.ChangeJobsRequest {
	return &reprisev1.ChangeJobsRequest{Calls: []*reprisev1.JobCall{{Kind: &reprisev1.JobCall_Send{Send: req}}}}
}

func TestAWaitingCallEndsWithItsAccessByEveryRoute(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	ada, _ := c.researcher("ada")
	for route, send := range routes {
		for _, end := range []string{"unshared", "revoked"} {
			user := route + "-" + end
			bob, token := c.researcher(user)
			job := must(ada.Submit(t.Context(), &reprisev1.SubmitRequest{
				Source: "def main(args):\n    recv()\n    emit('asked', 1)\n    recv()\n", Spec: &reprisev1.JobSpec{SharedWith: []string{user}},
			})).Id
			question := message(job, 1)
			question.WaitMs, question.Messages[0].WantReply = 60_000, true
			ended := make(chan connect.Code, 1)
			go func() { ended <- send(c, bob, question) }()
			taken := errors.New("the job has taken the message")
			if err := ada.Logs(t.Context(), &reprisev1.LogsRequest{Job: job, Follow: true, Kinds: []string{"telemetry"}}, func(r *reprisev1.LogsResponse) error {
				if slices.ContainsFunc(r.Blocks, func(b *reprisev1.Block) bool { return len(b.Records) > 0 }) {
					return taken
				}
				return nil
			}); !errors.Is(err, taken) {
				t.Fatal(err)
			}
			if end == "unshared" {
				must(ada.Amend(t.Context(), &reprisev1.AmendJobRequest{Job: job, Unshare: []string{user}}))
			} else {
				call(t, c.operator, client.API.RevokeToken, &reprisev1.RevokeTokenRequest{Id: token.Info.Id})
			}
			if code := <-ended; code != connect.CodeUnavailable && code != connect.CodeUnauthenticated {
				t.Errorf("%s: the call ended with %v", user, code)
			}
		}
	}
}

func TestARequestThatIsHeldBackEndsWithItsToken(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	bob, token := c.researcher("bob")
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	body, held := io.Pipe()
	defer context.AfterFunc(ctx, func() { held.Close() })()
	request := must(http.NewRequestWithContext(ctx, http.MethodPost, c.endpoints[0]+reprisev1connect.BatchServiceChangeJobsProcedure, body))
	request.Header.Set("Content-Type", "application/connect+proto")
	go func() {
		if response, err := bob.BulkHTTP().Do(request); err == nil {
			response.Body.Close()
		}
	}()
	open := func() bool {
		d := c.gateways[0].door
		d.mu.Lock()
		defer d.mu.Unlock()
		return d.held[access.Caller{User: "bob"}] != nil
	}
	eventually(t, "the request to be let in", open)
	call(t, c.operator, client.API.RevokeToken, &reprisev1.RevokeTokenRequest{Id: token.Info.Id})
	if eventually(t, "the request to end", func() bool { return !open() }); ctx.Err() != nil {
		t.Error("only its sender ended the request")
	}
	held.Close()
}

func TestNothingIsOfferedOnceAccessHasEnded(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	job, g := submit(t, c.operator, echoProgram), c.gateways[0]
	ctx, done, err := g.tokens.Identify(t.Context(), http.Header{"Authorization": {"Bearer " + c.token}}, false)
	must(0, err)
	jobs := map[uint64]*outline{job.Id: must(g.outline(ctx, job.Id))}
	done()
	for session := range uint64(100) {
		inputs, _, err := pack(message(job.Id, 1), pki.SessionAddress("bob", fmt.Sprint(session)), jobs)
		must(0, err)
		// Until its caller waits, an offer is not withdrawn.
		defer g.offer(ctx, inputs[0].inputs, new(leftovers)).Wait(ctx) //nolint:errcheck // The job tells.
	}
	call(t, c.client(c.token, c.endpoints[0]), client.API.Send, message(job.Id, 1))
	call(t, c.operator, client.API.Finish, &reprisev1.FinishRequest{Job: job.Id})
	if taken := must(c.operator.Wait(t.Context(), job.Id)).Result.GetJson(); taken != "1" {
		t.Errorf("the job took %s messages", taken)
	}
}

func TestAWatchFromThePastGoesByThePresentSharing(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	ada, _ := c.researcher("ada")
	bob, _ := c.researcher("bob")
	// A feed that begins later would have the watch read the present instead.
	for _, g := range c.gateways {
		eventually(t, "the feed", func() bool { return g.uplink.Jobs.Epoch() > 0 })
	}
	before := submit(t, ada, echoProgram).StartEpoch
	shared := func(source string) uint64 {
		return must(ada.Submit(t.Context(), &reprisev1.SubmitRequest{Source: source, Spec: &reprisev1.JobSpec{ReadableBy: []string{"bob"}}})).Id
	}
	live, ended, kept := shared(echoProgram), shared("def main(args):\n    return 1\n"), shared(echoProgram)
	must(ada.Wait(t.Context(), ended))
	for _, job := range []uint64{live, ended} {
		must(ada.Amend(t.Context(), &reprisev1.AmendJobRequest{Job: job, Unshare: []string{"bob"}}))
	}
	if seen := watchUntilNow(t, bob, before); len(seen[live])+len(seen[ended]) > 0 || len(seen[kept]) == 0 {
		t.Errorf("of which only job %d is shared, he sees %v", kept, seen)
	}
}

func TestNoServiceUnpacksARequest(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	var packed bytes.Buffer
	must(0, gzip.NewWriter(&packed).Close())
	for _, procedure := range []string{reprisev1connect.SignOnServiceLogInProcedure, reprisev1connect.RepriseServiceWhoAmIProcedure} {
		request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, c.endpoints[0]+procedure, bytes.NewReader(packed.Bytes())))
		request.Header = http.Header{"Content-Type": {"application/proto"}, "Content-Encoding": {"gzip"}}
		response := must(c.operator.HTTP().Do(request))
		if response.Body.Close(); response.StatusCode != http.StatusNotImplemented {
			t.Errorf("%s answers %s", procedure, response.Status)
		}
	}
}

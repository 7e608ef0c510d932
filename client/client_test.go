package client

import (
	"context"
	"encoding/pem"
	"errors"
	"io"
	"log"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/test/tier"
)

// node is one endpoint. Each test sets the methods that it needs.
type node struct {
	reprisev1connect.UnimplementedRepriseServiceHandler
	submit func(context.Context, *connect.Request[reprisev1.SubmitRequest]) error
	send   func(*reprisev1.SendRequest) error
	// answerSend, if set, replaces send.
	answerSend func(*reprisev1.SendRequest) (*reprisev1.SendResponse, error)
	// sendFrom, if set, is first told the address of a Send's connection.
	sendFrom func(peer string)
	replay   func()
	logs     func(*reprisev1.LogsRequest, func(*reprisev1.LogsResponse) error) error
	replies  func(context.Context, *reprisev1.RepliesRequest, func(*reprisev1.RepliesResponse) error) error
	logged   func(*reprisev1.ReadRepliesRequest, func(*reprisev1.RepliesResponse) error) error
}

func (n *node) Submit(ctx context.Context, r *connect.Request[reprisev1.SubmitRequest]) (*connect.Response[reprisev1.SubmitResponse], error) {
	return connect.NewResponse(&reprisev1.SubmitResponse{Job: &reprisev1.Job{Id: 7}}), n.submit(ctx, r)
}

func (*node) WhoAmI(context.Context, *connect.Request[reprisev1.WhoAmIRequest]) (*connect.Response[reprisev1.WhoAmIResponse], error) {
	response := connect.NewResponse(&reprisev1.WhoAmIResponse{})
	response.Header().Set(nowHeader, "9000 77")
	return response, nil
}

func (n *node) Send(_ context.Context, r *connect.Request[reprisev1.SendRequest]) (*connect.Response[reprisev1.SendResponse], error) {
	if n.sendFrom != nil {
		n.sendFrom(r.Peer().Addr)
	}
	if n.answerSend != nil {
		response, err := n.answerSend(r.Msg)
		return connect.NewResponse(response), err
	}
	return connect.NewResponse(&reprisev1.SendResponse{}), n.send(r.Msg)
}

func (n *node) Logs(_ context.Context, r *connect.Request[reprisev1.LogsRequest], s *connect.ServerStream[reprisev1.LogsResponse]) error {
	return n.logs(r.Msg, s.Send)
}

func (n *node) Replies(ctx context.Context, r *connect.Request[reprisev1.RepliesRequest], s *connect.ServerStream[reprisev1.RepliesResponse]) error {
	return n.replies(ctx, r.Msg, s.Send)
}

func (n *node) ReadReplies(_ context.Context, r *connect.Request[reprisev1.ReadRepliesRequest], s *connect.ServerStream[reprisev1.RepliesResponse]) error {
	return n.logged(r.Msg, s.Send)
}

// ReplayJob never gets beyond its first report, unless the node has a replay.
func (n *node) ReplayJob(_ context.Context, _ *connect.Request[reprisev1.ReplayJobRequest], s *connect.ServerStream[reprisev1.ReplayJobResponse]) error {
	if n.replay != nil {
		n.replay()
		return s.Send(&reprisev1.ReplayJobResponse{Done: true})
	}
	return errors.Join(s.Send(&reprisev1.ReplayJobResponse{EpochsVerified: 3}), failure(connect.CodeUnavailable))
}

// serve returns a client that prefers the first node.
func serve(t *testing.T, nodes ...*node) (*Client, []*httptest.Server) {
	config := Config{Token: "secret"}
	var servers []*httptest.Server
	for _, n := range nodes {
		_, handler := reprisev1connect.NewRepriseServiceHandler(n)
		server := httptest.NewUnstartedServer(handler)
		server.EnableHTTP2, server.Config.ErrorLog = true, log.New(io.Discard, "", 0)
		server.StartTLS()
		t.Cleanup(server.Close)
		config.Endpoints = append(config.Endpoints, server.URL)
		config.CA = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
		servers = append(servers, server)
	}
	c, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	c.preferred.Store(0)
	return c, servers
}

func failure(code connect.Code) *connect.Error { return connect.NewError(code, errors.New("planted")) }

func TestSubmitPassesAPausedAndADeadNode(t *testing.T) {
	ids := make(chan string, 2)
	paused := &node{submit: func(ctx context.Context, r *connect.Request[reprisev1.SubmitRequest]) error {
		ids <- r.Msg.RequestId
		<-ctx.Done()
		return ctx.Err()
	}}
	healthy := &node{submit: func(_ context.Context, r *connect.Request[reprisev1.SubmitRequest]) error {
		if first := <-ids; first == "" || first != r.Msg.RequestId {
			t.Errorf("request ids %q and %q", first, r.Msg.RequestId)
		}
		if r.Header().Get("Authorization") != "Bearer secret" || r.Header().Get(UserHeader) != "ada" {
			t.Errorf("headers %v", r.Header())
		}
		return nil
	}}
	c, servers := serve(t, paused, &node{}, healthy)
	servers[1].Close()
	if job, err := c.As("ada").Submit(t.Context(), &reprisev1.SubmitRequest{}); err != nil || job.Id != 7 {
		t.Fatalf("got %v, %v", job, err)
	}
	if got := c.Endpoints()[0]; got != servers[2].URL {
		t.Errorf("the client prefers %s, not the node that answered", got)
	}
}

func TestWhatIsRetried(t *testing.T) {
	hinted := failure(connect.CodeResourceExhausted)
	hinted.Meta().Set(RetryHeader, "1")
	for planted, wantCalls := range map[*connect.Error]int32{
		hinted: 2, failure(connect.CodeUnavailable): 2,
		failure(connect.CodeResourceExhausted): 1, failure(connect.CodeInvalidArgument): 1, failure(connect.CodeUnauthenticated): 1,
	} {
		var calls atomic.Int32
		c, _ := serve(t, &node{submit: func(context.Context, *connect.Request[reprisev1.SubmitRequest]) error {
			if calls.Add(1) == 1 {
				return planted
			}
			return nil
		}})
		if _, err := c.Submit(t.Context(), &reprisev1.SubmitRequest{}); calls.Load() != wantCalls || (err == nil) != (wantCalls == 2) {
			t.Errorf("after %v: %d calls and %v", planted, calls.Load(), err)
		}
		if got := c.Stats(); got.Repeats != uint64(wantCalls-1) || (got.Refusals == 1) != (planted == hinted) {
			t.Errorf("after %v: %+v", planted, got)
		}
	}
}

func TestRetriesAreBounded(t *testing.T) {
	c, _ := serve(t, &node{submit: func(context.Context, *connect.Request[reprisev1.SubmitRequest]) error {
		return failure(connect.CodeUnavailable)
	}})
	if _, err := c.RetryingFor(200*time.Millisecond).Submit(t.Context(), &reprisev1.SubmitRequest{}); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("with no leader: %v", err)
	}
	c, _ = serve(t, &node{logs: func(_ *reprisev1.LogsRequest, send func(*reprisev1.LogsResponse) error) error {
		return errors.Join(send(&reprisev1.LogsResponse{ThroughEpoch: 3}), failure(connect.CodeUnavailable))
	}})
	stuck := c.RetryingFor(200 * time.Millisecond)
	if err := stuck.Logs(t.Context(), &reprisev1.LogsRequest{}, func(*reprisev1.LogsResponse) error { return nil }); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("with logs that fail at one place: %v", err)
	}
	if _, err := stuck.ReplayJob(t.Context(), 1, nil); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("with a replay that fails at one place: %v", err)
	}
	c, servers := serve(t, &node{})
	servers[0].Close()
	if _, err := c.Job(t.Context(), 1); err == nil || !strings.Contains(err.Error(), "reprise up") {
		t.Errorf("with no cluster: %v", err)
	}
}

func TestReplaysThatAreOpenTogetherGoToTheNodesInTurn(t *testing.T) {
	const each = 2
	var counts [3]atomic.Int32
	var arriving, replays sync.WaitGroup
	var nodes []*node
	for i := range counts {
		arriving.Add(each)
		nodes = append(nodes, &node{replay: func() { counts[i].Add(1); arriving.Done(); arriving.Wait() }})
	}
	c, _ := serve(t, nodes...)
	for range each * len(nodes) {
		replays.Go(func() {
			if _, err := c.ReplayJob(t.Context(), 1, nil); err != nil {
				t.Error(err)
			}
		})
	}
	replays.Wait()
	for i := range counts {
		if got := counts[i].Load(); got != each {
			t.Errorf("node %d had %d", i, got)
		}
	}
}

func TestSessionSavesEachMessageOnceAndInOrder(t *testing.T) {
	const refusedJob, perJob = 3, 2000
	var mu sync.Mutex
	saved, requests := map[uint64][]int64{}, 0
	lane := &node{send: func(r *reprisev1.SendRequest) error {
		mu.Lock()
		defer mu.Unlock()
		// One request may overtake another, but within each, a job's messages follow on.
		before := map[uint64]uint64{}
		for _, m := range r.Messages {
			if seq, later := before[m.Job]; later && m.Seq != seq+1 {
				t.Errorf("message %v came after %d in one request", m, seq)
			}
			before[m.Job] = m.Seq
		}
		for _, m := range r.Messages {
			switch last := uint64(len(saved[m.Job])); {
			case m.Job == refusedJob:
				return failure(connect.CodePermissionDenied)
			case m.Acknowledged > last:
				t.Errorf("message %v came after %d", m, last)
			case m.Seq > last+1:
				return failure(connect.CodeAborted)
			case m.Seq == last+1:
				saved[m.Job] = append(saved[m.Job], m.Tag)
			}
		}
		if requests++; requests%2 == 1 {
			return failure(connect.CodeUnavailable) // the acknowledgement is lost
		}
		return nil
	}}
	c, _ := serve(t, lane, lane)
	s, err := c.OpenSession(t.Context(), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	var posted sync.WaitGroup
	var want []int64
	for tag := range int64(perJob) {
		want = append(want, tag)
		for job := uint64(1); job <= refusedJob; job++ {
			settled := func(err error) {
				if (err != nil) != (job == refusedJob) {
					t.Errorf("job %d: %v", job, err)
				}
				posted.Done()
			}
			posted.Add(1)
			if err := s.Post(Message{Job: job, Tag: tag}, settled); err != nil {
				settled(err)
			}
		}
	}
	posted.Wait()
	mu.Lock()
	defer mu.Unlock()
	if !slices.Equal(saved[1], want) || !slices.Equal(saved[2], want) {
		t.Errorf("%d and %d messages were saved, or out of order", len(saved[1]), len(saved[2]))
	}
}

func TestLogsResumeInsideAnEpoch(t *testing.T) {
	const epochs, parts = 5, 3
	var streams atomic.Int32
	flaky := &node{logs: func(r *reprisev1.LogsRequest, send func(*reprisev1.LogsResponse) error) error {
		left := streams.Add(1) // each stream breaks one block later than the one before
		for epoch := r.FromEpoch; epoch <= r.ThroughEpoch; epoch++ {
			for part := range uint32(parts) {
				block := &reprisev1.Block{Epoch: epoch, Part: part, Records: []*reprisev1.Record{{}, {}}}
				if left--; left < 0 || send(&reprisev1.LogsResponse{Blocks: []*reprisev1.Block{block}, ThroughEpoch: epoch - 1}) != nil {
					return failure(connect.CodeUnavailable)
				}
			}
		}
		return nil
	}}
	c, _ := serve(t, flaky, flaky)
	next := uint64(parts)
	err := c.Logs(t.Context(), &reprisev1.LogsRequest{FromEpoch: 1, ThroughEpoch: epochs}, func(r *reprisev1.LogsResponse) error {
		for _, b := range r.Blocks {
			if b.Epoch*parts+uint64(b.Part) != next || len(b.Records) != 2 {
				t.Errorf("block %v came in place %d", b, next)
			}
			next++
		}
		return nil
	})
	if err != nil || next != (epochs+1)*parts {
		t.Errorf("ended before block %d with %v", next, err)
	}
}

func TestConfigSavedByAWindowsEditor(t *testing.T) {
	path := filepath.Join(t.TempDir(), "clïent.json")
	want := Config{Endpoints: []string{"https://127.0.0.1:1"}, Token: "t", ClusterKey: make([]byte, 32)}
	if err := want.Save(path); err != nil {
		t.Fatal(err)
	}
	text, _ := os.ReadFile(path)
	if err := os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(string(text), "\n", "\r\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv(ConfigEnv, path)
	if got, err := LoadConfig(""); err != nil || got.Token != "t" || !got.ClusterKey.Equal(want.ClusterKey) {
		t.Errorf("got %+v, %v", got, err)
	}
	t.Setenv(ConfigEnv, "")
	if _, err := LoadConfig(""); err == nil || !strings.Contains(err.Error(), ConfigEnv) {
		t.Errorf("with no configuration: %v", err)
	}
}

// A connection that a firewall has forgotten takes requests and never answers. HTTP/1.1 has no ping to show that.
func TestSessionOutlivesAConnectionThatFallsSilent(t *testing.T) {
	tier.RealClock(t)
	var silent atomic.Value
	over := make(chan struct{})
	defer close(over)
	c, _ := serve(t, &node{
		send: func(*reprisev1.SendRequest) error { return nil },
		sendFrom: func(peer string) {
			if silent.CompareAndSwap(nil, peer); silent.Load() == peer {
				<-over
			}
		},
	})
	s, err := c.RetryingFor(3*plainPatience).OpenSession(t.Context(), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	saved := make(chan error, 1)
	if err := s.Post(Message{Job: 1}, func(err error) { saved <- err }); err != nil {
		t.Fatal(err)
	}
	if err := <-saved; err != nil {
		t.Error(err)
	}
}

func TestLargeProgramIsNotSentToEveryNodeWhileItCompiles(t *testing.T) {
	var copies atomic.Int32
	compiling := &node{submit: func(context.Context, *connect.Request[reprisev1.SubmitRequest]) error {
		copies.Add(1)
		time.Sleep(5 * minHedge)
		return nil
	}}
	c, _ := serve(t, compiling, compiling, compiling)
	if _, err := c.Submit(t.Context(), &reprisev1.SubmitRequest{Source: strings.Repeat("#", 4<<20)}); err != nil || copies.Load() != 1 {
		t.Errorf("%d nodes got it: %v", copies.Load(), err)
	}
}

package client

import (
	"context"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

func (n *node) GetJob(_ context.Context, r *connect.Request[reprisev1.GetJobRequest]) (*connect.Response[reprisev1.GetJobResponse], error) {
	return connect.NewResponse(&reprisev1.GetJobResponse{Job: &reprisev1.Job{Id: r.Msg.Job, Spec: &reprisev1.JobSpec{Links: n.links[r.Msg.Job]}}}), nil
}

// Job 3 calls job 2, which calls job 1, which replies. Both calls lie in epochs that the streams have vouched for.
func TestAServicesReplyThatBothStreamsMissedIsReadFromItsLog(t *testing.T) {
	t.Parallel()
	sent := make(chan struct{})
	n := &node{send: func(*reprisev1.SendRequest) error { return nil }, links: map[uint64][]string{3: {"middle"}, 2: {"last"}}}
	n.logs = func(r *reprisev1.LogsRequest, send func(*reprisev1.LogsResponse) error) error {
		block, record := &reprisev1.Block{Epoch: 9010}, &reprisev1.Sent{To: &reprisev1.Sent_Cell{Cell: uint64(model.CellOf(model.JobID(r.Job-1), 0, 1))}}
		if r.Job == 1 {
			block.Epoch, record = 9090, &reprisev1.Sent{Number: 1, To: &reprisev1.Sent_Address{Address: 77}}
		}
		if block.Epoch >= r.FromEpoch {
			block.Records = []*reprisev1.Record{{Kind: &reprisev1.Record_Sent{Sent: record}}}
		}
		return send(&reprisev1.LogsResponse{Blocks: []*reprisev1.Block{block}, ThroughEpoch: r.ThroughEpoch})
	}
	n.replies = func(ctx context.Context, send func(*reprisev1.RepliesResponse) error) error {
		select {
		case <-sent:
			_ = send(&reprisev1.RepliesResponse{Address: 77})
			<-ctx.Done()
		default:
			_ = send(&reprisev1.RepliesResponse{Address: 77})
			<-sent
			_ = send(&reprisev1.RepliesResponse{ThroughEpoch: 9050})
		}
		return failure(connect.CodeUnavailable)
	}
	c, _ := serve(t, n, n)
	came := make(chan *reprisev1.Reply, 4)
	s, err := c.OpenSession(t.Context(), func(r *reprisev1.Reply) { came <- r })
	if err == nil {
		defer s.Close()
		err = s.Send(t.Context(), Message{Job: 3, WantReply: true})
	}
	if close(sent); err != nil {
		t.Fatal(err)
	}
	select {
	case r := <-came:
		if r.Job != 1 || r.Number != 1 {
			t.Errorf("%v came", r)
		}
	case <-time.After(10 * time.Second):
		t.Errorf("the service's reply never came: %v", s.Err())
	}
}

// Job 2 gets the message and calls job 1. Each replies twice, the service first.
func TestAServicesFirstReplyIsSoughtNoFurtherBackThanTheMessage(t *testing.T) {
	t.Parallel()
	const address, delivered = 77, 100_000_000
	sent := func(after uint64, sent *reprisev1.Sent) *reprisev1.Block {
		return &reprisev1.Block{Epoch: delivered + after, Records: []*reprisev1.Record{{Kind: &reprisev1.Record_Sent{Sent: sent}}}}
	}
	back := &reprisev1.Sent_Address{Address: address}
	logs := map[uint64][]*reprisev1.Block{
		1: {sent(1, &reprisev1.Sent{Number: 1, To: back}), sent(3, &reprisev1.Sent{Number: 2, To: back})},
		2: {
			{Epoch: delivered, Records: []*reprisev1.Record{{Kind: &reprisev1.Record_Delivery{Delivery: &reprisev1.Delivery{Sender: address}}}}},
			sent(0, &reprisev1.Sent{To: &reprisev1.Sent_Cell{Cell: uint64(model.CellOf(1, 0, 1))}}),
			sent(2, &reprisev1.Sent{Number: 1, To: back}), sent(4, &reprisev1.Sent{Number: 2, To: back}),
		},
	}
	n := &node{links: map[uint64][]string{2: {"service"}}}
	n.logs = func(r *reprisev1.LogsRequest, send func(*reprisev1.LogsResponse) error) error {
		if r.FromEpoch < delivered-1000 {
			t.Errorf("job %d's log is read from epoch %d", r.Job, r.FromEpoch)
		}
		blocks := slices.DeleteFunc(slices.Clone(logs[r.Job]), func(b *reprisev1.Block) bool { return b.Epoch < r.FromEpoch || b.Epoch > r.ThroughEpoch })
		return send(&reprisev1.LogsResponse{Blocks: blocks, ThroughEpoch: r.ThroughEpoch})
	}
	c, _ := serve(t, n)
	s := &Session{client: c, replies: &inbox{address: address}}
	for _, known := range []*reprisev1.Reply{{Job: 1, Number: 2, Epoch: delivered + 3}, {Job: 2, Number: 2, Epoch: delivered + 4}} {
		if first, err := s.FirstReply(t.Context(), 2, known); err != nil || first.Job != 1 || first.Number != 1 {
			t.Errorf("after %v, the first reply is %v: %v", known, first, err)
		}
	}
}

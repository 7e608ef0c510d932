package client

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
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
		block, record := &reprisev1.Block{Epoch: 9010}, &reprisev1.Sent{To: &reprisev1.Sent_Cell{Cell: (r.Job-1)<<cellJobShift | 1}}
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

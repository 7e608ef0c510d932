package client

import (
	"context"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// openWithheld asks job 2, which calls job 1. The stream withholds that one's reply, and vouches for later epochs before its log answers.
func openWithheld(t *testing.T, unreadable error) (*Session, <-chan *reprisev1.Reply) {
	sent, reading, vouched := make(chan struct{}), make(chan struct{}), make(chan struct{})
	n := &node{send: func(*reprisev1.SendRequest) error { return nil }, links: map[uint64][]string{2: {"service"}}}
	n.logs = func(r *reprisev1.LogsRequest, send func(*reprisev1.LogsResponse) error) error {
		record := &reprisev1.Sent{To: &reprisev1.Sent_Cell{Cell: uint64(model.CellOf(1, 0, 1))}}
		if r.Job == 1 {
			close(reading)
			if <-vouched; unreadable != nil {
				return unreadable
			}
			record = &reprisev1.Sent{Number: 1, To: &reprisev1.Sent_Address{Address: 77}}
		}
		block := &reprisev1.Block{Epoch: 9010, Records: []*reprisev1.Record{{Kind: &reprisev1.Record_Sent{Sent: record}}}}
		return send(&reprisev1.LogsResponse{Blocks: []*reprisev1.Block{block}, ThroughEpoch: r.ThroughEpoch})
	}
	n.replies = func(ctx context.Context, send func(*reprisev1.RepliesResponse) error) error {
		_ = send(&reprisev1.RepliesResponse{Address: 77})
		<-sent
		_ = send(&reprisev1.RepliesResponse{Withheld: []*reprisev1.Withheld{{Job: 1, Epoch: 9010}}, ThroughEpoch: 9020})
		<-reading
		_ = send(&reprisev1.RepliesResponse{ThroughEpoch: 9030})
		_ = send(&reprisev1.RepliesResponse{Replies: []*reprisev1.Reply{{Job: 2, Number: 1, Epoch: 9040}}})
		<-ctx.Done()
		return nil
	}
	c, _ := serve(t, n)
	came := make(chan *reprisev1.Reply, 1)
	s, err := c.OpenSession(t.Context(), func(r *reprisev1.Reply) {
		if r.Job == 2 {
			close(vouched)
		} else {
			came <- r
		}
	})
	if err == nil {
		t.Cleanup(s.Close)
		err = s.Send(t.Context(), Message{Job: 2, WantReply: true})
	}
	if close(sent); err != nil {
		t.Fatal(err)
	}
	return s, came
}

func TestAWithheldReplyComesThoughTheStreamHasPassedItsEpoch(t *testing.T) {
	t.Parallel()
	s, came := openWithheld(t, nil)
	select {
	case <-came:
	case <-time.After(10 * time.Second):
		t.Errorf("the service's reply never came: %v", s.Err())
	}
}

func TestASessionEndsIfAWithheldReplyCannotBeRead(t *testing.T) {
	t.Parallel()
	s, _ := openWithheld(t, failure(connect.CodeDataLoss))
	if <-s.Done(); !strings.Contains(s.Err().Error(), "replies may have been missed") {
		t.Error(s.Err())
	}
}

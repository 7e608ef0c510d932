package client

import (
	"context"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// A recovery has lost epoch 9000, so the job gives that reply's number to another.
func TestASessionDropsNoNewReplyAfterHistoryWentBack(t *testing.T) {
	const lost, renumbered, last = 9000, 8500, 8600
	n := &node{replies: func(ctx context.Context, send func(*reprisev1.RepliesResponse) error) error {
		_ = send(&reprisev1.RepliesResponse{Address: 77, Replies: []*reprisev1.Reply{
			{Job: 1, Number: 1, Epoch: lost}, {Job: 1, Number: 1, Epoch: renumbered, Tag: 1}, {Job: 1, Number: 2, Epoch: last},
		}})
		<-ctx.Done()
		return nil
	}}
	c, _ := serve(t, n)
	epochs := make(chan uint64, 3)
	s, err := c.OpenSession(t.Context(), func(r *reprisev1.Reply) { epochs <- r.Epoch })
	if err != nil {
		return // To end the session is one way to tell.
	}
	defer s.Close()
	for {
		select {
		case <-s.Done():
			return
		case epoch := <-epochs:
			switch epoch {
			case last:
				t.Fatal("the new reply is dropped as a repeat")
			case renumbered:
				return
			}
		}
	}
}

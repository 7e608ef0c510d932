package client

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestTheFirstReplyIsSoughtNoFurtherBackThanItsMessage(t *testing.T) {
	const address, latest = 77, 100_000_000
	for _, age := range []uint64{1, 256, 257, 100_000, latest - 1} {
		delivered := latest - age
		log := []*reprisev1.Block{
			{Epoch: delivered, Records: []*reprisev1.Record{{Kind: &reprisev1.Record_Delivery{Delivery: &reprisev1.Delivery{Sender: address}}}}},
			{Epoch: latest, Records: []*reprisev1.Record{{Kind: &reprisev1.Record_Delivery{Delivery: &reprisev1.Delivery{Sender: address + 1}}}}},
		}
		n := &node{logs: func(r *reprisev1.LogsRequest, send func(*reprisev1.LogsResponse) error) error {
			if latest-r.FromEpoch > 1000+10*age {
				t.Errorf("for a message of %d epochs ago, the log is read from epoch %d", age, r.FromEpoch)
			}
			blocks := slices.DeleteFunc(slices.Clone(log), func(b *reprisev1.Block) bool { return b.Epoch < r.FromEpoch || b.Epoch > r.ThroughEpoch })
			return send(&reprisev1.LogsResponse{Blocks: blocks, ThroughEpoch: r.ThroughEpoch})
		}}
		// Job 2 gets the message and calls job 1. Each replies twice, the service first.
		n.logged = func(r *reprisev1.ReadRepliesRequest, send func(*reprisev1.RepliesResponse) error) error {
			if r.Jobs[0].AfterEpoch != delivered-1 || r.ThroughEpoch != latest {
				t.Errorf("for a message of epoch %d, the request is %v", delivered, r)
			}
			return send(&reprisev1.RepliesResponse{Replies: []*reprisev1.Reply{
				{Job: 2, Number: 1, Epoch: latest}, {Job: 2, Number: 2, Epoch: latest}, {Job: 1, Number: 1, Epoch: delivered}, {Job: 1, Number: 2, Epoch: delivered},
			}})
		}
		c, _ := serve(t, n)
		s := &Session{client: c, replies: &inbox{address: address}}
		if first, err := s.FirstReply(t.Context(), 2, &reprisev1.Reply{Job: 2, Number: 2, Epoch: latest}); err != nil || first.Job != 1 || first.Number != 1 {
			t.Errorf("for a message of %d epochs ago, the first reply is %v: %v", age, first, err)
		}
	}
}

func TestInOneEpochThePartThatWasAskedRepliesFirst(t *testing.T) {
	const address = 77
	n := &node{logs: func(r *reprisev1.LogsRequest, send func(*reprisev1.LogsResponse) error) error {
		records := []*reprisev1.Record{{Kind: &reprisev1.Record_Delivery{Delivery: &reprisev1.Delivery{Sender: address}}}}
		return send(&reprisev1.LogsResponse{Blocks: []*reprisev1.Block{{Epoch: 9, Part: 1, Records: records}}, ThroughEpoch: r.ThroughEpoch})
	}}
	n.logged = func(_ *reprisev1.ReadRepliesRequest, send func(*reprisev1.RepliesResponse) error) error {
		return send(&reprisev1.RepliesResponse{Replies: []*reprisev1.Reply{{Job: 2, Epoch: 9}, {Job: 2, Part: 1, Epoch: 9}, {Job: 3, Part: 1, Epoch: 9}}})
	}
	c, _ := serve(t, n)
	s := &Session{client: c, replies: &inbox{address: address}}
	if first, err := s.FirstReply(t.Context(), 2, &reprisev1.Reply{Job: 3, Epoch: 9}); err != nil || first.Job != 2 || first.Part != 1 {
		t.Errorf("the first reply is %v: %v", first, err)
	}
}

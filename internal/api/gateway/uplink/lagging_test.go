package uplink

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

// The stream opens after the seal of epoch 100, while its job's lane is at 90. One reply comes, and then the copies are replaced.
func TestAStreamIsToldOfALossOnALaneThatLags(t *testing.T) {
	address, relay := model.SessionAddress(1<<40), model.NodeOf(model.Journal, 1)
	r, stream := newListening(actortest.NewEnv(actor.Addr{}), nil, new(awaiting)), &Listener{account: new(tally), sealed: 100}
	r.listeners[address] = []*Listener{stream}
	r.pass(relay, &meshpb.Outputs{
		Batch:   &meshpb.Batch{Stream: 1, Number: 1, First: 1},
		Outputs: []*meshpb.Output{{Address: address, Cell: uint64(model.CellOf(1, 0, 1)), Number: 1, Epoch: 91}},
	})
	if replies, _, err := stream.Take(1); len(replies) != 1 || err != nil {
		t.Fatalf("%d replies, %v", len(replies), err)
	}
	r.pass(relay, &meshpb.Outputs{Batch: &meshpb.Batch{Stream: 1, Number: 1, First: 1, Losses: 1, LossEpoch: 95}})
	if _, _, err := stream.Take(1); err == nil {
		t.Error("after a reply of epoch 91, the stream is not told of a loss through epoch 95")
	}
}

// After a power cut, one shard's new copy repeats its replies from epoch 51 on, and another's tells of a loss through epoch 70.
func TestARepeatOfAVerifiedReplyMakesAStreamOwedNoMore(t *testing.T) {
	address, relay := model.SessionAddress(1<<40), model.NodeOf(model.Journal, 1)
	r, stream := newListening(actortest.NewEnv(actor.Addr{}), nil, new(awaiting)), &Listener{account: new(tally), sealed: 100, verified: 90}
	r.listeners[address] = []*Listener{stream}
	r.pass(relay, &meshpb.Outputs{
		Batch:   &meshpb.Batch{Stream: 1, Number: 1, First: 1},
		Outputs: []*meshpb.Output{{Address: address, Cell: uint64(model.CellOf(1, 0, 1)), Number: 1, Epoch: 51}},
	})
	r.pass(relay, &meshpb.Outputs{Batch: &meshpb.Batch{Stream: 1, Number: 1, First: 1, Losses: 1, LossEpoch: 70}})
	if replies, _, err := stream.Take(1); len(replies) != 1 || err != nil {
		t.Errorf("%d replies, %v", len(replies), err)
	}
}

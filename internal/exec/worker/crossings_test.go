package worker

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/exec/worker/budget"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/journal/replies"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
	"github.com/reprise-grid/reprise/internal/platform/actor/wire"
)

func TestARestoredEndStillWaitsForTheCellsOtherCrossings(t *testing.T) {
	journal := model.NodeOf(model.Journal, 1)
	replicas := &journalpb.LaneConfig{Replicas: []uint32{uint32(journal)}}
	env := actortest.NewEnv(actor.Addr{Node: model.NodeOf(model.Worker, 1)})
	p := producer.New(env, &journalpb.Topology{Lanes: []*journalpb.LaneConfig{replicas, replicas}})

	service := uint64(model.CellOf(1, 0, 1))
	ended := &journalpb.Request{Kind: &journalpb.Request_Ended{Ended: &journalpb.Ended{}}}
	before := outboxOf(t, 1<<40, []model.Input{
		{Kind: model.KindCrossing, Cell: model.CellOf(2, 0, 1), Source: service, Seq: 1, Epoch: 1, Body: []byte("answer")},
		{Kind: model.KindCrossing, Source: service, Seq: 1, Epoch: 1, Body: model.Marshal(&journalpb.Requests{Requests: []*journalpb.Request{ended}})},
	}...)
	before.advance(model.Seal{Epoch: 1, Checkpoint: true})
	c := newShardCopy(env, 1, 0, orders{}, nil, new(cell.Programs), nil, means{pool: budget.New(1<<30, nil), errands: newErrands(nil, 1)})
	_, saved := before.Save(true)
	if err := c.Restore(1, &journalpb.ShardCheckpoint{Outbox: read(t, saved)}); err != nil {
		t.Fatal(err)
	}
	var sent sentCrossings
	sent.add(p, &crossings{batch: c.ready.crossings, complete: 1})

	for _, want := range []model.LaneID{1, model.ControlLane} {
		sent.settle()
		p.Flush()
		offers := actortest.Take[*meshpb.Offer](env)
		var lanes []model.LaneID
		for _, offer := range offers {
			for in := range model.Inputs(offer.Inputs) {
				lanes = append(lanes, in.Cell.Lane())
			}
		}
		if !slices.Equal(lanes, []model.LaneID{want}) {
			t.Fatalf("crossings were offered to lanes %v, and should be to lane %d alone", lanes, want)
		}
		p.Receive(actor.Addr{Node: journal, Port: actor.LanePort(want)}, &meshpb.OfferReply{Id: offers[0].Id})
	}
	if settled := sent.settle(); settled != 1 {
		t.Errorf("settled through epoch %d", settled)
	}
}

func TestManyLargeCommandsGoInMessagesThatFit(t *testing.T) {
	env := actortest.NewEnv(actor.Addr{Node: model.NodeOf(model.Worker, 1)})
	c := newShardCopy(env, 1, 0, orders{}, nil, new(cell.Programs), nil, means{pool: budget.New(1<<30, nil), errands: newErrands(nil, 1)})
	c.replies = replies.NewSender(env, false)
	command := &meshpb.Output{Payload: &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: make([]byte, model.MaxPayload)}}}
	c.ready.outputs = slices.Repeat([]*meshpb.Output{command}, 20)
	c.sendOutputs()
	sent := 0
	for _, msg := range actortest.Take[*meshpb.Outputs](env) {
		if wire.NewFrame(0, 0, msg).Size <= wire.MaxBody(env.Self().Node, model.NodeOf(model.Journal, 1)) {
			sent += len(msg.Outputs)
		}
	}
	if sent != 20 {
		t.Errorf("%d of 20 commands can arrive", sent)
	}
}

func TestRoomToTravelComesBackWithTheStampOrWhenTheCopyStartsAgain(t *testing.T) {
	const memory, each = 80 << 20, 5 << 20
	for _, stamped := range []bool{true, false} {
		m, env := meansOf(t, memory), actortest.NewEnv(actor.Addr{Node: model.NodeOf(model.Worker, 1)})
		c, other := newShardCopy(env, 1, 0, orders{}, nil, new(cell.Programs), nil, m), m.pool.NewPurse()
		if err := c.Restore(0, new(journalpb.ShardCheckpoint)); err != nil {
			t.Fatal(err)
		}
		if c.Crossing(numbered(1, cellOf(2), 1, each), false); other.Travel(1, each) {
			t.Fatal("the way is not full")
		}
		if stamped {
			replicas := &journalpb.LaneConfig{Replicas: []uint32{uint32(feeder.Node)}}
			p := producer.New(env, &journalpb.Topology{Lanes: []*journalpb.LaneConfig{replicas, replicas}})
			var sent sentCrossings
			sent.add(p, &crossings{lane: 1, batch: c.ready.crossings, complete: 1})
			p.Flush()
			p.Receive(feeder, &meshpb.OfferReply{Id: actortest.Take[*meshpb.Offer](env)[0].Id})
			sent.settle()
		} else if err := c.Restore(0, new(journalpb.ShardCheckpoint)); err != nil {
			t.Fatal(err)
		}
		if !other.Travel(1, each) {
			t.Errorf("the way stays full (stamped: %v)", stamped)
		}
	}
}

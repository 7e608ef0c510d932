package worker

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
	"github.com/reprise-grid/reprise/internal/platform/actor/wire"
)

func restoredCopy(t *testing.T, m means, outbox []byte) *fedCopy {
	env := actortest.NewEnv(actor.Addr{Node: model.NodeOf(model.Worker, 1)})
	c := newShardCopy(env, 1, 0, orders{}, nil, nil, new(cell.Programs), nil, m)
	c.Receive(feeder, &meshpb.FoundCheckpoint{Session: c.subscriber.Session()})
	if err := c.Restore(0, &journalpb.ShardCheckpoint{Outbox: outbox}); err != nil {
		t.Fatal(err)
	}
	return &fedCopy{shardCopy: c, env: env}
}

// exchange gives a copy a gate's answers, and the gate the copy's vouches, with a second worker's marks for the same.
// It returns the crossings that pass. The copy stands for every shard.
func exchange(c *fedCopy, g *gate.Gate) (passed []model.Input) {
	for shard := range model.ShardsPerLane {
		if answer := g.Answer(shard); answer != nil {
			c.outputs.book.Hear(answer, c.env.Clock)
		}
	}
	c.sendOutputs()
	for _, m := range actortest.Take[*meshpb.Vouch](c.env) {
		for run := range gate.Runs(m) {
			for worker := model.NodeID(1); worker <= 2; worker, run.Bodies = worker+1, nil {
				one := &meshpb.Vouch{Shard: uint32(run.Cell.Shard()), Coverage: m.Coverage}
				run.AddTo(one)
				_ = g.Take(worker, one, gate.Whole)
			}
		}
	}
	for _, packed := range g.Drain().Crossings {
		for in := range model.Inputs(packed) {
			passed = append(passed, *in)
		}
	}
	return passed
}

func TestARestoredEndStillWaitsForTheCellsOtherCrossings(t *testing.T) {
	service := uint64(model.CellOf(1, 0, 1))
	ended := &journalpb.Request{Kind: &journalpb.Request_Ended{Ended: &journalpb.Ended{}}}
	before := outboxOf(t, 1<<40, []model.Input{
		{Kind: model.KindCrossing, Cell: model.CellOf(2, 0, 1), Source: service, Seq: 1, Epoch: 1, Body: []byte("answer")},
		{Kind: model.KindCrossing, Source: service, Seq: 1, Epoch: 1, Body: model.Marshal(&journalpb.Requests{Requests: []*journalpb.Request{ended}})},
	}...)
	before.advance(model.Seal{Epoch: 1, Checkpoint: true})
	_, saved := before.Save(true)
	c, g := restoredCopy(t, meansOf(t, 1<<30), read(t, saved)), gate.New(0, 0)
	for _, want := range []model.LaneID{1, model.ControlLane} {
		if passed := append(exchange(c, g), exchange(c, g)...); len(passed) != 1 || passed[0].Cell.Lane() != want {
			t.Fatalf("%v have passed, where one should have to lane %d", passed, want)
		}
		g.Stamped(want, 1)
	}
	exchange(c, g)
	if stamped, _ := c.outputs.book.Progress(1); stamped != 1 {
		t.Errorf("stamped through epoch %d", stamped)
	}
}

func TestManyLargeCommandsGoInMessagesThatFit(t *testing.T) {
	c := restoredCopy(t, meansOf(t, 1<<30), nil)
	c.outputs.commands = slices.Repeat([][]byte{make([]byte, model.MaxPayload)}, 20)
	c.sendOutputs()
	sent := 0
	for _, msg := range actortest.Take[*meshpb.Vouch](c.env) {
		if wire.NewFrame(0, 0, msg).Size <= wire.MaxBody(c.env.Self().Node, model.NodeOf(model.Journal, 1)) {
			sent += len(msg.Commands)
		}
	}
	if sent != 20 {
		t.Errorf("%d of 20 commands can arrive", sent)
	}
}

func TestRoomToTravelComesBackWithTheStampOrWhenTheCopyStartsAgain(t *testing.T) {
	const memory, each = 80 << 20, 5 << 20
	for _, stamped := range []bool{true, false} {
		m := meansOf(t, memory)
		c, g, other := restoredCopy(t, m, nil), gate.New(0, 0), m.pool.NewPurse()
		c.Crossing(numbered(1, cellOf(2), 1, each), false)
		if exchange(c, g); len(exchange(c, g)) != 1 || other.Travel(1, each) {
			t.Fatal("the way is not full")
		}
		if stamped {
			g.Stamped(1, 1)
			exchange(c, g)
		} else if err := c.Restore(0, new(journalpb.ShardCheckpoint)); err != nil {
			t.Fatal(err)
		}
		if !other.Travel(1, each) {
			t.Errorf("the way stays full (stamped: %v)", stamped)
		}
	}
}

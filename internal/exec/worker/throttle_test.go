package worker

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

func crossingOf(job int, to model.CellID, epoch model.Epoch, bytes int) model.Input {
	return model.Input{Kind: model.KindCrossing, Cell: to, Source: uint64(cellOf(job)), Epoch: epoch, Body: make([]byte, bytes)}
}

func TestOnlyCellsPastTheirLimitWaitAndOnlyUntilTheirStamps(t *testing.T) {
	journal := model.NodeOf(model.Journal, 1)
	replicas := &journalpb.LaneConfig{Replicas: []uint32{uint32(journal)}}
	env := actortest.NewEnv(actor.Addr{Node: model.NodeOf(model.Worker, 1)})
	p := producer.New(env, &journalpb.Topology{Lanes: []*journalpb.LaneConfig{replicas, replicas}})
	var sent sentCrossings
	sent.add(p, &crossings{batch: []crossing{
		{Input: crossingOf(1, cellOf(9), 1, cellInFlight)},
		{Input: crossingOf(2, cellOf(9), 1, cellInFlight/gridWeight)},
		{Input: crossingOf(3, model.Grid, 1, cellInFlight/gridWeight)},
	}})
	if cells, changed := sent.recount(0, false); !changed || !slices.Equal(cells, throttle{cellOf(1), cellOf(3)}) {
		t.Fatalf("cells %v wait", cells)
	}
	p.Flush()
	for _, offer := range actortest.Take[*meshpb.Offer](env) {
		for in := range model.Inputs(offer.Inputs) {
			p.Receive(actor.Addr{Node: journal, Port: actor.LanePort(in.Cell.Lane())}, &meshpb.OfferReply{Id: offer.Id})
		}
	}
	if cells, changed := sent.recount(0, false); !changed || len(cells) > 0 || sent.weight != 0 {
		t.Errorf("cells %v still wait, with a weight of %d", cells, sent.weight)
	}
}

func TestAFullOutboxHoldsUpItsLargeSendersUntilTheySettle(t *testing.T) {
	o := outboxOf(t, 1<<40, crossingOf(1, cellOf(9), 5, maxUnsettled), crossingOf(2, cellOf(9), 5, 100))
	if before, after := o.hoarders(4), o.hoarders(5); !slices.Equal(before, []model.CellID{cellOf(1)}) || len(after) > 0 {
		t.Errorf("cells %v wait before the epoch has settled, and %v after", before, after)
	}
}

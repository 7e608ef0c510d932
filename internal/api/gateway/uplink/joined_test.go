package uplink

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

// growing is a gateway with one stream, which has had every reply through epoch 10 from three relays.
type growing struct {
	carrier
	time   *actortest.Env
	stream *Listener
}

func relayNumber(n int) actor.Addr { return actor.Addr{Node: model.NodeOf(model.Journal, n)} }

// topologyOfRelays has their number as its version.
func topologyOfRelays(n int) *journalpb.Topology {
	topology := &journalpb.Topology{Version: uint64(n), Lanes: []*journalpb.LaneConfig{{Replicas: []uint32{uint32(relayNumber(1).Node)}}}}
	for i := range n {
		topology.Nodes = append(topology.Nodes, &journalpb.JournalNode{Id: uint32(relayNumber(i + 1).Node)})
	}
	return topology
}

func newGrowing(t *testing.T) *growing {
	g := &growing{time: actortest.NewEnv(relayNumber(1)), stream: &Listener{ctx: t.Context(), address: 7, account: new(tally), confirmed: make(chan struct{})}}
	g.offers = producer.New(g.time, topologyOfRelays(3))
	g.replies = newListening(g.time, g.offers.Router, new(awaiting))
	g.replies.add(g.stream)
	g.stream.promised.Store(true)
	g.renewAt(3)
	g.Receive(relayNumber(1), &meshpb.Delivered{Epoch: 10, TopologyVersion: 3})
	return g
}

// renewAt has so many relays answer a renewal, of which the last names those addresses as missed.
func (g *growing) renewAt(relays int, missed ...uint64) {
	g.time.Clock += renewEvery
	g.replies.renew()
	for n := 1; n <= relays; n++ {
		m := &meshpb.Listening{Stamp: int64(g.time.Clock), Addresses: []uint64{g.stream.address}, Probe: &meshpb.Outputs{Batch: &meshpb.Batch{Stream: 1, First: 1}}}
		if n == relays {
			m.Missed = missed
		}
		g.Receive(relayNumber(n), m)
	}
}

func TestAStreamPassesNoEpochUntilANewRelayHasConfirmedIt(t *testing.T) {
	g := newGrowing(t)
	want := func(through model.Epoch, when string) {
		if g.Receive(relayNumber(2), &meshpb.Delivered{Epoch: 20, TopologyVersion: 4}); g.stream.through != through || g.stream.err != nil {
			t.Errorf("%s, the stream is through epoch %d, with the error %v", when, g.stream.through, g.stream.err)
		}
	}
	want(10, "while the relay is unknown")
	g.offers.Receive(relayNumber(2), topologyOfRelays(4))
	want(10, "before it is asked")
	g.renewAt(3)
	want(10, "before it answers")
	g.renewAt(4)
	want(20, "once it has answered")
}

func TestAStreamIsToldOfWhatItMissedAtANewRelay(t *testing.T) {
	g := newGrowing(t)
	g.offers.Receive(relayNumber(2), topologyOfRelays(4))
	if g.renewAt(4, g.stream.address); g.stream.err == nil {
		t.Error("the stream goes on")
	}
}

// The relay may have let go of replies, and then restarted.
func TestAStreamEndsIfARelayJoinedWhileItsGatewayWasOutOfTouch(t *testing.T) {
	g := newGrowing(t)
	g.time.Clock += 20 * time.Second
	g.renewAt(3)
	g.offers.Receive(relayNumber(2), topologyOfRelays(4))
	if g.renewAt(4); g.stream.err == nil {
		t.Error("the stream goes on")
	}
}

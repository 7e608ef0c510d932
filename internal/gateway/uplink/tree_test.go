package uplink

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/internal/actor"
	"github.com/reprise-grid/reprise/internal/actor/actortest"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/model"
	"github.com/reprise-grid/reprise/internal/producer"
)

func journalNodes(count int) *journalpb.Topology {
	t := &journalpb.Topology{}
	for number := 1; number <= count; number++ {
		t.Nodes = append(t.Nodes, &journalpb.JournalNode{Id: uint32(model.NodeOf(model.Journal, number))})
	}
	t.Lanes = []*journalpb.LaneConfig{{Replicas: []uint32{t.Nodes[0].Id, t.Nodes[1].Id, t.Nodes[2].Id}}}
	return t
}

func TestNobodyFeedsMoreThanAFewGateways(t *testing.T) {
	topology, children := journalNodes(1000), map[model.NodeID]int{}
	for _, node := range topology.Nodes {
		parent := parentOf(topology, model.NodeID(node.Id))
		if children[parent]++; parent != 0 && (uint32(parent) >= node.Id || children[parent] > treeFanout) {
			t.Fatalf("%s is child %d of %s", model.NodeID(node.Id), children[parent], parent)
		}
	}
	if children[0] != directGateways {
		t.Errorf("the grid hosts feed %d gateways", children[0])
	}
}

func TestAGatewayThatIsBehindAsksTheGridHosts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		env := actortest.NewEnv(actor.Addr{Node: model.NodeOf(model.Journal, 9), Port: actor.PortGateway})
		c := &carrier{uplink: &Uplink{Jobs: newFeed(func() {})}, env: env, router: producer.NewRouter(env, journalNodes(20))}
		const parentOnly, hostsToo = 1, 4
		watches := func(when string, want int) {
			t.Helper()
			c.watchJobs()
			if got := len(actortest.Take[*meshpb.WatchGrid](env)); got != want {
				t.Errorf("%s, it watches %d nodes, want %d", when, got, want)
			}
		}
		passes := func(since, epoch uint64, want int) {
			t.Helper()
			c.takeUpdate(&meshpb.GridUpdate{Since: since, Epoch: epoch})
			if got := len(actortest.Take[*meshpb.GridUpdate](env)); got != want {
				t.Errorf("the update from %d to %d was passed on %d times, want %d", since, epoch, got, want)
			}
		}
		c.adoptChild(actor.Addr{Node: model.NodeOf(model.Journal, 16), Port: actor.PortGateway})
		watches("at the start", hostsToo)
		passes(0, 5, 1)
		passes(0, 5, 0)
		watches("when current", parentOnly)
		passes(7, 9, 0)
		watches("after a gap", hostsToo)
		passes(5, 9, 1)
		watches("once the gap is filled", parentOnly)
		time.Sleep(3 * renewEvery)
		watches("after a silence", hostsToo)
	})
}

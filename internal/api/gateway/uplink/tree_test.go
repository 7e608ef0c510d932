package uplink

import (
	"testing"
	"testing/synctest"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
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
	topology, children := journalNodes(1000), map[actor.Addr]int{}
	for i, node := range topology.Nodes {
		id := model.NodeID(node.Id)
		source := sourceOf(topology, id)
		children[source]++
		if host := i < 3; host != (source.Port == actor.PortGrid) || host != (source.Node == id) || source.Node > id || children[source] > treeFanout {
			t.Fatalf("%s is child %d of %v", id, children[source], source)
		}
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
		from := sourceOf(journalNodes(20), env.Self().Node)
		passes := func(since, epoch uint64, want int) {
			t.Helper()
			c.takeUpdate(from, &meshpb.GridUpdate{Since: since, Epoch: epoch, Time: int64(env.Now())})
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
		env.Clock += staleAfter
		watches("after a silence", hostsToo)
		from = actor.Addr{Node: model.NodeOf(model.Journal, 1), Port: actor.PortGrid}
		passes(9, 10, 1)
		watches("while only a grid host has news", hostsToo)
	})
}

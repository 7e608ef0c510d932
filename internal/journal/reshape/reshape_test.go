package reshape

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
)

func journal(number int) uint32 { return uint32(model.NodeOf(model.Journal, number)) }

// grid is a cluster whose lanes reach their wanted replicas at once, unless those are down.
type grid struct {
	*testing.T
	topology *journalpb.Topology
	voters   [][]uint32
	down     []uint32
	// lackFiles have yet to fetch some.
	lackFiles []string
}

// newGrid has its lanes on the first three of its journal nodes.
func newGrid(t *testing.T, journals, lanes int) *grid {
	var nodes []*journalpb.JournalNode
	for i := 1; i <= journals; i++ {
		nodes = append(nodes, &journalpb.JournalNode{Id: journal(i), ApiAddress: fmt.Sprintf("j%d:1", i), MeshAddress: fmt.Sprintf("j%d:2", i)})
	}
	g := &grid{T: t, topology: lane.FirstTopology(nodes[:3], lanes, 3, rules.Latest())}
	g.topology.Nodes = nodes
	g.settle()
	return g
}

func (g *grid) settle() {
	for i, config := range g.topology.Lanes {
		if i == len(g.voters) {
			g.voters = append(g.voters, nil)
		}
		if !slices.ContainsFunc(config.Replicas, func(id uint32) bool { return slices.Contains(g.down, id) && !slices.Contains(g.voters[i], id) }) {
			g.voters[i] = config.Replicas
		}
	}
}

func (g *grid) status() *reprisev1.GetClusterResponse {
	status := new(reprisev1.GetClusterResponse)
	for _, node := range g.topology.Nodes {
		up := !slices.Contains(g.down, node.Id)
		status.Nodes = append(status.Nodes, &reprisev1.NodeStatus{Node: name(node.Id), Up: up, Ready: up, FilesAwaitedBy: g.lackFiles})
	}
	for i, config := range g.topology.Lanes {
		lane := &reprisev1.LaneStatus{Lane: uint32(i), Leader: name(config.Replicas[0]), TopologyVersion: g.topology.Version}
		for _, id := range config.Replicas {
			lane.WantedReplicas = append(lane.WantedReplicas, name(id))
		}
		for _, id := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(config.Replicas, g.voters[i])))) {
			lane.Replicas = append(lane.Replicas, &reprisev1.ReplicaStatus{
				Node: name(id), Healthy: !slices.Contains(g.down, id), Learner: !slices.Contains(g.voters[i], id),
			})
		}
		status.Lanes = append(status.Lanes, lane)
	}
	return status
}

// step saves one step, if there is one. Otherwise it returns why the change is not complete.
func (g *grid) step(request *reprisev1.ChangeTopologyRequest) (saved bool, why string) {
	wanted, pending, err := Step(g.topology, g.status(), request)
	if err != nil {
		return false, err.Error()
	} else if wanted == nil {
		return false, pending
	}
	if g.topology, err = logbook.NextTopology(g.topology, wanted, 1); err != nil {
		g.Fatal(err)
	}
	for i, voters := range g.voters {
		replicas := g.topology.Lanes[i].Replicas
		kept := count(func(id uint32) bool { return slices.Contains(voters, id) }, replicas...)
		if len(replicas)-kept > 1 || len(voters)-kept > 1 {
			g.Fatalf("lane %d goes from %v to %v in one step", i, voters, replicas)
		}
	}
	return true, ""
}

// change takes steps until none is left, and checks the reason for stopping.
func (g *grid) change(request *reprisev1.ChangeTopologyRequest, want string) {
	g.Helper()
	for range 100 {
		saved, why := g.step(request)
		if g.settle(); saved {
			continue
		}
		if !strings.Contains(why, want) || want == "" && why != "" {
			g.Fatalf("stopped with %q, not %q", why, want)
		}
		return
	}
	g.Fatal("the change does not end")
}

func onNodes(numbers ...int) *reprisev1.ChangeTopologyRequest {
	set := new(reprisev1.SetReplicas)
	for _, number := range numbers {
		set.Nodes = append(set.Nodes, name(journal(number)))
	}
	return &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Replicas{Replicas: set}}
}

func TestALaneMovesOneReplicaAtATime(t *testing.T) {
	g := newGrid(t, 8, 1)
	for _, target := range [][]int{{4, 5, 6}, {8, 7, 6, 5, 1}, {2}, {3}, {1, 2, 3}} {
		g.change(onNodes(target...), "")
		if got := g.status().Lanes[0].WantedReplicas; !slices.Equal(got, onNodes(target...).GetReplicas().Nodes) {
			t.Fatalf("the lane is on %v, not %v", got, target)
		}
	}
}

func TestAWorkingReplicaStaysWhileAnotherIsDown(t *testing.T) {
	g := newGrid(t, 5, 1)
	g.down = []uint32{journal(3)}
	g.change(onNodes(4, 2, 3), "would have 1 working replicas of 3")
	g.change(onNodes(4, 2, 5), "")
}

func TestANewcomerThatDiesCanBeGivenUp(t *testing.T) {
	for _, instead := range []int{1, 5} {
		g := newGrid(t, 5, 1)
		g.step(onNodes(4, 2, 3))
		g.down = []uint32{journal(4)}
		g.change(onNodes(4, 2, 3), "is filling journal-4")
		g.change(onNodes(4, 2, 5), "is filling journal-4")
		g.change(onNodes(instead, 2, 3), "")
	}
}

func TestBalanceEndsWithEvenLoads(t *testing.T) {
	for journals := 3; journals <= 9; journals++ {
		for lanes := 1; lanes <= 16; lanes++ {
			g := newGrid(t, journals, lanes)
			g.change(&reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Balance{}}, "")
			replicas, _ := (&plan{next: g.topology}).loads()
			for a := 1; a <= journals; a++ {
				if b := a%journals + 1; replicas[journal(a)] > replicas[journal(b)]+1 {
					t.Errorf("%d lanes on %d nodes: %v", lanes, journals, replicas)
				}
			}
		}
	}
}

func TestBadRequestsAreRefused(t *testing.T) {
	add := func(node, api string) *reprisev1.ChangeTopologyRequest {
		return &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_AddJournal{
			AddJournal: &reprisev1.AddJournal{Node: node, ApiAddress: api, MeshAddress: "new:2"},
		}}
	}
	for want, request := range map[string]*reprisev1.ChangeTopologyRequest{
		"names no change":        {},
		"at least one replica":   onNodes(),
		"each journal node once": onNodes(1, 1),
		"not a journal node":     onNodes(9),
		"a name like journal-4":  add("worker-4", "new:1"),
		"already at j1:1":        add("journal-1", "new:1"),
		"already in use":         add("journal-4", "j2:1"),
		"of the form HOST:PORT":  add("journal-4", "two words:1"),
		"cells stay":             {Change: &reprisev1.ChangeTopologyRequest_Lanes{Lanes: 1}},
		"drain journal-1 before": {Change: &reprisev1.ChangeTopologyRequest_Remove{Remove: "journal-1"}},
		"through the grid":       {Change: &reprisev1.ChangeTopologyRequest_Drain{Drain: &reprisev1.DrainNode{Node: "agent-1"}}},
	} {
		g := newGrid(t, 3, 2)
		if g.change(request, want); g.topology.Version != 1 {
			t.Errorf("%v changed the topology", request)
		}
	}
}

func TestADrainWaitsForASpareThatIsSilent(t *testing.T) {
	g := newGrid(t, 4, 1)
	drain := &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Drain{Drain: &reprisev1.DrainNode{Node: "journal-1"}}}
	g.down = []uint32{journal(4)}
	if _, _, err := Step(g.topology, g.status(), drain); err != nil {
		t.Fatalf("it gave up: %v", err)
	}
	g.change(drain, "journal-4 could take lane 0")
	g.down = nil
	g.change(drain, "")
}

func TestAMoveEndsOnlyOnceTheNewcomerHasTheFiles(t *testing.T) {
	for _, request := range []*reprisev1.ChangeTopologyRequest{
		{Change: &reprisev1.ChangeTopologyRequest_Drain{Drain: &reprisev1.DrainNode{Node: "journal-1"}}},
		{Change: &reprisev1.ChangeTopologyRequest_Balance{}},
		onNodes(2, 3, 4),
	} {
		g := newGrid(t, 4, 3)
		if g.lackFiles = []string{"journal-4"}; request.GetDrain() != nil {
			g.down = []uint32{journal(1)}
		}
		g.change(request, "journal-4 has yet to fetch")
		g.lackFiles = nil
		g.change(request, "")
	}
}

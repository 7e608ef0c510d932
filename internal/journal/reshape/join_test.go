package reshape

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestEachKeyJoinsOnceUnderAnUnusedName(t *testing.T) {
	current := &journalpb.Topology{Version: 1, Removed: []uint32{uint32(model.NodeOf(model.Worker, 7))}}
	status := &reprisev1.GetClusterResponse{Names: &reprisev1.NodeNames{Last: []string{"worker-4"}}}
	joiners := []Joiner{{model.Worker, []byte("a"), ""}, {model.Runner, []byte("b"), ""}, {model.Worker, []byte("a"), ""}, {model.Worker, []byte("c"), ""}}
	next := Join(current, status, joiners)
	for key, want := range map[string]string{"a": "worker-8", "b": "runner-1", "c": "worker-9"} {
		if got := JoinedAs(next, []byte(key)); got.String() != want {
			t.Errorf("%s has joined as %s, want %s", key, got, want)
		}
	}
	if again := Join(next, status, joiners); again != nil {
		t.Errorf("a repeat gives %v", again)
	}
	claim := &reprisev1.ClaimNames{First: "worker-9", Last: "worker-9", Ticket: 1}
	if _, _, err := Step(next, status, &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Claim{Claim: claim}}); err == nil {
		t.Error("an operator is given the name of a node that has joined")
	}
}

func TestARenewalNeverShutsAJoinedNodeOut(t *testing.T) {
	topology := Join(&journalpb.Topology{}, nil, []Joiner{{model.Worker, []byte("a"), ""}, {model.Worker, []byte("x"), ""}})
	for _, step := range []struct{ has, next, wanted, listed string }{
		{"a", "x", "x", "a"}, // another node's key
		{"a", "b", "z", "a"}, // a key that the node has not made
		{"a", "b", "b", "ab"},
		{"a", "c", "b", "ab"}, // It has restarted without saving b.
		{"a", "c", "c", "ac"},
		{"c", "d", "c", "c"},
	} {
		status := &reprisev1.GetClusterResponse{Nodes: []*reprisev1.NodeStatus{{Node: "worker-1", Up: true, JoinedKey: []byte(step.has), NextKey: []byte(step.next)}}}
		renew := &reprisev1.RenewKeys{NextKeys: map[string][]byte{"worker-1": []byte(step.wanted)}}
		if next, _, _ := Step(topology, status, &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_RenewKeys{RenewKeys: renew}}); next != nil {
			topology = next
		}
		listed := ""
		for _, key := range topology.Joined[0].Keys {
			listed += string(key)
		}
		if listed != step.listed {
			t.Fatalf("after %+v, the keys are %q", step, listed)
		}
	}
}

func TestTheTokenOfARemovedNodeLetsNoMoreIn(t *testing.T) {
	topology := Join(&journalpb.Topology{}, nil, []Joiner{{model.Worker, []byte("a"), "rack"}, {model.Worker, []byte("old"), ""}})
	topology.Removed = []uint32{topology.Joined[0].Node, topology.Joined[1].Node}
	next := Join(topology, nil, []Joiner{{model.Worker, []byte("b"), "rack"}, {model.Worker, []byte("c"), "other"}, {model.Worker, []byte("d"), ""}})
	for key, joins := range map[string]bool{"b": false, "c": true, "d": true} {
		if got := JoinedAs(next, []byte(key)); got != 0 != joins {
			t.Errorf("%s has joined as %v", key, got)
		}
	}
}

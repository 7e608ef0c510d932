package upgrade

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const old = model.Semantics - 1

func beside(node *reprisev1.NodeStatus) *reprisev1.GetClusterResponse {
	return &reprisev1.GetClusterResponse{Semantics: old, Nodes: []*reprisev1.NodeStatus{{Node: "journal-1", Up: true, Semantics: model.Semantics}, node}}
}

func TestWhichNodesHoldTheSwitchBack(t *testing.T) {
	const never, unlessIgnored, always = 0, 1, 2
	joined := []byte{1}
	for _, c := range []struct {
		node  *reprisev1.NodeStatus
		holds int
	}{
		{&reprisev1.NodeStatus{Node: "worker-1", Up: true, Semantics: model.Semantics}, never},
		{&reprisev1.NodeStatus{Node: "journal-2", Up: true, Semantics: old}, always},
		{&reprisev1.NodeStatus{Node: "worker-1", Up: true, Drained: true, Semantics: old}, always},
		{&reprisev1.NodeStatus{Node: "runner-1", Up: true, JoinedKey: joined, Semantics: old}, always},
		{&reprisev1.NodeStatus{Node: "worker-1", Semantics: model.Semantics}, unlessIgnored},
		{&reprisev1.NodeStatus{Node: "journal-2"}, unlessIgnored},
		{&reprisev1.NodeStatus{Node: "runner-1"}, unlessIgnored},
		{&reprisev1.NodeStatus{Node: "runner-1", JoinedKey: joined, Semantics: old}, unlessIgnored},
		{&reprisev1.NodeStatus{Node: "runner-1", JoinedKey: joined, Semantics: model.Semantics}, never},
		{&reprisev1.NodeStatus{Node: "agent-1", Up: true, Semantics: old}, never},
		{&reprisev1.NodeStatus{Node: "agent-1"}, never},
	} {
		for _, ignoreDown := range []bool{false, true} {
			next, _, err := Finalize(&journalpb.Topology{Version: 4, Semantics: old}, beside(c.node), nil, &reprisev1.FinalizeUpgrade{IgnoreDown: ignoreDown})
			if c.holds == always || c.holds == unlessIgnored && !ignoreDown {
				if next != nil || !strings.Contains(fmt.Sprint(err), c.node.Node) || errors.Is(err, ErrDown) != (c.holds == unlessIgnored) {
					t.Errorf("%v should hold it back: %v, %v", c.node, next, err)
				}
			} else if next.GetSemantics() != model.Semantics || next.Version != 5 || err != nil {
				t.Errorf("%v should not hold it back: %v, %v", c.node, next, err)
			}
		}
	}
}

func TestAWorkerThatWasNeverHeardHoldsTheSwitchBack(t *testing.T) {
	status := beside(&reprisev1.NodeStatus{Node: "agent-1"})
	if err := Refusal(status, []model.NodeID{model.NodeOf(model.Worker, 9)}, false); !strings.Contains(fmt.Sprint(err), "worker-9") {
		t.Fatal(err)
	}
}

func TestARepeatAwaitsOnlyTheGatewaysThatAreUp(t *testing.T) {
	switched := &journalpb.Topology{Version: 5, Semantics: model.Semantics}
	status := beside(&reprisev1.NodeStatus{Node: "journal-2"})
	if next, pending, err := Finalize(switched, status, nil, nil); next != nil || !strings.HasSuffix(pending, "journal-1") || err != nil {
		t.Fatal(next, pending, err)
	}
	status.Nodes[0].TopologyVersion = switched.Version
	if next, pending, err := Finalize(switched, status, nil, nil); next != nil || pending != "" || err != nil {
		t.Fatal(next, pending, err)
	}
}

package reshape

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestWordFromBeforeANodesStartVouchesForNoFile(t *testing.T) {
	for assumedMs, want := range map[uint64]int{2500: 1, 300: 0} {
		status := &reprisev1.GetClusterResponse{Nodes: []*reprisev1.NodeStatus{
			{Node: "journal-1", Up: true, FilesOpenMs: 2000},
			{Node: "journal-2", Up: true, FilesOpenMs: 60000, FilesAssumedMs: map[string]uint64{"journal-1": assumedMs}},
			{Node: "journal-3", Up: true}, // It holds nothing.
		}}
		if problems := FileProblems(status); len(problems) != want {
			t.Errorf("with word that is %d ms old, the problems are %q", assumedMs, problems)
		}
	}
}

func TestOnlyADeadReplicaLeavesWhileOneThatStaysLacksFiles(t *testing.T) {
	c := newTended(t, 4)
	replicas := c.topology.Lanes[1].Replicas
	leaver, giver, newcomer := name(replicas[0]), name(replicas[1]), name(replicas[2])
	c.distort = func(s *reprisev1.GetClusterResponse) { findNode(s, giver).FilesAwaitedBy = []string{newcomer} }
	request := &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Replicas{
		Replicas: &reprisev1.SetReplicas{Lane: 1, Nodes: []string{giver, newcomer, "journal-4"}},
	}}
	if next, why, err := Step(c.topology, c.survey(), request); next != nil || err != nil || !strings.Contains(why, newcomer+" has yet to fetch") {
		t.Errorf("%s leaves: %t, and the change waits for %q; %v", leaver, next != nil, why, err)
	}
	c.down = replicas[:1]
	if next, why, err := Step(c.topology, c.survey(), request); next == nil {
		t.Errorf("with %s dead, the change waits for %q; %v", leaver, why, err)
	}
}

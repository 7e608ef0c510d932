package reshape

import (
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

func TestADrainWaitsForANodeThatFallsSilentWithFiles(t *testing.T) {
	type node = reprisev1.NodeStatus
	handover := Handover{Node: "journal-1"}
	for i, step := range []struct {
		said  *node
		waits bool
	}{
		{&node{}, false}, // It was down from the start.
		{&node{Up: true, FilesAssumedMs: map[string]uint64{"journal-2": 1}}, false},
		{&node{}, true},
		{&node{Up: true, FilesOwed: 3}, true},
		{&node{}, true},
		{&node{Up: true}, false},
		{&node{}, false},
	} {
		step.said.Node = handover.Node
		if why := handover.Pending(&reprisev1.GetClusterResponse{Nodes: []*node{step.said}}); (why != "") != step.waits {
			t.Errorf("at step %d, it waits for %q", i, why)
		}
	}
}

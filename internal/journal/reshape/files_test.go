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

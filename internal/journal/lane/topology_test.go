package lane

import (
	"fmt"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestFirstTopologyUsesSpareNodes(t *testing.T) {
	for count, want := range map[int]string{
		3:  "[[1 2 3] [2 3 1] [3 1 2]]",
		6:  "[[1 2 3] [3 4 5] [5 6 1]]",
		9:  "[[1 2 3] [4 6 7] [5 8 9]]",
		20: "[[1 2 3] [4 6 7] [5 8 9]]",
	} {
		var nodes []*journalpb.JournalNode
		for id := range count {
			nodes = append(nodes, &journalpb.JournalNode{Id: uint32(id + 1)})
		}
		var got [][]uint32
		for _, lane := range FirstTopology(nodes, 2, 3, rules.Latest()).Lanes {
			got = append(got, lane.Replicas)
		}
		if fmt.Sprint(got) != want {
			t.Errorf("on %d nodes, the replicas are %v, want %s", count, got, want)
		}
	}
}

func TestLeadersGetNodesToThemselvesOnlyInNewClusters(t *testing.T) {
	var nodes []*journalpb.JournalNode
	for id := range 12 {
		nodes = append(nodes, &journalpb.JournalNode{Id: uint32(id + 1)})
	}
	for founding, want := range map[rules.Set]string{
		{}:             "[[1 2 3 4 5] [5 6 7 8 9] [9 10 11 12 1]]",
		rules.Latest(): "[[1 2 3 4 5] [6 8 9 10 11] [7 12 8 9 10]]",
	} {
		var got [][]uint32
		for _, lane := range FirstTopology(nodes, 2, 5, founding).Lanes {
			got = append(got, lane.Replicas)
		}
		if fmt.Sprint(got) != want {
			t.Errorf("under semantics %d, the replicas are %v, want %s", founding.Version(), got, want)
		}
	}
}

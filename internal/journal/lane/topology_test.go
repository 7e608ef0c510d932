package lane

import (
	"fmt"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/zones"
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

// A node that derived another layout from the same configuration would found other lanes than its peers.
func TestAFoundingOverZonesNeverChanges(t *testing.T) {
	for count, want := range map[int]string{
		3:  "[[1 2 3] [2 1 3] [3 1 2]]",
		6:  "[[1 3 5 2 4] [6 1 4 2 5] [3 6 1 2 4]]",
		9:  "[[1 4 7 2 5] [6 3 9 1 4] [8 2 5 3 6]]",
		20: "[[1 8 15 2 9] [10 3 17 4 11] [16 5 12 6 13]]",
	} {
		all := new(journalpb.Topology)
		for id := range count {
			all.Nodes = append(all.Nodes, &journalpb.JournalNode{Id: uint32(id + 1)})
			zones.Assign(all, fmt.Sprint(3*id/count), uint32(id+1))
		}
		var got [][]uint32
		for _, lane := range FirstTopology(all.Nodes, 2, min(count, 5), rules.Latest(), all.Zones...).Lanes {
			got = append(got, lane.Founders)
		}
		if fmt.Sprint(got) != want {
			t.Errorf("on %d nodes, the founders are %v, want %s", count, got, want)
		}
	}
}

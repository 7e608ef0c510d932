package lane

import (
	"fmt"
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestFirstTopologyUsesSpareNodes(t *testing.T) {
	for count, want := range map[int]string{
		3:  "[[1 2 3] [2 3 1] [3 1 2]]",
		6:  "[[1 2 3] [3 4 5] [5 6 1]]",
		9:  "[[1 2 3] [4 5 6] [7 8 9]]",
		20: "[[1 2 3] [4 5 6] [7 8 9]]",
	} {
		var nodes []*journalpb.JournalNode
		for id := range count {
			nodes = append(nodes, &journalpb.JournalNode{Id: uint32(id + 1)})
		}
		var got [][]uint32
		for _, lane := range FirstTopology(nodes, 2, 3).Lanes {
			got = append(got, lane.Replicas)
		}
		if fmt.Sprint(got) != want {
			t.Errorf("on %d nodes, the replicas are %v, want %s", count, got, want)
		}
	}
}

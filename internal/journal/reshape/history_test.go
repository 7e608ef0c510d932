package reshape

import (
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestAReplicaStaysUntilTheOthersHaveTheHistory(t *testing.T) {
	for _, test := range []struct {
		name                  string
		on, to, lacking, down []int
		irreplaceable, goesOn bool
	}{
		{name: "all have it", on: []int{1, 2, 3}, to: []int{4, 2, 3}, goesOn: true},
		{name: "another lacks it", on: []int{1, 2, 3}, to: []int{4, 2, 3}, lacking: []int{2}},
		{name: "it lacks it", on: []int{1, 2, 3}, to: []int{4, 2, 3}, lacking: []int{1, 2}, goesOn: true},
		{name: "all are restarting", on: []int{1, 2, 3}, to: []int{4, 2, 3}, lacking: []int{1, 2, 3}},
		{name: "it is dead", on: []int{1, 2, 3}, to: []int{4, 2, 3}, lacking: []int{2}, down: []int{1}, goesOn: true},
		{name: "the lane shrinks", on: []int{1, 2}, to: []int{2}, lacking: []int{2}},
		{name: "it is alone", on: []int{1}, to: []int{2}, goesOn: true},
		{name: "it is alone without the archive", on: []int{1}, to: []int{2}, irreplaceable: true},
	} {
		g := newGrid(t, 4, 1)
		g.change(onNodes(test.on...), "")
		for _, number := range test.down {
			g.down = append(g.down, journal(number))
		}
		status := g.withHistory(test.lacking...)
		status.Nodes[0].Replicas[0].Irreplaceable = test.irreplaceable
		next, pending, err := Step(g.topology, status, onNodes(test.to...))
		if err != nil || (next != nil) != test.goesOn || strings.Contains(pending, "keeps journal-1") == test.goesOn {
			t.Errorf("%s: got %v, %q, %v", test.name, next.GetLanes(), pending, err)
		}
	}
}

func TestTheLastReplicaWithTheHistoryMayNotStop(t *testing.T) {
	status := newGrid(t, 3, 1).withHistory(2, 3)
	for number, last := range map[int]bool{1: true, 2: false} {
		reasons := MayStop(status, model.NodeID(journal(number)))
		if strings.Contains(strings.Join(reasons, "\n"), "has the history of lane 0") != last {
			t.Errorf("journal-%d: %q", number, reasons)
		}
	}
}

// withHistory is a status in which only those nodes lack the control lane's.
func (g *grid) withHistory(lacking ...int) *reprisev1.GetClusterResponse {
	status := g.status()
	for i, node := range status.Nodes {
		node.Replicas = []*reprisev1.LocalReplica{{LacksHistory: slices.Contains(lacking, i+1)}}
	}
	return status
}

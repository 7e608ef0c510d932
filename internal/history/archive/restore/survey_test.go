package restore

import (
	"math/bits"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane"
)

// surveyOf has the answers of the started nodes, of which the lost are empty. Bit i stands for the topology's node i.
func surveyOf(topology *journalpb.Topology, started, lost uint) survey {
	s := survey{topology: topology, answers: map[uint32]*historypb.StandResponse{}}
	for i, node := range topology.Nodes {
		if started>>i&1 == 0 {
			continue
		}
		a := &historypb.StandResponse{Node: node.Id, Run: 1, Lanes: map[uint32]*historypb.LaneStanding{}}
		for id, config := range topology.Lanes {
			if lost>>i&1 == 0 && slices.Contains(config.Replicas, node.Id) {
				a.Lanes[uint32(id)] = &historypb.LaneStanding{Last: &historypb.EntryId{Term: 1, Index: 9}}
			}
		}
		s.answers[node.Id] = a
	}
	return s
}

// Every order of starting passes through some of these sets of started nodes.
func TestNoOrderOfStartingLetsEmptyNodesDecide(t *testing.T) {
	inForce, _ := rules.For(model.Semantics)
	for _, shape := range [][2]int{{3, 3}, {4, 3}, {5, 3}, {6, 3}, {5, 5}, {6, 5}} {
		var nodes []*journalpb.JournalNode
		for i := range shape[0] {
			nodes = append(nodes, &journalpb.JournalNode{Id: uint32(model.NodeOf(model.Journal, i+1))})
		}
		topology, all := lane.FirstTopology(nodes, 2, shape[1], inForce), uint(1)<<len(nodes)-1
		for lost := range all + 1 {
			if obstacle, silent := surveyOf(topology, all, lost).obstacle(); obstacle != "" || len(silent) > 0 {
				t.Fatalf("%v, lost %b: with every node started, %q and %v", shape, lost, obstacle, silent)
			}
			for started := range all {
				s := surveyOf(topology, started, lost)
				obstacle, silent := s.obstacle()
				for id, config := range topology.Lanes {
					var replicas uint
					for _, node := range config.Replicas {
						replicas |= 1 << (model.NodeID(node).Number() - 1)
					}
					late, empty := replicas&^started, bits.OnesCount(replicas&started&lost)
					switch {
					case late == 0 || obstacle != "":
					case len(silent) == 0:
						t.Fatalf("%v, lost %b, started %b: no time is given to a replica of lane %d", shape, lost, started, id)
					case s.best(id) == nil || 2*empty > shape[1]:
						t.Fatalf("%v, lost %b, started %b: lane %d would go on without a survivor", shape, lost, started, id)
					}
				}
			}
		}
	}
}

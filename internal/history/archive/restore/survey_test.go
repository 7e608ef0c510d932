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
	"github.com/reprise-grid/reprise/test/knownbug"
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

// shapes holds numbers of journal nodes and of replicas.
var shapes = [][2]int{{3, 3}, {4, 3}, {5, 3}, {6, 3}, {5, 5}, {6, 5}}

// topologyOf also returns the set of all its nodes.
func topologyOf(shape [2]int) (*journalpb.Topology, uint) {
	var nodes []*journalpb.JournalNode
	for i := range shape[0] {
		nodes = append(nodes, &journalpb.JournalNode{Id: uint32(model.NodeOf(model.Journal, i+1))})
	}
	return lane.FirstTopology(nodes, 2, shape[1], rules.Latest()), 1<<len(nodes) - 1
}

func replicasIn(config *journalpb.LaneConfig) (replicas uint) {
	for _, node := range config.Replicas {
		replicas |= 1 << (model.NodeID(node).Number() - 1)
	}
	return replicas
}

// Every order of starting passes through some of these sets of started nodes.
func TestNoOrderOfStartingLetsEmptyNodesDecide(t *testing.T) {
	for _, shape := range shapes {
		topology, all := topologyOf(shape)
		for lost := range all + 1 {
			if obstacle, silent := surveyOf(topology, all, lost).obstacle(); obstacle != "" || len(silent) > 0 {
				t.Fatalf("%v, lost %b: with every node started, %q and %v", shape, lost, obstacle, silent)
			}
			for started := range all {
				s := surveyOf(topology, started, lost)
				obstacle, silent := s.obstacle()
				for id, config := range topology.Lanes {
					replicas := replicasIn(config)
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

func TestASurvivorIsWaitedForHoweverLateItStarts(t *testing.T) {
	for _, shape := range shapes {
		topology, all := topologyOf(shape)
		for lost := range all + 1 {
			if !slices.ContainsFunc(topology.Lanes, func(l *journalpb.LaneConfig) bool { return 2*bits.OnesCount(replicasIn(l)&lost) > shape[1] }) {
				continue
			}
			for started := range all {
				if obstacle, _ := surveyOf(topology, started, lost).obstacle(); obstacle != "" {
					continue
				}
				for id, config := range topology.Lanes {
					// A majority of logs holds all that was committed.
					if left := replicasIn(config) &^ lost; left&^started != 0 && 2*bits.OnesCount(left&started) < shape[1] {
						t.Fatalf("%v, lost %b, started %b: lane %d would go on without what may be its best log", shape, lost, started, id)
					}
				}
			}
		}
	}
}

func TestABareLostMajorityNeedsOnlyAMajorityStarted(t *testing.T) {
	for _, shape := range shapes {
		topology, all := topologyOf(shape)
		for _, config := range topology.Lanes {
			for lost := range all {
				if lost&^replicasIn(config) != 0 || bits.OnesCount(lost) != shape[1]/2+1 {
					continue
				}
				if obstacle, _ := surveyOf(topology, all&^lost|lost&-lost, lost).obstacle(); obstacle != "" {
					t.Fatalf("%v, lost %b, of which the first is started: %s", shape, lost, obstacle)
				}
			}
		}
	}
}

// One disk is lost, one is behind, and the third is late. That looks just like two that are lost.
func TestALossThatIsAcceptedInErrorWaitsForTheBestLog(t *testing.T) {
	knownbug.Fails(t, `goes on without`)
	topology, _ := topologyOf([2]int{3, 3})
	if obstacle, silent := surveyOf(topology, 0b011, 0b001).obstacle(); obstacle == "" {
		t.Fatalf("after %s, the plan goes on without %s", patience, names(silent))
	}
}

package restore

import (
	"math/bits"
	"slices"
	"strings"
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
				a.Lanes[uint32(id)] = &historypb.LaneStanding{Last: &historypb.EntryId{Term: 1, Index: 9}, Commit: 8}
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
		nodes = append(nodes, &journalpb.JournalNode{Id: uint32(model.NodeOf(model.Journal, i+1)), ApiAddress: model.NodeOf(model.Journal, i+1).String()})
	}
	return lane.FirstTopology(nodes, 2, shape[1], rules.Latest()), 1<<len(nodes) - 1
}

func replicasIn(config *journalpb.LaneConfig) (replicas uint) {
	for _, node := range config.Replicas {
		replicas |= 1 << (model.NodeID(node).Number() - 1)
	}
	return replicas
}

// declare has the first node that answers say that those are lost.
func (s survey) declare(lost uint) survey {
	for i, node := range s.topology.Nodes {
		if started := s.those(undecided); lost>>i&1 != 0 && len(started) > 0 {
			s.answers[started[0]].Lost = append(s.answers[started[0]].Lost, node.Id)
		}
	}
	return s
}

// Every order of starting passes through some of these sets of started nodes.
func TestNoOrderOfStartingLetsEmptyNodesDecide(t *testing.T) {
	for _, shape := range shapes {
		topology, all := topologyOf(shape)
		for lost := range all + 1 {
			for started := range all + 1 {
				if obstacle := surveyOf(topology, started, lost).obstacle(); (obstacle == "") != (started == all) {
					t.Fatalf("%v, lost %b, started %b: %q", shape, lost, started, obstacle)
				}
			}
		}
	}
}

func TestASurvivorIsWaitedForHoweverLateItStarts(t *testing.T) {
	for _, shape := range shapes {
		topology, all := topologyOf(shape)
		for lost := range all + 1 {
			for started := range all {
				short := slices.ContainsFunc(topology.Lanes, func(l *journalpb.LaneConfig) bool { return 2*bits.OnesCount(replicasIn(l)&started) < shape[1] })
				if obstacle := surveyOf(topology, started, lost).declare(lost).obstacle(); (obstacle == "") != (started|lost == all && !short) {
					t.Fatalf("%v, declared lost %b, started %b: %q", shape, lost, started, obstacle)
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
				if obstacle := surveyOf(topology, all&^lost|lost&-lost, lost).declare(lost).obstacle(); obstacle != "" {
					t.Fatalf("%v, lost %b, of which the first is started: %s", shape, lost, obstacle)
				}
			}
		}
	}
}

// One disk is lost, one is behind, and the third is late. That looks just like two that are lost.
func TestALossThatIsAcceptedInErrorWaitsForTheBestLog(t *testing.T) {
	topology, _ := topologyOf([2]int{3, 3})
	if obstacle := surveyOf(topology, 0b011, 0b001).obstacle(); !strings.Contains(obstacle, "waiting for journal-3") {
		t.Fatalf("the plan goes on without journal-3: %q", obstacle)
	}
}

// Of six nodes, lane 0 has the first three, lane 1 the third to fifth, and lane 2 the last two and the first.
func TestOnlyLanesThatMayHaveLostEntriesAreSetBack(t *testing.T) {
	topology, all := topologyOf([2]int{6, 3})
	for name, test := range map[string]struct {
		lost   uint
		change func(survey, *historypb.RecoveryPlan)
		want   []bool
	}{
		"a lost majority":    {0b001100, func(survey, *historypb.RecoveryPlan) {}, []bool{false, true, false}},
		"a lane that is cut": {0b001100, func(_ survey, p *historypb.RecoveryPlan) { p.Lanes[2].Kept = nil }, []bool{false, true, true}},
		"a plan that broke off": {0b001100, func(s survey, _ *historypb.RecoveryPlan) {
			s.answers[topology.Nodes[5].Id].LastPlan = &historypb.RecoveryPlan{Term: 2}
		}, []bool{true, true, false}},
		"no loss that shows": {0b000100, func(survey, *historypb.RecoveryPlan) {}, []bool{true, false, false}},
		"an old copy": {0b000100, func(s survey, _ *historypb.RecoveryPlan) {
			s.answers[topology.Nodes[3].Id].Lanes[1] = &historypb.LaneStanding{Last: &historypb.EntryId{Term: 1, Index: 5}}
		}, []bool{false, true, false}},
	} {
		s := surveyOf(topology, all, test.lost)
		plan, _, err := draft(s, backup{})
		if err != nil {
			t.Fatal(err)
		}
		for _, lane := range plan.Lanes {
			lane.Kept = lane.Best
		}
		test.change(s, plan)
		s.markSetBack(plan)
		for i, lane := range plan.Lanes {
			if lane.SetBack != test.want[i] {
				t.Errorf("%s: lane %d is set back: %t", name, i, lane.SetBack)
			}
		}
	}
}

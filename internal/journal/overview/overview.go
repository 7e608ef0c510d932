// Package overview sums up a survey of a cluster for its operator: what loss it would survive, and its problems by cause.
package overview

import (
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/lane/placement"
	"github.com/reprise-grid/reprise/internal/journal/reshape"
	"github.com/reprise-grid/reprise/internal/journal/zones"
)

// survey is a status, with its nodes by name.
type survey struct {
	*reprisev1.GetClusterResponse
	nodes map[string]*reprisev1.NodeStatus
	// zoned has each zone's journal nodes and workers, less the drained ones. Those of no zone are under "".
	zoned map[string][]string
}

// Add fills in a status's causes, and if it lists the nodes, its tolerance and warnings.
func Add(status *reprisev1.GetClusterResponse) {
	s := survey{status, map[string]*reprisev1.NodeStatus{}, map[string][]string{}}
	for _, node := range status.Nodes {
		if s.nodes[node.Node] = node; !node.Drained && (Role(node) == model.Journal || Role(node) == model.Worker) {
			s.zoned[node.Zone] = append(s.zoned[node.Zone], node.Node)
		}
		if warning := reshape.DiskWarning(node); warning != "" {
			s.Warnings = append(s.Warnings, warning)
		}
	}
	if len(s.Nodes) > 0 && !s.CutOff {
		s.Tolerance = s.tolerance()
		s.warnOfZones()
		for _, node := range s.Nodes {
			node.Handover = s.handover(node)
		}
	}
	for _, lane := range s.Lanes {
		s.Warnings = append(s.Warnings, reshape.SlowWorkers(lane)...)
	}
	s.judgeStorage()
	s.Causes = s.causes()
}

// Role returns that of a listed node.
func Role(node *reprisev1.NodeStatus) model.Role {
	id, _ := model.ParseNode(node.GetNode()) // Names come from certificates.
	return id.Role()
}

func (s survey) tally(nodes []string) zones.Tally {
	tally := zones.Tally{}
	for _, node := range nodes {
		tally[s.nodes[node].GetZone()]++
	}
	return tally
}

func (s survey) warnOfZones() {
	names := s.zoneNames()
	if len(names) == 0 {
		return
	}
	if strays := s.zoned[""]; len(strays) > 0 {
		s.Warnings = append(s.Warnings, fmt.Sprintf("no zone is known for %s, and such a node is used last and counts as lost with any; "+
			"run `reprise cluster zone ZONE NODE...`", NodeList(strays)))
	}
	if crowded := reshape.Crowded(s.GetClusterResponse); len(crowded) > 0 {
		s.Warnings = append(s.Warnings, fmt.Sprintf("one zone has half or more of the replicas of %s; "+
			"`reprise cluster balance` spreads them, if other zones have journal nodes to take them", LaneList(crowded)))
	}
}

// handover says what has become of the copies of a worker that is down.
func (s survey) handover(worker *reprisev1.NodeStatus) string {
	if worker.Up || len(worker.Lanes) == 0 {
		return ""
	}
	var short []uint32
	for _, lane := range s.Lanes {
		if slices.Contains(worker.Lanes, lane.Lane) && (lane.Leader == "" ||
			slices.ContainsFunc(lane.Shards, func(shard *reprisev1.ShardStatus) bool { return len(s.copies(shard)) < placement.Copies })) {
			short = append(short, lane.Lane)
		}
	}
	if len(short) > 0 {
		return fmt.Sprintf("served %s, and its copies in %s have yet to be replaced", LaneList(worker.Lanes), LaneList(short))
	}
	return fmt.Sprintf("served %s, and its copies have moved to other workers", LaneList(worker.Lanes))
}

// Place is a role in a zone.
type Place struct {
	Zone string
	Role model.Role
}

// Headcount is of nodes that are not drained.
type Headcount struct{ Ready, All int }

// Census counts the nodes of each place.
func Census(status *reprisev1.GetClusterResponse) map[Place]Headcount {
	counts := map[Place]Headcount{}
	for _, node := range status.Nodes {
		place := Place{node.Zone, Role(node)}
		if n := counts[place]; !node.Drained {
			if n.All++; node.Ready {
				n.Ready++
			}
			counts[place] = n
		}
	}
	return counts
}

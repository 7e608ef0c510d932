package lane

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// mostFollowed is about how many lanes a node can follow for the work of leading one.
const mostFollowed = 3

// FirstTopology spreads the control lane and that many data lanes over the nodes, as a cluster founded under those rules has them.
func FirstTopology(nodes []*journalpb.JournalNode, lanes, replicas int, founding rules.Set) *journalpb.Topology {
	t := &journalpb.Topology{Version: 1, Nodes: nodes, Semantics: founding.Version()}
	// Each node leads and follows an even share. With nodes to spare, lanes overlap less.
	stride := min(max(1, len(nodes)/(lanes+1)), replicas)
	place := func(lane, i int) int { return (lane*stride + i) % len(nodes) }
	// With more, the grid's hosts and the leaders, which work hardest, do nothing else.
	if followers := len(nodes) - replicas - lanes; founding.SparesLeaders() && followers >= max(replicas-1, lanes*(replicas-1)/mostFollowed) {
		place = func(lane, i int) int {
			switch {
			case lane == int(model.ControlLane):
				return i
			case i == 0:
				return replicas + lane - 1
			}
			return replicas + lanes + ((lane-1)*(replicas-1)+i-1)%followers
		}
	}
	for lane := range lanes + 1 {
		config := &journalpb.LaneConfig{}
		for i := range min(replicas, len(nodes)) {
			config.Replicas = append(config.Replicas, nodes[place(lane, i)].Id)
		}
		config.Founders = config.Replicas
		t.Lanes = append(t.Lanes, config)
	}
	return t
}

// NextTopology checks that wanted can follow current, and fills in what a
// change cannot choose. A new lane begins after that epoch.
func NextTopology(current, wanted *journalpb.Topology, epoch model.Epoch) (*journalpb.Topology, error) {
	switch {
	case wanted.GetVersion() != current.Version+1:
		return nil, errors.New("the topology has changed meanwhile; try again")
	case len(wanted.Lanes) < len(current.Lanes):
		return nil, errors.New("lanes cannot be removed, since their cells stay with them")
	case len(wanted.Lanes) > model.MaxLanes+1:
		return nil, fmt.Errorf("a cluster has at most %d data lanes", model.MaxLanes)
	}
	next := proto.CloneOf(wanted)
	next.Semantics = current.Semantics
	for i, lane := range next.Lanes {
		if len(lane.Replicas) == 0 || len(slices.Compact(slices.Sorted(slices.Values(lane.Replicas)))) != len(lane.Replicas) {
			return nil, fmt.Errorf("lane %d needs one or more replicas, all different", i)
		}
		for _, id := range lane.Replicas {
			if !slices.ContainsFunc(next.Nodes, func(n *journalpb.JournalNode) bool { return n.Id == id }) {
				return nil, fmt.Errorf("lane %d names %s, which is not a journal node of the cluster", i, model.NodeID(id))
			}
		}
		next.Lanes[i] = &journalpb.LaneConfig{Replicas: lane.Replicas, Founders: lane.Replicas, FoundingRuns: lane.FoundingRuns, AfterEpoch: uint64(epoch)}
		if i < len(current.Lanes) {
			next.Lanes[i] = withReplicas(current.Lanes[i], lane)
		}
	}
	return next, nil
}

// gridHosts are the nodes that may run the grid. One that is leaving the control lane does until its successor has caught up.
func gridHosts(t *journalpb.Topology) []model.NodeID {
	control := t.Lanes[model.ControlLane]
	hosts := nodeIDs(control.Replicas)
	for _, leaver := range Leavers(control) {
		if !slices.Contains(t.Removed, leaver) {
			hosts = append(hosts, model.NodeID(leaver))
		}
	}
	return hosts
}

// Leavers lists the nodes that a lane no longer wants, and that may still be its voters.
func Leavers(config *journalpb.LaneConfig) []uint32 {
	leavers := slices.Compact(slices.Sorted(slices.Values(append([]uint32{config.Leaving}, config.StillLeaving...))))
	return slices.DeleteFunc(leavers, func(id uint32) bool { return id == 0 || slices.Contains(config.Replicas, id) })
}

func withReplicas(current, wanted *journalpb.LaneConfig) *journalpb.LaneConfig {
	next, replicas := proto.CloneOf(current), wanted.Replicas
	next.StillLeaving = wanted.StillLeaving
	next.Replicas, next.Moved = replicas, current.Moved || len(replicas) != len(current.Replicas)
	for _, id := range current.Replicas {
		if !slices.Contains(replicas, id) {
			next.Leaving, next.Moved = id, true
		}
	}
	return next
}

// tellRemovedAgents names them all, so that those removed under earlier rules are freed when the rules change.
func (c *controlDuties) tellRemovedAgents() {
	agents := slices.DeleteFunc(slices.Clone(c.topology.Removed), func(id uint32) bool { return model.NodeID(id).Role() != model.Agent })
	if len(agents) > 0 {
		c.control(&journalpb.Control{Kind: &journalpb.Control_RemovedAgents{RemovedAgents: &journalpb.RemovedAgents{Nodes: agents}}})
	}
}

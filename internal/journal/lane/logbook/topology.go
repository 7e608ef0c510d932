package logbook

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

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

// Leavers lists the nodes that a lane no longer wants, and that may still be its voters.
func Leavers(config *journalpb.LaneConfig) []uint32 {
	leavers := slices.Compact(slices.Sorted(slices.Values(append([]uint32{config.Leaving}, config.StillLeaving...))))
	return slices.DeleteFunc(leavers, func(id uint32) bool { return id == 0 || slices.Contains(config.Replicas, id) })
}

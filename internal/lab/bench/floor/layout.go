package floor

import (
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// Layout says which stations play which parts. Each is named by its address.
type Layout struct {
	// Lanes are the data lanes.
	Lanes    []Lane
	Gateways []string
}

// Lane is one data lane.
type Lane struct {
	Leader    string
	Followers []string
	// Shards has the workers of each.
	Shards [][]string
}

// LayoutOf copies a cluster's layout, given its journal nodes and a way to find the station on a node's machine.
func LayoutOf(status *reprisev1.GetClusterResponse, journals []string, stationOf func(node string) (string, error)) (l Layout, err error) {
	stations := func(nodes ...string) []string {
		addresses := make([]string, len(nodes))
		for i := 0; i < len(nodes) && err == nil; i++ {
			addresses[i], err = stationOf(nodes[i])
		}
		return addresses
	}
	l.Gateways = stations(journals...)
	for _, of := range status.Lanes[1:] {
		lane := Lane{Leader: stations(of.Leader)[0]}
		for _, replica := range of.Replicas {
			if replica.Node != of.Leader && !replica.Learner {
				lane.Followers = append(lane.Followers, stations(replica.Node)...)
			}
		}
		for _, shard := range of.Shards {
			if len(shard.Workers) >= vouches {
				lane.Shards = append(lane.Shards, stations(shard.Workers...))
			}
		}
		if len(lane.Shards) == 0 {
			return l, fmt.Errorf("no shard of lane %d has two copies", of.Lane)
		}
		l.Lanes = append(l.Lanes, lane)
	}
	return l, err
}

// peers returns, for every station, those that it dials. Followers and workers answer on the leader's connection.
func (l *Layout) peers() map[string][]string {
	peers := map[string][]string{}
	for _, lane := range l.Lanes {
		for _, gateway := range l.Gateways {
			peers[gateway] = append(peers[gateway], lane.Leader)
		}
		others := slices.Concat(l.Gateways, lane.Followers, slices.Concat(lane.Shards...))
		for _, other := range others {
			peers[other] = slices.Clip(peers[other]) // It takes part, even if it dials nobody.
		}
		peers[lane.Leader] = append(peers[lane.Leader], others...)
	}
	return peers
}

package gateway

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/overview"
	"github.com/reprise-grid/reprise/internal/journal/reshape"
	"github.com/reprise-grid/reprise/internal/journal/zones"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// statusWait is how long a journal node has to describe itself.
const statusWait = 800 * time.Millisecond

// askNodes returns what the journal nodes say of themselves, and of the nodes that report to them.
func (g *Gateway) askNodes(ctx context.Context, topology *journalpb.Topology) []*reprisev1.NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, statusWait)
	defer cancel()
	answers := make([]*meshpb.NodeStatuses, len(topology.Nodes))
	var asking sync.WaitGroup
	for i, node := range topology.Nodes {
		asking.Go(func() {
			answer, _ := g.node.Call(ctx, actor.Addr{Node: model.NodeID(node.Id), Port: actor.PortMonitor}, &meshpb.GetNodeStatuses{})
			answers[i], _ = answer.(*meshpb.NodeStatuses)
		})
	}
	asking.Wait()

	var nodes []*reprisev1.NodeStatus
	lastSaid := map[string]*reprisev1.NodeStatus{}
	for _, answer := range answers {
		for _, other := range answer.GetOthers() {
			if overview.Role(other) == model.Journal {
				lastSaid[other.Node] = other
			} else {
				nodes = append(nodes, other)
			}
		}
	}
	for i, node := range topology.Nodes {
		name := model.NodeID(node.Id).String()
		own := cmp.Or(answers[i].GetOwn(), lastSaid[name], &reprisev1.NodeStatus{Node: name})
		own.ApiAddress, own.MeshAddress = node.ApiAddress, node.MeshAddress
		nodes = append(nodes, own)
	}
	return nodes
}

// addNodes lists each member once, as last heard of, and adds what they know to the lanes.
func addNodes(status *reprisev1.GetClusterResponse, topology *journalpb.Topology, heard []*reprisev1.NodeStatus) {
	for _, lane := range status.Lanes {
		for _, shard := range lane.Shards {
			for _, worker := range shard.Workers {
				heard = append(heard, &reprisev1.NodeStatus{Node: worker})
			}
		}
	}
	latest := map[model.NodeID]*reprisev1.NodeStatus{}
	for _, node := range heard {
		id, err := model.ParseNode(node.Node)
		if err == nil && !slices.Contains(topology.Removed, uint32(id)) && (latest[id] == nil || fresher(node, latest[id])) {
			latest[id] = node
		}
	}
	for _, id := range slices.Sorted(maps.Keys(latest)) {
		node := latest[id]
		node.Ready, node.Drained = node.Ready && node.Up, slices.Contains(topology.Drained, uint32(id))
		node.Leased = reshape.Leased(topology, uint32(id))
		if node.Zone = zones.OfWorker(topology, uint32(id), node.Zone); !node.Up {
			node.Copies = 0
		}
		status.Nodes = append(status.Nodes, node)
		for _, replica := range node.Replicas {
			if id.Role() == model.Journal && int(replica.Lane) < len(status.Lanes) {
				lane := status.Lanes[replica.Lane]
				lane.ArchivedEpoch = max(lane.ArchivedEpoch, replica.ArchivedEpoch)
			}
		}
	}
}

func mostAreUp(replicas []string, nodes []*reprisev1.NodeStatus) bool {
	up := 0
	for _, replica := range replicas {
		if slices.ContainsFunc(nodes, func(node *reprisev1.NodeStatus) bool { return node.Node == replica && node.Up }) {
			up++
		}
	}
	return 2*up > len(replicas)
}

func findsHealthy(lane *reprisev1.LaneStatus, node *reprisev1.NodeStatus) bool {
	return slices.ContainsFunc(lane.Replicas, func(r *reprisev1.ReplicaStatus) bool { return r.Node == node.Node && r.Healthy })
}

// judge adds a node's problems. Only silence towards a node that is with the majority shows that it is down.
func (g *Gateway) judge(status *reprisev1.GetClusterResponse, node *reprisev1.NodeStatus) {
	serves := slices.ContainsFunc(status.Lanes, func(lane *reprisev1.LaneStatus) bool { return findsHealthy(lane, node) })
	if node.Up || node.Drained || !serves && !status.CutOff {
		status.Problems = append(status.Problems, reshape.NodeProblems(node)...)
		return
	}
	advice := "start it if it is down, or check the network between them"
	if serves {
		advice = "it serves its lanes, so check the network between them"
	}
	status.Unreached = append(status.Unreached, node.Node)
	status.Problems = append(status.Problems, fmt.Sprintf("%s does not answer %s; %s", node.Node, g.node.ID(), advice))
}

func fresher(a, b *reprisev1.NodeStatus) bool {
	if a.Up != b.Up {
		return a.Up
	}
	return a.StartedAt.AsTime().After(b.StartedAt.AsTime())
}

// addNames asks the grid, which alone knows of an agent that has long been silent.
func (g *Gateway) addNames(ctx context.Context, status *reprisev1.GetClusterResponse) error {
	answer, err := g.uplink.Query(ctx, &journalpb.Query{Kind: &journalpb.Query_Agents{Agents: true}})
	if err != nil {
		return err
	}
	topology, names := g.uplink.Topology(), new(reprisev1.NodeNames)
	known := []model.NodeID{model.NodeOf(model.Worker, g.foundingWorkers)}
	for _, id := range slices.Sorted(maps.Keys(answer.Agents)) {
		known = append(known, model.NodeID(id))
		if provider := answer.Agents[id]; provider != "" && !slices.Contains(topology.Removed, id) {
			names.Agents = append(names.Agents, &reprisev1.ProviderAgent{Node: model.NodeID(id).String(), Provider: provider})
		}
	}
	for _, id := range slices.Sorted(maps.Values(reshape.LastNames(topology, status, known...))) {
		names.Last = append(names.Last, id.String())
	}
	status.Names = names
	return nil
}

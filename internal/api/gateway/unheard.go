package gateway

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/overview"
)

// unheard warns of the workers and agents that only the journal or the configuration knows of, as after an upgrade or a restore. A drill does without
// them, so they are no problem. An agent need not report, so its devices speak for it.
func (g *Gateway) unheard(ctx context.Context, status *reprisev1.GetClusterResponse) (warnings []string) {
	topology := g.uplink.Topology()
	const advice = "start it, or remove it with `reprise cluster remove`"
	for _, id := range g.unheardWorkers(topology, status) {
		known := "has joined"
		if id.Number() <= g.foundingWorkers {
			known = "is in the configuration"
		}
		warnings = append(warnings, fmt.Sprintf("%s %s, but has not reported; %s", id, known, advice))
	}
	ctx, cancel := context.WithTimeout(ctx, statusWait/2)
	defer cancel()
	// A grid that does not answer is a problem of its own.
	answer, _ := g.uplink.Query(ctx, &journalpb.Query{Kind: &journalpb.Query_Agents{Agents: true}})
	agents := maps.Clone(answer.GetAgents())
	if maps.DeleteFunc(agents, func(id uint32, provider string) bool {
		return provider == "" || !missing(topology, status, model.NodeID(id))
	}); len(agents) > 0 {
		answer, err := g.uplink.Query(ctx, &journalpb.Query{Kind: &journalpb.Query_Devices{Devices: new(reprisev1.ListDevicesRequest)}})
		for _, id := range slices.Sorted(maps.Keys(agents)) {
			if err == nil && !slices.ContainsFunc(answer.Devices, func(d *reprisev1.Device) bool { return d.Provider == agents[id] && !d.Down }) {
				warnings = append(warnings, fmt.Sprintf("%s has not reported, and every device of %s is down; %s", model.NodeID(id), agents[id], advice))
			}
		}
	}
	return overview.Fold(warnings)
}

// unheardWorkers lists those that are configured or have joined, and that no journal node remembers.
func (g *Gateway) unheardWorkers(topology *journalpb.Topology, status *reprisev1.GetClusterResponse) (workers []model.NodeID) {
	for i := range g.foundingWorkers {
		workers = append(workers, model.NodeOf(model.Worker, i+1))
	}
	for _, joined := range topology.Joined {
		workers = append(workers, model.NodeID(joined.Node))
	}
	return slices.DeleteFunc(workers, func(id model.NodeID) bool { return id.Role() != model.Worker || !missing(topology, status, id) })
}

func missing(topology *journalpb.Topology, status *reprisev1.GetClusterResponse, id model.NodeID) bool {
	name := id.String()
	return !slices.Contains(topology.Removed, uint32(id)) && !slices.ContainsFunc(status.Nodes, func(n *reprisev1.NodeStatus) bool { return n.Node == name })
}

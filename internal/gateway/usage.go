package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/actor"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/model"
)

// usageWait is how long a node has to report its usage.
const usageWait = 500 * time.Millisecond

// ListNodeUsage asks every journal node, and every worker that runs a shard, what it has used.
func (g *Gateway) ListNodeUsage(ctx context.Context, _ *connect.Request[reprisev1.ListNodeUsageRequest]) (*connect.Response[reprisev1.ListNodeUsageResponse], error) {
	if err := operatorOnly(ctx, "list the nodes' usage"); err != nil {
		return nil, err
	}
	status, err := g.GetCluster(ctx, connect.NewRequest(&reprisev1.GetClusterRequest{}))
	if err != nil {
		return nil, err
	}
	known := map[model.NodeID]bool{}
	for _, journal := range g.uplink.Topology().Nodes {
		known[model.NodeID(journal.Id)] = true
	}
	for _, lane := range status.Msg.Lanes {
		for _, shard := range lane.Shards {
			for _, name := range shard.Workers {
				if worker, err := model.ParseNode(name); err == nil {
					known[worker] = true
				}
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, usageWait)
	defer cancel()
	usages := make([]*reprisev1.NodeUsage, len(known))
	var asking sync.WaitGroup
	for i, id := range slices.Sorted(maps.Keys(known)) {
		asking.Go(func() {
			answer, _ := g.node.Call(ctx, actor.Addr{Node: id, Port: actor.PortUsage}, &meshpb.GetUsage{})
			usages[i], _ = answer.(*reprisev1.NodeUsage)
		})
	}
	asking.Wait()
	return respond(&reprisev1.ListNodeUsageResponse{Nodes: slices.DeleteFunc(usages, func(u *reprisev1.NodeUsage) bool { return u == nil })}, nil)
}

package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// usageWait is how long a node has to report its usage.
const usageWait = 500 * time.Millisecond

// ListNodeUsage asks every journal node and worker what it has used.
func (g *Gateway) ListNodeUsage(ctx context.Context, _ *connect.Request[reprisev1.ListNodeUsageRequest]) (*connect.Response[reprisev1.ListNodeUsageResponse], error) {
	if err := operatorOnly(ctx, "list the nodes' usage"); err != nil {
		return nil, err
	}
	status, err := g.GetCluster(ctx, connect.NewRequest(&reprisev1.GetClusterRequest{WithNodes: true}))
	if err != nil {
		return nil, err
	}
	// Workers do not listen, and only the control replicas are sure to have a link to each.
	relay, err := model.ParseNode(status.Msg.Lanes[model.ControlLane].Leader)
	if err != nil {
		relay = model.NodeID(g.uplink.Topology().Lanes[model.ControlLane].Replicas[0])
	}
	ctx, cancel := context.WithTimeout(ctx, usageWait)
	defer cancel()
	usages := make([]*reprisev1.NodeUsage, len(status.Msg.Nodes))
	var asking sync.WaitGroup
	for i, node := range status.Msg.Nodes {
		id, err := model.ParseNode(node.Node)
		if err != nil || id.Role() == model.Agent || id.Role() == model.Runner {
			continue
		}
		to, question := id, &meshpb.GetUsage{}
		if id.Role() == model.Worker {
			to, question.Worker = relay, uint32(id)
		}
		asking.Go(func() {
			answer, _ := g.node.Call(ctx, actor.Addr{Node: to, Port: actor.PortUsage}, question)
			usages[i], _ = answer.(*reprisev1.NodeUsage)
		})
	}
	asking.Wait()
	return respond(&reprisev1.ListNodeUsageResponse{Nodes: slices.DeleteFunc(usages, func(u *reprisev1.NodeUsage) bool { return u == nil })}, nil)
}

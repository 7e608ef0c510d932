package gateway

import (
	"context"
	"fmt"
	"sync"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/model"
)

// Checkpoint asks for a checkpoint of the whole grid, and returns its epoch.
func (g *Gateway) Checkpoint(ctx context.Context, _ *connect.Request[reprisev1.CheckpointRequest]) (*connect.Response[reprisev1.CheckpointResponse], error) {
	if err := operatorOnly(ctx, "take a checkpoint"); err != nil {
		return nil, err
	}
	sealed, err := uplink.AskLeader[*meshpb.Sealed](ctx, g.uplink, model.ControlLane, &meshpb.TakeCheckpoint{})
	return respond(&reprisev1.CheckpointResponse{Epoch: sealed.GetEpoch()}, err)
}

// GetCluster returns what the lanes' leaders say of themselves. A lane without one is a problem, not an error.
func (g *Gateway) GetCluster(ctx context.Context, _ *connect.Request[reprisev1.GetClusterRequest]) (*connect.Response[reprisev1.GetClusterResponse], error) {
	lanes := make([]*reprisev1.LaneStatus, len(g.uplink.Topology().Lanes))
	var asking sync.WaitGroup
	for lane := range lanes {
		asking.Go(func() {
			var err error
			if lanes[lane], err = uplink.AskLeader[*reprisev1.LaneStatus](ctx, g.uplink, model.LaneID(lane), &meshpb.GetLaneStatus{}); err != nil {
				lanes[lane] = &reprisev1.LaneStatus{Lane: uint32(lane)}
			}
		})
	}
	sealed, _ := uplink.AskLeader[*meshpb.Sealed](ctx, g.uplink, model.ControlLane, &meshpb.GetSealed{}) // A failure shows as lane 0's.
	asking.Wait()
	response := &reprisev1.GetClusterResponse{
		Epoch: max(sealed.GetEpoch(), g.uplink.Jobs.Epoch()), VerifiedEpoch: sealed.GetChainedEpoch(), Lanes: lanes,
	}
	for _, lane := range lanes {
		if lane.Leader == "" || lane.Lane == 0 && sealed == nil {
			response.Problems = append(response.Problems,
				fmt.Sprintf("lane %d has no leader that %s can reach; check the journal nodes and the network between them", lane.Lane, g.node.ID()))
		}
	}
	response.Problems = append(response.Problems, sealed.GetProblems()...)
	if g.problems != nil {
		response.Problems = append(response.Problems, g.problems()...)
	}
	return respond(response, ctx.Err())
}

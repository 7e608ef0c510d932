package operator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/reshape"
	"github.com/reprise-grid/reprise/internal/journal/upgrade"
)

// DefaultLease leaves time to patch and reboot a machine.
const DefaultLease = reshape.DefaultLease

// AwaitMayStop is LeaseStop for one node and the default time.
func (c Cluster) AwaitMayStop(ctx context.Context, node model.NodeID, allowStall bool) error {
	return c.LeaseStop(ctx, &reprisev1.LeaseStop{Node: node.String(), Lasts: durationpb.New(DefaultLease), AllowStall: allowStall})
}

// LeaseStop waits until the cluster can carry on without a node or a zone, and has granted it a lease to stop.
func (c Cluster) LeaseStop(ctx context.Context, lease *reprisev1.LeaseStop) error {
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	if err := upgrade.Obstacle(status); err != nil {
		return err
	}
	id, _ := model.ParseNode(lease.Node) // The cluster refuses a bad name.
	if err := upgrade.Stranded(status); err != nil && id.Role() != model.Agent && lease.Lasts.AsDuration() != 0 {
		return err
	}
	if id != 0 && id.Role() != model.Journal && !slices.ContainsFunc(status.Nodes, func(n *reprisev1.NodeStatus) bool { return n.Node == lease.Node }) {
		if err := c.CheckName(ctx, id); err != nil {
			return err
		}
	}
	err = c.Change(ctx, &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_LeaseStop{LeaseStop: lease}})
	if err != nil || lease.Lasts.AsDuration() == 0 {
		return err
	}
	// A worker's status is some seconds old, so only a newly finished epoch shows that the others are at work.
	objections := func(status *reprisev1.GetClusterResponse) []string {
		return reshape.MayStop(status, reshape.Stopping(status, lease)...)
	}
	if err := c.await(ctx, objections, objections); err != nil {
		return fmt.Errorf("%w; do not stop it yet, but run this again, or give its lease back with `reprise cluster may-stop --release`", err)
	}
	return nil
}

// PauseRepair keeps the cluster from replacing silent journal nodes for some time. 0 ends a pause.
func (c Cluster) PauseRepair(ctx context.Context, lasts time.Duration) error {
	return c.Change(ctx, &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_PauseRepair{PauseRepair: durationpb.New(lasts)}})
}

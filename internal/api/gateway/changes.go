package gateway

import (
	"cmp"
	"context"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func (g *Gateway) ordersChanges() bool {
	inForce, err := rules.For(g.uplink.Topology().Semantics)
	return err == nil && inForce.OrdersChanges()
}

// changeInOrder saves a change that a later one replaces, with the epoch by which the grid puts them in order.
// If the caller names none, this node reads it. A slow node then learns that its caller has left before it saves anything.
func (g *Gateway) changeInOrder(ctx context.Context, seen uint64, control *journalpb.Control) error {
	now, err := g.uplink.Query(ctx, new(journalpb.Query))
	if err != nil {
		return err
	} else if seen > now.Epoch {
		return invalid("seen_epoch is %d, and the cluster is at epoch %d; take it from ListDevices, or leave it out", seen, now.Epoch)
	}
	if seen == 0 && !g.ordersChanges() {
		return g.control(ctx, control)
	}
	control.SeenEpoch = cmp.Or(seen, now.Epoch)
	saved, err := g.saveControls(ctx, control)
	if err == nil && uint64(saved) >= control.SeenEpoch+grid.ChangeLife {
		return refuse(connect.CodeFailedPrecondition, "this attempt changed nothing, since its seen_epoch is over %d epochs old; "+
			"see what is set now, and ask again with a new one if need be", grid.ChangeLife)
	}
	return err
}

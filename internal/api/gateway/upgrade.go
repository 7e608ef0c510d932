package gateway

import (
	"context"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/rules"
)

// Rules returns those in force, as far as this node has heard.
func (g *Gateway) Rules() rules.Set { return rules.InForce(g.uplink.Topology()) }

// mayChange keeps from maintainers the one change that cannot be taken back.
func mayChange(ctx context.Context, request *reprisev1.ChangeTopologyRequest) error {
	if request.GetFinalize() != nil && access.CallerOf(ctx).Maintainer {
		return access.RefuseToMaintainer("finalize an upgrade")
	}
	return operatorOnly(ctx, "change the topology")
}

package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/cli/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

func TestNodesReportWhatTheirDisksHold(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, local.Shape{Lanes: 1, Workers: 2})
	ctx, cluster := t.Context(), operator.Cluster{API: c.Client}
	c.Start(c.Nodes()...)
	c.Wait(c.Submit(returnsOne, nil))
	must(t, cluster.Revoke(ctx, "agent-7", time.Now(), false))
	historytest.Eventually(t, "every node says what it has saved", func() bool {
		status, err := cluster.Status(ctx)
		return err == nil && len(status.Nodes) == len(c.Nodes()) && !slices.ContainsFunc(status.Nodes, func(n *reprisev1.NodeStatus) bool {
			id, _ := model.ParseNode(n.Node)
			return id.Role() == model.Journal && n.SavedTopologyVersion != status.TopologyVersion || id.Role() == model.Worker && (!n.Witness || n.WitnessUnsaved)
		})
	})
}

package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
	"github.com/reprise-grid/reprise/test/tier"
)

func TestNodesReportWhatTheirDisksHold(t *testing.T) {
	tier.RealClock(t)
	t.Parallel()
	c := nodetest.New(t, local.Shape{Journals: 2, Replicas: 1, Lanes: 1, Workers: 2})
	ctx, cluster := t.Context(), operator.Cluster{API: c.Client}
	c.Start(c.Nodes()...)
	c.Wait(c.Submit(returnsOne, nil))
	must(t, cluster.Drain(ctx, c.Nodes()[1], 0))
	must(t, cluster.Change(ctx, &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Resume{Resume: "journal-2"}}))
	historytest.Eventually(t, "every node says what it has saved", func() bool {
		status, err := cluster.Status(ctx)
		return err == nil && len(status.Nodes) == len(c.Nodes()) && !slices.ContainsFunc(status.Nodes, func(n *reprisev1.NodeStatus) bool {
			id, _ := model.ParseNode(n.Node)
			return id.Role() == model.Journal && n.SavedTopologyVersion != status.TopologyVersion || id.Role() == model.Worker && !n.Witness
		})
	})
	both := &reprisev1.SetReplicas{Nodes: []string{"journal-1", "journal-2"}}
	must(t, cluster.Change(ctx, &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Replicas{Replicas: both}}))
}

func TestAMoveWaitsAMomentForANodeThatIsStarting(t *testing.T) {
	tier.RealClock(t)
	t.Parallel()
	c := nodetest.New(t, local.Shape{Journals: 2, Replicas: 1, Lanes: 1, Workers: 2})
	cluster, spare := operator.Cluster{API: c.Client}, c.Nodes()[1]
	moveTo := func(node string) error {
		to := &reprisev1.SetReplicas{Lane: 1, Nodes: []string{node}}
		return cluster.Change(t.Context(), &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Replicas{Replicas: to}})
	}
	c.Start(c.Nodes()...)
	c.Wait(c.Submit(returnsOne, nil))
	must(t, moveTo("journal-1"))
	c.Stop(spare)
	moved := make(chan error, 1)
	go func() { moved <- moveTo("journal-2") }()
	time.Sleep(1500 * time.Millisecond) // A survey has missed it.
	c.Start(spare)
	must(t, <-moved)
}

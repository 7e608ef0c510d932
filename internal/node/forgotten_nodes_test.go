package node_test

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/cli/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

func TestADeadAgentIsStillListedAfterTheJournalNodesRestart(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, local.Shape{Lanes: 1, Providers: []string{"alpha"}})
	cluster, journals := operator.Cluster{API: c.Client}, nodes(model.Journal, 1, 2, 3)
	lists := func(status *reprisev1.GetClusterResponse) bool {
		return slices.ContainsFunc(status.GetNodes(), func(node *reprisev1.NodeStatus) bool { return node.Node == "agent-1" })
	}
	c.Start(c.Nodes()...)
	historytest.Eventually(t, "the agent to be listed", func() bool {
		status, _ := cluster.Status(t.Context())
		return lists(status)
	})
	c.Stop(config.ID("agent-1"))
	c.Stop(journals...)
	c.Start(journals...)
	var status *reprisev1.GetClusterResponse
	historytest.Eventually(t, "a majority", func() bool {
		status, _ = cluster.Status(t.Context())
		return status != nil && !status.CutOff
	})
	if !lists(status) {
		t.Error("agent-1 is forgotten")
	}
}

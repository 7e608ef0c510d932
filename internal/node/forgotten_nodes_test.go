package node_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
	"github.com/reprise-grid/reprise/test/tier"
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

// An earlier release kept no roll, and a configuration names workers that need never run. So it is a warning, and no problem.
func TestAWorkerThatStaysDownAfterAnUpgradeIsMissed(t *testing.T) {
	tier.RealClock(t)
	t.Parallel()
	c := nodetest.New(t, local.Shape{Journals: 1, Lanes: 1, Workers: 3})
	cluster := operator.Cluster{API: c.Client}
	c.Start(c.Nodes()...)
	must(t, cluster.AwaitHealthy(t.Context()))
	c.Stop(c.Nodes()...)
	must(t, os.Remove(filepath.Join(c.DataDir(config.ID("journal-1")), "roll")))
	c.Start(config.ID("journal-1"), config.ID("worker-1"), config.ID("worker-2"))
	c.Wait(c.Submit(returnsOne, nil))
	status, err := cluster.Status(t.Context())
	must(t, err)
	if warnings := strings.Join(status.Warnings, "\n"); strings.Count(warnings, "has not reported") != 1 || !strings.Contains(warnings, "worker-3 is in the configuration") {
		t.Errorf("worker-3 alone should be missed: %q", status.Warnings)
	}
}

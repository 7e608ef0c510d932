package node_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

// Without a majority no schedule comes, as when one is too large to send.
func TestAnAgentThatNeverTakesChargeIsAProblem(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	c := nodetest.New(t, local.Shape{Lanes: 1, Providers: []string{"alpha"}})
	cluster, first := operator.Cluster{API: c.Client}, []model.NodeID{config.ID("journal-1"), config.ID("agent-1")}
	c.Start(nodes(model.Journal, 1, 2, 3)...)
	c.Stop(c.Nodes()...)
	c.Start(first...)
	historytest.Eventually(t, "the agent to be named", func() bool {
		status, _ := cluster.Status(ctx)
		return slices.ContainsFunc(status.GetProblems(), func(problem string) bool {
			return strings.HasPrefix(problem, "agent-1: its schedule has not advanced") && strings.Contains(problem, "in charge")
		})
	})
	c.Start(slices.DeleteFunc(c.Nodes(), func(id model.NodeID) bool { return slices.Contains(first, id) })...)
	if err := cluster.AwaitHealthy(ctx); err != nil {
		t.Fatal(err)
	}
}

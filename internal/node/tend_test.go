package node_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
	"github.com/reprise-grid/reprise/test/tier"
)

func TestTheClusterEndsLeasesAndReplacesSilentNodesByItself(t *testing.T) {
	tier.RealClock(t)
	t.Parallel()
	c := nodetest.New(t, local.Shape{Journals: 4, Replicas: 3, Lanes: 1, Workers: 2})
	c.ReplaceAfter.Duration = 2 * time.Second
	c.Start(c.Nodes()...)
	ctx, cluster, second, third := t.Context(), operator.Cluster{API: c.Client}, c.Nodes()[1], c.Nodes()[2]
	must(t, cluster.AwaitHealthy(ctx))
	eventually := func(what string, holds func(*reprisev1.GetClusterResponse) bool) {
		historytest.Eventually(t, what, func() bool {
			status, err := cluster.Status(ctx)
			return err == nil && !status.CutOff && holds(status)
		})
	}
	warns := func(status *reprisev1.GetClusterResponse, text string) bool {
		return strings.Contains(strings.Join(status.Warnings, "\n"), text)
	}

	must(t, cluster.AwaitMayStop(ctx, second, false))
	impatient, giveUp := context.WithCancel(ctx)
	defer giveUp()
	rival := operator.Cluster{API: c.Client, Waiting: func(reason string) {
		if strings.Contains(reason, "journal-2 has a lease") {
			giveUp()
		}
	}}
	if rival.AwaitMayStop(impatient, third, false) == nil {
		t.Error("two of three replicas may stop")
	}
	c.Stop(second)
	c.Start(second)
	eventually("the lease ends", func(status *reprisev1.GetClusterResponse) bool { return !warns(status, "has a lease") })

	c.Stop(third)
	eventually("journal-3 is replaced", func(status *reprisev1.GetClusterResponse) bool { return warns(status, "has drained journal-3") })
	must(t, cluster.AwaitHealthy(ctx))
	c.Stop(second)
	c.Wait(c.Submit(returnsOne, nil))

	c.Start(third)
	eventually("journal-3 takes the place of journal-2", func(status *reprisev1.GetClusterResponse) bool {
		return warns(status, "has drained journal-2") && slices.Contains(status.Lanes[0].WantedReplicas, "journal-3")
	})
	must(t, cluster.AwaitHealthy(ctx))
}

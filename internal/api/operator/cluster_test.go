package operator_test

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

func TestWaitingOutlastsAClusterThatDoesNotListenYet(t *testing.T) {
	c := nodetest.New(t, local.Shape{Journals: 1, Lanes: 1, Workers: 2})
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	err := operator.Cluster{API: c.Client}.AwaitHealthy(brief)
	if err == nil || brief.Err() == nil || !strings.Contains(err.Error(), "no journal node answers") {
		t.Errorf("got %v, with the timeout at %v", err, brief.Err())
	}

	start := sync.OnceFunc(func() { c.Start(c.Nodes()...) })
	if err := (operator.Cluster{API: c.Client, Waiting: func(string) { start() }}).AwaitHealthy(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestARemovalDoesNotWaitForABalanceThatCannotBeMade(t *testing.T) {
	c := nodetest.New(t, local.Shape{Journals: 5, Replicas: 3, Lanes: 1, Workers: 2})
	c.Start(c.Nodes()...)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cluster := operator.Cluster{API: c.Client}
	must(cluster.AwaitHealthy(ctx))
	for lane := range uint32(2) {
		replicas := &reprisev1.SetReplicas{Lane: lane, Nodes: []string{"journal-1", "journal-2", "journal-3"}}
		must(cluster.Change(ctx, &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Replicas{Replicas: replicas}}))
	}
	for zone, nodes := range map[string][]string{"a": {"journal-1", "journal-2"}, "b": {"journal-3"}, "c": {"journal-4", "journal-5"}} {
		must(cluster.Change(ctx, &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Zone{Zone: &reprisev1.SetZone{Zone: zone, Nodes: nodes}}}))
	}
	must(cluster.LeaseStop(ctx, &reprisev1.LeaseStop{Node: "journal-3", Lasts: durationpb.New(time.Hour)}))

	spare, err := model.ParseNode("journal-5")
	must(err)
	c.Stop(spare)
	must(cluster.Remove(ctx, spare, 0))
	status, err := cluster.Status(ctx)
	must(err)
	if slices.ContainsFunc(status.Nodes, func(node *reprisev1.NodeStatus) bool { return node.Node == spare.String() }) {
		t.Errorf("%s is still a member", spare)
	}
}

func TestAKeyThatIsInUseIsRevoked(t *testing.T) {
	c := nodetest.New(t, local.Shape{Journals: 1, Lanes: 1, Workers: 3})
	c.Start(c.Nodes()...)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cluster, thief := operator.Cluster{API: c.Client}, model.NodeOf(model.Worker, 3)
	key, err := c.NodeCredentials(thief)
	if err = cmp.Or(err, cluster.AwaitHealthy(ctx)); err != nil {
		t.Fatal(err)
	}
	// The node never gets a new key, and would go on reporting its old one.
	if err := cluster.Revoke(ctx, thief.String(), key.Summary().Ends.Add(time.Second), true); err != nil {
		t.Fatal(err)
	}
	status, err := cluster.Status(ctx)
	if err != nil || slices.ContainsFunc(status.Nodes, func(n *reprisev1.NodeStatus) bool { return n.Node == thief.String() && n.Up }) {
		t.Errorf("the status is %v, %v", status, err)
	}
}

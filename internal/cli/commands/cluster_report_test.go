package commands

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/journal/overview"
	"github.com/reprise-grid/reprise/internal/journal/reshape"
)

// largeCluster has 39 journal nodes and 363 workers in that many racks. Each lane is on consecutive nodes.
func largeCluster(racks int, change func(*reprisev1.NodeStatus)) *reprisev1.GetClusterResponse {
	status := new(reprisev1.GetClusterResponse)
	add := func(role string, i int, lanes ...uint32) *reprisev1.NodeStatus {
		node := &reprisev1.NodeStatus{Node: fmt.Sprint(role, "-", i+1), Up: true, Release: "v4", Lanes: lanes}
		if racks > 0 {
			node.Zone = fmt.Sprint("rack-", i%racks+1)
		}
		change(node)
		node.Ready, status.Nodes = node.Up, append(status.Nodes, node)
		status.Problems = append(status.Problems, reshape.NodeProblems(node)...)
		return node
	}
	for id := range uint32(13) {
		lane, shard := &reprisev1.LaneStatus{Lane: id}, new(reprisev1.ShardStatus)
		for i := 3 * int(id); len(lane.Replicas) < 3; i++ {
			journal := add("journal", i)
			lane.Leader, lane.WantedReplicas = journal.Node, append(lane.WantedReplicas, journal.Node)
			lane.Replicas = append(lane.Replicas, &reprisev1.ReplicaStatus{Node: journal.Node, Healthy: journal.Up})
			shard.Workers = append(shard.Workers, add("worker", i, id).Node)
		}
		lane.Shards, status.Lanes = append(lane.Shards, shard), append(status.Lanes, lane)
		status.Problems = append(status.Problems, reshape.LaneProblems(lane)...)
	}
	for i := 39; i < 363; i++ {
		add("worker", i)
	}
	return status
}

func TestALargeClustersReportFitsAScreen(t *testing.T) {
	down := func(names ...string) func(*reprisev1.NodeStatus) {
		return func(n *reprisev1.NodeStatus) {
			n.Up = !slices.Contains(names, n.Zone) && !slices.Contains(names, n.Node)
		}
	}
	moved := func(name, zone string) func(*reprisev1.NodeStatus) {
		return func(n *reprisev1.NodeStatus) {
			if n.Node == name {
				n.Zone = zone
			}
		}
	}
	disputed := largeCluster(3, down())
	disputed.Lanes[1].Shards[0].Quarantined = true
	for name, c := range map[string]struct {
		status *reprisev1.GetClusterResponse
		causes int
		want   []string
	}{
		"all is well":               {largeCluster(3, down()), 0, []string{"any one zone, or of any one journal node and one worker", "121 of 121 ready", "No problems."}},
		"it has no zones":           {largeCluster(0, down()), 0, []string{"survive the loss of any one journal node and one worker."}},
		"a rack is down":            {largeCluster(3, down("rack-2")), 1, []string{"  zone rack-2 is down", "0 of 121 ready", "no further loss", "(and 12 more like it"}},
		"and a worker":              {largeCluster(20, down("rack-2", "worker-4")), 2, []string{"13 others", "worker-4 is down", "worker-4 served lane 1, and"}},
		"many workers are down":     {largeCluster(3, down("worker-50", "worker-51", "worker-52", "worker-90")), 1, []string{"(worker-50 to 52, 90)", "any one zone"}},
		"two replicas share a rack": {largeCluster(3, moved("journal-5", "rack-1")), 0, []string{"Losing zone rack-1 would stop lane 1.", "cluster balance"}},
		"two copies share a rack":   {largeCluster(3, moved("worker-5", "rack-1")), 0, []string{"Losing zone rack-1 would pause jobs in lane 1."}},
		"a node may be in any":      {largeCluster(3, moved("journal-5", "")), 0, []string{"rack-1 would stop lane 1", "rack-3 would stop lane 1", "no zone is known for journal-5"}},
		"a grid has not started": {largeCluster(3, func(n *reprisev1.NodeStatus) {
			if n.Node == "journal-1" {
				n.Replicas = []*reprisev1.LocalReplica{{Epoch: 5000}}
			}
		}), 0, []string{"Losing zone rack-2 would stop lane 0."}},
		"a rack is being drained": {largeCluster(3, func(n *reprisev1.NodeStatus) {
			if n.Node == "journal-4" || n.Node == "journal-5" {
				n.Zone, n.Drained = "old", true
			}
		}), 0, []string{"Losing zone old would stop lane 1."}},
		"copies disagree": {disputed, 0, []string{"some jobs already wait"}},
		"every disk is full": {largeCluster(3, func(n *reprisev1.NodeStatus) { n.Problems = []string{n.Node + ": its disk is full"} }), 2,
			[]string{"journal-1: its disk is full (and 38 more like it: journal-2 to 39)", "worker-2 to 363"}},
	} {
		overview.Add(c.status)
		report := clusterReport(c.status, false)
		if strings.Count(report, "\n") > 40 || len(c.status.Causes) != c.causes || slices.ContainsFunc(c.want, func(s string) bool { return !strings.Contains(report, s) }) {
			t.Errorf("%s: want %d causes and %q in:\n%s", name, c.causes, c.want, report)
		}
		if whole := clusterReport(c.status, true); strings.Count(whole, "\n") < len(c.status.Nodes)+len(c.status.Problems) {
			t.Errorf("%s: --all leaves something out", name)
		}
	}
}

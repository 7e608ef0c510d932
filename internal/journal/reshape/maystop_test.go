package reshape

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestANodeMayStopOnlyIfTheOthersCanDoWithoutIt(t *testing.T) {
	type status = *reprisev1.GetClusterResponse
	onTwoWorkers := func(s status) { s.Lanes[1].Shards = s.Lanes[1].Shards[:1] }
	for name, c := range map[string]struct {
		change func(status)
		node   string
		// wait is part of the reason to wait, and never of the reason that waiting will not help.
		wait, never string
	}{
		"a sound worker":         {func(status) {}, "worker-1", "", ""},
		"a sound journal node":   {func(status) {}, "journal-1", "", ""},
		"a worker is down":       {func(s status) { findNode(s, "worker-3").Up = false }, "worker-1", "needs two workers", ""},
		"a worker has just died": {onTwoWorkers, "worker-1", "needs two workers", ""},
		"the dead one itself":    {onTwoWorkers, "worker-3", "", ""},
		"a worker is slow":       {func(s status) { s.Lanes[1].SlowWorkers = []string{"worker-3"} }, "worker-1", "needs two workers", ""},
		"a worker is drained":    {func(s status) { onTwoWorkers(s); findNode(s, "worker-3").Drained = true }, "worker-1", "", "need two workers"},
		"two replicas": {func(s status) {
			s.Lanes[0].Replicas, s.Lanes[0].WantedReplicas = s.Lanes[0].Replicas[:2], s.Lanes[0].WantedReplicas[:2]
		}, "journal-1", "", "lane 0 has no majority"},
		"a peer lacks packs":    {func(s status) { findNode(s, "journal-2").Replicas[0].MissingPacks = 3 }, "journal-1", "has yet to fetch 3 packs", ""},
		"it lacks packs itself": {func(s status) { findNode(s, "journal-2").Replicas[0].MissingPacks = 3 }, "journal-2", "", ""},
		"a peer has no grid":    {func(s status) { findNode(s, "journal-2").Replicas[0].GridEpoch = 0 }, "journal-1", "its grid", ""},
	} {
		s := newGrid(t, 3, 1).status()
		for _, node := range s.Nodes {
			node.Ready, node.Replicas = true, []*reprisev1.LocalReplica{{Epoch: 50, GridEpoch: 49}}
		}
		for _, workers := range [][]string{{"worker-1", "worker-2"}, {"worker-2", "worker-3"}, {"worker-3", "worker-1"}} {
			s.Nodes = append(s.Nodes, &reprisev1.NodeStatus{Node: workers[0], Up: true, Ready: true})
			s.Lanes[1].Shards = append(s.Lanes[1].Shards, &reprisev1.ShardStatus{Workers: workers})
		}
		c.change(s)
		node, _ := model.ParseNode(c.node)
		for want, got := range map[*string]string{&c.wait: strings.Join(MayStop(s, node), "; "), &c.never: Indispensable(s, node)} {
			if !strings.Contains(got, *want) || *want == "" && got != "" {
				t.Errorf("%s: got %q, want %q", name, got, *want)
			}
		}
	}
}

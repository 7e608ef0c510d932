package reshape

import (
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestANodeMayStopOnlyIfTheOthersCanDoWithoutIt(t *testing.T) {
	type status = *reprisev1.GetClusterResponse
	onTwoWorkers := func(s status) { s.Lanes[1].Shards[0].Workers = []string{"worker-1", "worker-2"} }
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
		"a copy is catching up":  {func(s status) { s.Lanes[1].Shards[0].CatchingUp = []string{"worker-3"} }, "worker-1", "needs two workers", ""},
		"its own copy is":        {func(s status) { s.Lanes[1].Shards[0].CatchingUp = []string{"worker-3"} }, "worker-3", "", ""},
		"a copy stands still":    {func(s status) { DoubtCopies(s, 50) }, "worker-1", "needs two workers", ""},
		"all copies go on":       {func(s status) { DoubtCopies(s, 49) }, "worker-1", "", ""},
		"two replicas": {func(s status) {
			s.Lanes[0].Replicas, s.Lanes[0].WantedReplicas = s.Lanes[0].Replicas[:2], s.Lanes[0].WantedReplicas[:2]
		}, "journal-1", "", "lane 0 has no majority"},
		"a peer lacks packs":    {func(s status) { findNode(s, "journal-2").Replicas[0].MissingPacks = 3 }, "journal-1", "has yet to fetch 3 packs", ""},
		"a peer may be busy":    {func(s status) { findNode(s, "journal-2").Replicas[0].MissingPacks = 1 }, "journal-1", "or is too busy to say", ""},
		"it lacks packs itself": {func(s status) { findNode(s, "journal-2").Replicas[0].MissingPacks = 3 }, "journal-2", "", ""},
		"a peer has no grid":    {func(s status) { findNode(s, "journal-2").Replicas[0].GridEpoch = 0 }, "journal-1", "its grid", ""},
	} {
		s := newGrid(t, 3, 1).status()
		for _, node := range s.Nodes {
			node.Ready, node.Replicas = true, []*reprisev1.LocalReplica{{Epoch: 50, GridEpoch: 49}}
		}
		s.Lanes[1].Shards = []*reprisev1.ShardStatus{{Workers: []string{"worker-1", "worker-2", "worker-3"}, ReachedEpochs: []uint64{50, 50, 49}}}
		for _, worker := range s.Lanes[1].Shards[0].Workers {
			s.Nodes = append(s.Nodes, &reprisev1.NodeStatus{Node: worker, Up: true, Ready: true})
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

// Each way in which a replica can be of no use is given to each number of the others.
func TestAStopIsJudgedByTheReplicasThatAreLeft(t *testing.T) {
	type status = *reprisev1.GetClusterResponse
	for trouble, cause := range map[string]func(status, string){
		"dead":      func(s status, node string) { findNode(s, node).Up = false },
		"not ready": func(s status, node string) { findNode(s, node).Ready = false },
		"stuck":     func(s status, node string) { findReplica(s.Lanes[0], node).Healthy = false },
		"behind":    func(s status, node string) { findReplica(s.Lanes[0], node).Lag = lagEntries + 1 },
		"no packs": func(s status, node string) {
			findNode(s, node).Replicas = []*reprisev1.LocalReplica{{Lane: 1, MissingPacks: 1}}
		},
		"no grid": func(s status, node string) { findNode(s, node).Replicas = []*reprisev1.LocalReplica{{Epoch: 50}} },
	} {
		for replicas := 3; replicas <= 6; replicas++ {
			c := newTended(t, replicas)
			c.change(onNodes([]int{1, 2, 3, 4, 5, 6}[:replicas]...), "")
			s := c.survey()
			s.Lanes = s.Lanes[:1]
			for troubled := 1; 2*troubled < replicas; troubled++ {
				cause(s, name(journal(1+troubled)))
				reasons, enough := MayStop(s, model.NodeID(journal(1))), 2*(replicas-troubled-1) > replicas
				if (len(reasons) == 0) != enough {
					t.Errorf("%d of %d are %s: %q", troubled, replicas, trouble, reasons)
				}
				if reasons := MayStop(s, model.NodeOf(model.Worker, 1)); len(reasons) > 0 {
					t.Errorf("%d of %d are %s, and a worker waits: %q", troubled, replicas, trouble, reasons)
				}
			}
		}
	}
}

func TestTwoUnwantedNodesKeepTheirKeysBesideADeadOne(t *testing.T) {
	c := newTended(t, 5)
	c.change(onNodes(1, 2, 3, 4, 5), "")
	c.topology.Lanes[1].Replicas, c.topology.Lanes[2].Replicas = c.topology.Lanes[0].Replicas, c.topology.Lanes[0].Replicas
	c.topology.Unwanted = []uint32{journal(1), journal(2)}
	c.settle()
	c.silence(5)
	if c.pass(time.Minute); len(c.topology.Revoked) > 0 {
		t.Errorf("two of five would be left: %v", c.topology.Revoked)
	}
	c.silence()
	if c.pass(time.Minute); len(c.topology.Revoked) != 2 {
		t.Errorf("three of five would be left: %v", c.topology.Revoked)
	}
}

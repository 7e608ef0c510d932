package sim

import (
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// One seed in grownEvery founds its cluster with two replicas fewer, and adds those later.
const grownEvery = 13

func (w *world) grows() bool {
	return w.seed%grownEvery == grownEvery-1 && !w.reshapes() && !w.cutsOneSide()
}

// growth takes every lane from 1 replica to 3, or from 3 to 5. Then the power fails, and
// the founders come back first, as many as the promises allow with the disks of before.
type growth struct {
	*world
	founders int
	steps    []*reprisev1.ChangeTopologyRequest
	backups  []*disk.Mem
	// configured says that the founders' configuration names the added nodes. If not, only workers can warn them.
	configured bool
	// over says that the power has failed.
	over bool
}

func newGrowth(w *world, nodes []*journalpb.JournalNode, lanes int) *growth {
	g := &growth{world: w, founders: w.replicas - 2, configured: w.rand.IntN(2) == 0}
	var names []string
	for i, node := range nodes[:w.replicas] {
		if names = append(names, model.NodeID(node.Id).String()); i >= g.founders {
			add := &reprisev1.AddJournal{Node: names[i], MeshAddress: node.MeshAddress, ApiAddress: node.MeshAddress + "0"}
			g.steps = append(g.steps, &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_AddJournal{AddJournal: add}})
		}
	}
	for lane := lanes; lane >= 0; lane-- {
		set := &reprisev1.SetReplicas{Lane: uint32(lane), Nodes: names}
		g.steps = append(g.steps, &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Replicas{Replicas: set}})
	}
	return g
}

// configuredNodes are the journal nodes that a starting one finds in its configuration.
func (g *growth) configuredNodes() (nodes []model.NodeID) {
	if g != nil && g.configured && g.over {
		for _, m := range g.journals[:g.replicas] {
			nodes = append(nodes, m.ID())
		}
	}
	return nodes
}

func (g *growth) run() {
	stale := g.journals[:g.replicas/2]
	for _, m := range stale {
		g.backups = append(g.backups, m.Disk().Clone())
	}
	g.operator.changes = g.steps
	g.net.Node(clientNode).Post(actor.Addr{Node: clientNode, Port: actor.PortMonitor}, surveyTick{})
	// A founder that fails as the last lane begins to grow never hears of that, although its disk loses nothing.
	g.net.RunUntil(healedWithin, func() bool { return len(g.latestTopology().Lanes[0].Replicas) > g.founders })
	for _, m := range g.journals[len(stale):g.founders] {
		m.Crash()
	}
	if !g.net.RunUntil(healedWithin, g.operator.done) {
		g.violated(Progress, "the cluster did not grow: %v is left", g.operator.changes[0])
		return
	}
	g.net.Run(g.between(10*time.Millisecond, time.Second))
	for _, n := range g.machines() {
		n.Crash()
	}
	g.over = true
	for i, m := range stale {
		if m.Disk().Restore(g.backups[i]); g.rand.IntN(2) == 0 {
			m.Disk().Wipe()
		}
	}
	var first []*simnet.Node
	if !g.configured {
		first = append(first, g.workers...)
	}
	for _, m := range g.journals[:g.founders] {
		first = append(first, m.Node)
	}
	for _, n := range first {
		n.Start()
	}
	g.net.Run(5 * time.Second)
	for _, n := range g.machines() {
		n.Start()
	}
}

package sim

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// One in strandedEvery of the seeds with an operator aims faults at a move, beside the others.
const strandedEvery = 3

func (w *world) strands() bool { return w.reshapes() && w.seed/reshapedEvery%strandedEvery == 1 }

// strandAReplica moves a lane while one replica hears nothing of Raft. That one restarts
// meanwhile, and can catch up only by copying: from the leaver, or from a peer whose disk is sick.
func (w *world) strandAReplica() {
	lane := w.rand.IntN(len(w.topology.Lanes))
	replicas := w.topology.Lanes[lane].Replicas
	order, set := w.rand.Perm(len(replicas)), &reprisev1.SetReplicas{Lane: uint32(lane)}
	stranded, sick := w.net.Node(model.NodeID(replicas[order[0]])), w.net.Node(model.NodeID(replicas[order[1]])).Disk()
	spares := slices.DeleteFunc(slices.Clone(w.journals), func(m *journalMachine) bool { return slices.Contains(replicas, uint32(m.ID())) })
	for _, i := range w.rand.Perm(len(replicas))[1:] {
		set.Nodes = append(set.Nodes, model.NodeID(replicas[i]).String())
	}
	set.Nodes = append(set.Nodes, pick(w.rand, spares...).ID().String())
	move := &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Replicas{Replicas: set}}
	w.operator.changes = slices.Insert(w.operator.changes, 0, move)

	restartAt := w.between(faultsFor/4, faultsFor)
	until := restartAt + w.between(time.Second, 3*time.Second)
	w.faultsEnd = max(w.faultsEnd, until)
	w.result.Coverage.Faults++
	w.log.Info("fault", "at", restartAt, "kind", "stranded in a move", "node", stranded.ID(), "lane", lane, "until", until)
	w.onChange(func(*meshpb.SetTopology) {
		w.tamper = append(w.tamper, func(_, to actor.Addr, msg any) bool {
			m, _ := msg.(*meshpb.ReplicaMessage)
			_, byCourier := msg.(*meshpb.Onward)
			return w.net.Now() >= until || to != actor.Addr{Node: stranded.ID(), Port: actor.LanePort(model.LaneID(lane))} || m.GetRaft() == nil && !byCourier
		})
	})
	w.net.After(restartAt, func() {
		stranded.Crash()
		stranded.Start()
		sick.SetCapacity(sick.Used() + pick[int64](w.rand, 0, reserveBytes, 1<<30))
	})
	w.net.After(until, func() { sick.SetCapacity(1 << 40) })
}

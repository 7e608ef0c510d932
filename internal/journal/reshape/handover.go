package reshape

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// A replica leaves a lane only while one that stays has the files. A sole replica has no such partner, and its files follow only once the
// lane has other replicas. It may go down meanwhile, and cannot then say what it owes. So the change itself marks it in the topology.

// noteDebt comes before a lane is given those replicas.
func (p *plan) noteDebt(lane int, next []uint32) {
	if now := p.next.Lanes[lane].Replicas; lane != int(model.ControlLane) && len(now) == 1 && !slices.Equal(now, next) {
		p.journal(now[0]).OwesFiles = true
	}
}

// noteHandovers clears the mark of each node that knows where its files belong, and owes none.
func (p *plan) noteHandovers() {
	for _, node := range p.next.Nodes {
		if said := p.node(node.Id); said.GetUp() && said.TopologyVersion == p.next.Version && said.FilesOwed == 0 {
			node.OwesFiles = false
		}
	}
}

// awaitHandover ends a drain, since the operator may then give up the node's disk.
func (p *plan) awaitHandover(id uint32) {
	switch owed := filesOwed(p.node(id)); {
	case owed != "":
		p.await("%s", owed)
	case !p.journal(id).OwesFiles:
	case p.node(id).GetUp():
		p.await("%s has yet to hand over its files", name(id))
	case !p.acceptsLoss:
		p.await("%s is down, and may have the only copies of some jobs' files; start it, or to give those up, run `reprise cluster remove --accept-loss %[1]s`", name(id))
	}
}

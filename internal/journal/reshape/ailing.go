package reshape

import (
	"cmp"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/wal"
)

// A node that answers can be of as little use as a silent one: its disk is full or stuck, or it keeps crashing. Its replicas move
// after the same time. It is not drained, since it would be resumed for answering, but repair gives it nothing while it ails.

const (
	// wellAfter this long without a trouble, or ReplaceAfter if that is less, a node ails no more.
	wellAfter = time.Minute
	// leastTroubles are more than a restart that is repeated once.
	leastTroubles = 3
)

// ailment is a series of troubles, which are restarts and reports of an unfit disk. Silence neither ends nor adds to it.
type ailment struct {
	// run is the latest that the node has named.
	run      uint64
	troubles int
	// age is the time since the first, span that from the first to the latest, and calm for how long the node has been heard since.
	age, span, calm time.Duration
}

// fitDisk reports whether a node's disk takes writes and has room, as far as is known.
func fitDisk(node *reprisev1.NodeStatus) bool {
	return !node.GetDiskStuck() && (node.GetDiskFreeBytes() == 0 || node.GetDiskFreeBytes() >= wal.DefaultReserveBytes)
}

// Examine goes with Watch, and takes the latest reports of the nodes that were heard.
func (t *Tender) Examine(topology *journalpb.Topology, reports map[model.NodeID]*reprisev1.NodeStatus, passed time.Duration) {
	ailments := map[uint32]ailment{}
	for _, node := range topology.Nodes {
		a, report := t.ailments[node.Id], reports[model.NodeID(node.Id)]
		if a.troubles > 0 {
			a.age += passed
		}
		before := a.run
		switch a.run = cmp.Or(report.GetRun(), before); {
		case report == nil:
		case !fitDisk(report) || before != 0 && before != a.run:
			a.troubles, a.span, a.calm = a.troubles+1, a.age, 0
		case a.troubles > 0 && a.calm+passed < min(wellAfter, t.ReplaceAfter):
			a.calm += passed
		default:
			a = ailment{run: a.run}
		}
		ailments[node.Id] = a
	}
	t.ailments = ailments
}

func (t *Tender) ails(id uint32) bool { return t.ailments[id].troubles >= leastTroubles }

// failing reports whether a node has ailed for so long that its replicas should move.
func (t *Tender) failing(topology *journalpb.Topology, id uint32) bool {
	return t.ails(id) && t.ailments[id].span >= t.ReplaceAfter && replicates(topology, id)
}

// relieve takes a step for a failing node, and returns that one or 0. Many that ail together have one cause, such as an archive that is down.
func (t *Tender) relieve(p *plan) uint32 {
	if p.manyAre(func(id uint32) bool { return t.ails(id) || p.silent(id) }) != "" {
		return 0
	}
	for _, node := range p.next.Nodes {
		if t.failing(p.next, node.Id) && !p.leased(node.Id) && p.movesOff(node.Id) {
			// As for one that was silent, the lanes are spread again once it is well. One that an operator has drained stays so.
			if !slices.Contains(p.next.Drained, node.Id) {
				p.next.Silent = append(without(p.next.Silent, node.Id), node.Id)
			}
			return node.Id
		}
	}
	return 0
}

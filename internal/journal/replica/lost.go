package replica

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/witness"
)

// A silent voter may hold promises that a stale disk has forgotten. But if its machine is gone for good, it is itself
// one of the minority of disks that may fail, and that many fewer of the others can be stale. Only an operator can know.

// DeclareLost takes an operator's word that these nodes' disks are gone. It holds until this replica
// restarts or hears from the node, and is ignored for one that it has just heard.
func (g *Group) DeclareLost(nodes []model.NodeID) {
	for _, node := range nodes {
		if p := g.peer(node); node != g.self && !p.lost && g.mayBeGone(node) {
			p.lost = true
			g.beginCensus()
			g.logger.Warn("an operator says that this node is gone for good", "lost", node)
		}
	}
}

// mayBeGone is false for a node that this replica has just heard.
func (g *Group) mayBeGone(node model.NodeID) bool {
	p := g.peer(node)
	return p.run == 0 || g.env.Uptime()-p.heardAt > absentAfter
}

func (g *Group) isLost(node model.NodeID) bool {
	return slices.ContainsFunc(g.peers, func(p *peer) bool { return p.node == node && p.lost })
}

// doubtLoss says why it is too early to act on an operator's word. Should that be wrong while a disk is old, only a worker
// that is a witness can show it. The lost machines may have taken some along, so half of those that ran will do.
func (g *Group) doubtLoss() string {
	var workers, most int
	for node, m := range g.roll.answers {
		if most = max(most, int(m.Record.GetWorkers())); node.Role() == model.Worker {
			workers++
		}
	}
	const why = "which would know if the lost machine holds the only copy of saved inputs"
	if missing := min(max((g.workersThatRan()+1)/2, enoughWorkers), witness.OutsideAZone) - workers; missing > 0 {
		return fmt.Sprintf("waiting to hear from %d more of the workers that are witnesses, %s; start them, with their folders if those are left", missing, why)
	}
	if workers < most && g.now < g.roll.newWorkerAt+rollCallFor {
		return "asking the other witnesses, " + why
	}
	return ""
}

// workersThatRan returns the latest count of them, since an older one includes any that were removed. Workers are told it most often.
func (g *Group) workersThatRan() int {
	var byWorkers, byAny *journalpb.LaneRecord
	for _, node := range slices.Sorted(maps.Keys(g.roll.answers)) {
		if record := g.roll.answers[node].Record; record.GetWorkers() > 0 {
			if byAny = witness.Merge(byAny, record); node.Role() == model.Worker {
				byWorkers = witness.Merge(byWorkers, record)
			}
		}
	}
	return int(cmp.Or(byWorkers, byAny).GetWorkers())
}

// LostCommand is part of what Stuck says if it would help.
const LostCommand = "reprise cluster lost"

// startOrDeclare says what to do about nodes that are waited for. A census that has just begun again waits for live ones too.
func (g *Group) startOrDeclare(nodes []model.NodeID) string {
	silent := slices.DeleteFunc(slices.Clone(nodes), func(node model.NodeID) bool { return !g.mayBeGone(node) })
	if len(silent) == 0 {
		return "start what is down"
	}
	return fmt.Sprintf("start what is down, or if it is gone for good, run `%s %s`", LostCommand,
		strings.Join(convert(silent, model.NodeID.String), " "))
}

// Stuck says what an operator must do before the lane can have a leader. It is empty if this replica knows of nothing.
func (g *Group) Stuck() string {
	if g.leader != 0 || g.now < g.guard.started+absentAfter {
		return ""
	}
	if !g.guard.proven {
		return g.Waiting()
	}
	var silent, starting []model.NodeID
	for _, node := range convert(g.members.GetVoters(), nodeID) {
		if node == g.self {
			continue
		}
		if p := g.peer(node); g.now-p.heardAt > absentAfter {
			silent = append(silent, node)
		} else if !p.proven {
			starting = append(starting, node)
		}
	}
	spared := len(silent) > 0 && len(g.members.GetVoters())-len(silent) >= majority(g.members)
	if a := g.absence.known; a.GetStage() == journalpb.Absence_STAGE_ENDING && g.now > g.absence.movedAt+absentAfter {
		advice := "start what is down"
		if spared {
			advice = g.startOrDeclare(silent)
		}
		return fmt.Sprintf("%s can take part again once every other replica has answered, or two of %s; %s",
			names(convert(a.Absent, nodeID)), names(convert(a.Witnesses, nodeID)), advice)
	}
	if !spared || len(starting) == 0 {
		return ""
	}
	return fmt.Sprintf("%s must hear from %s after a restart, to rule out a stale disk; %s", names(starting), names(silent), g.startOrDeclare(silent))
}

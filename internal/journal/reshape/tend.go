package reshape

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// DefaultReplaceAfter outlasts a machine's reboot.
const DefaultReplaceAfter = 5 * time.Minute

// removeAfter this long a silence, a node that was drained for it is removed, since every start after a power cut would wait for it.
// That costs its name and keys, so it outlasts the repair of a machine.
const removeAfter = 7 * 24 * time.Hour

// Tender decides what a cluster does to its topology without an operator. It drains journal nodes that stay silent, resumes those that
// return, removes those that do not, relieves those that ail, finishes every drain, ends stop leases, and adds lanes.
// Each control replica keeps one, so that a new leader need not begin to wait again.
type Tender struct {
	// ReplaceAfter is how long a journal node is silent before its replicas move.
	ReplaceAfter time.Duration
	// NeededLanes is how many data lanes the load needs now, or 0.
	NeededLanes int

	silentFor map[uint32]time.Duration
	ailments  map[uint32]ailment
}

// Watch notes that some time has passed in which only those journal nodes were heard.
func (t *Tender) Watch(topology *journalpb.Topology, heard []model.NodeID, passed time.Duration) {
	silentFor := map[uint32]time.Duration{}
	for _, node := range topology.Nodes {
		if !slices.Contains(heard, model.NodeID(node.Id)) {
			silentFor[node.Id] = t.silentFor[node.Id] + passed
		}
	}
	t.silentFor = silentFor
}

func (t *Tender) overdue(topology *journalpb.Topology, id uint32) bool {
	return t.silentFor[id] >= t.ReplaceAfter && !slices.Contains(topology.Drained, id)
}

func (t *Tender) forgotten(topology *journalpb.Topology, id uint32) bool {
	return t.silentFor[id] >= max(removeAfter, t.ReplaceAfter) && slices.Contains(topology.Silent, id) && slices.Contains(topology.Drained, id) && !replicates(topology, id)
}

// lacksLanes waits for the end of an upgrade, since a lane cannot be taken back.
func (t *Tender) lacksLanes(topology *journalpb.Topology) bool {
	return t.NeededLanes >= len(topology.Lanes) && rules.InForce(topology).GrowsByLoad()
}

// HasWork reports whether Step may find any. A cluster that is well, or fully repaired, is not surveyed.
func (t *Tender) HasWork(topology *journalpb.Topology) bool {
	return len(topology.StopLeases)+len(topology.Unwanted) > 0 || t.lacksLanes(topology) || slices.ContainsFunc(topology.Nodes, func(n *journalpb.JournalNode) bool {
		return t.overdue(topology, n.Id) || t.failing(topology, n.Id) || t.forgotten(topology, n.Id) ||
			(n.OwesFiles || slices.Contains(topology.Silent, n.Id) && (!t.ails(n.Id) || slices.Contains(topology.Drained, n.Id))) && t.silentFor[n.Id] == 0 ||
			slices.Contains(topology.Drained, n.Id) && replicates(topology, n.Id)
	})
}

// Step returns the topology to save next and the reason for it, or nil. status must list the nodes.
func (t *Tender) Step(current *journalpb.Topology, status *reprisev1.GetClusterResponse, now model.Time) (next *journalpb.Topology, reason string) {
	if next := Dismiss(current, status); next != nil {
		return next, "removing a journal node again, after a recovery gave its removal up"
	}
	p := &plan{next: proto.CloneOf(current), status: status}
	for _, node := range current.Nodes {
		if t.ails(node.Id) {
			p.ailing = append(p.ailing, node.Id)
		}
	}
	if reason = t.step(p, now); reason == "" {
		return nil, ""
	}
	p.next.Version++
	return p.next, reason
}

// step makes at most one kind of change, and says which.
func (t *Tender) step(p *plan, now model.Time) string {
	if p.endLeases(now) {
		return "ending a lease to stop"
	}
	if p.resumeReturned() {
		return "resuming a journal node that was silent"
	}
	if p.changes(p.noteHandovers) {
		return "noting that a journal node has handed over its files"
	}
	repairing := p.holdsBack(now) == ""
	for _, node := range p.next.Nodes {
		drained, silent := slices.Contains(p.next.Drained, node.Id), slices.Contains(p.next.Silent, node.Id)
		switch {
		case drained && (repairing || !silent) && p.movesOff(node.Id):
			return "moving replicas off " + name(node.Id) + ", which is drained"
		case repairing && t.forgotten(p.next, node.Id) && p.silent(node.Id) && !p.leased(node.Id) && p.removes(node.Id):
			return "removing " + name(node.Id) + ", which has been silent for a week"
		case !repairing || !t.overdue(p.next, node.Id) || !p.silent(node.Id) || p.leased(node.Id):
		case !replicates(p.next, node.Id) || p.movesOff(node.Id):
			p.next.Drained, p.next.Silent = append(p.next.Drained, node.Id), append(without(p.next.Silent, node.Id), node.Id)
			return fmt.Sprintf("draining %s, which has been silent for %v", name(node.Id), t.ReplaceAfter)
		}
	}
	if repairing {
		if id := t.relieve(p); id != 0 {
			return fmt.Sprintf("moving replicas off %s, whose disk has been full or stuck, or which has kept restarting, for %v", name(id), t.ReplaceAfter)
		}
	}
	if repairing && p.spreadAgain() {
		return "spreading the lanes over the zones, as a silent journal node has returned"
	}
	if t.lacksLanes(p.next) && p.awaitAllSettled() && p.growsSafely(t.NeededLanes) {
		return fmt.Sprintf("growing to %d data lanes, which the load needs", t.NeededLanes)
	}
	return ""
}

// growsSafely adds lanes, and reports whether no node that is away for a while would spread one of them better over the zones.
// Nothing would move its replicas when that node returns.
func (p *plan) growsSafely(total int) bool {
	first := len(p.next.Lanes)
	if p.addLanes(total) != nil {
		return false
	}
	for lane := first; lane < len(p.next.Lanes); lane++ {
		founders := p.next.Lanes[lane].Replicas
		for _, node := range p.next.Nodes {
			safer := func(founder uint32) bool { return p.exposure(lane, founder, node.Id) < 0 }
			if !slices.Contains(founders, node.Id) && !slices.Contains(p.next.Drained, node.Id) && slices.ContainsFunc(founders, safer) {
				return false
			}
		}
	}
	return true
}

func replicates(topology *journalpb.Topology, id uint32) bool {
	return slices.ContainsFunc(topology.Lanes, func(lane *journalpb.LaneConfig) bool { return slices.Contains(lane.Replicas, id) })
}

// changes reports whether a part of the plan alters the topology.
func (p *plan) changes(do func()) bool {
	before := proto.CloneOf(p.next)
	do()
	return !proto.Equal(before, p.next)
}

// movesOff takes a step of a drain in the lanes that allow one, and reports whether any does.
func (p *plan) movesOff(id uint32) bool {
	return replicates(p.next, id) && p.changes(func() { _ = p.drainJournal(id) }) // Notes names the lanes that have no spare.
}

// removes takes a drained node out as an operator would, unless anything is awaited for that.
func (p *plan) removes(id uint32) bool {
	trial := &plan{next: proto.CloneOf(p.next), status: p.status}
	trial.next.Silent = without(trial.next.Silent, id)
	if trial.remove(name(id)) != nil || trial.journal(id) != nil {
		return false
	}
	p.next = trial.next
	return true
}

// silent reports whether a journal node answers neither the survey nor any lane's leader.
func (p *plan) silent(id uint32) bool {
	return !p.node(id).GetUp() && !slices.ContainsFunc(p.status.Lanes, func(lane *reprisev1.LaneStatus) bool { return findReplica(lane, name(id)).GetHealthy() })
}

// holdsBack says why no silent node is replaced now, or returns "". Many nodes that are silent together have one cause and will likely
// return together, and the rest already carry their load.
func (p *plan) holdsBack(now model.Time) string {
	if int64(now) < p.next.RepairPausedUntil {
		return "repair is paused"
	}
	if many := p.manyAre(p.silent); many != "" {
		return many + " journal nodes are silent at once; start them, or `reprise cluster drain` those that are gone"
	}
	return ""
}

// manyAre says "3 of 9" if the nodes that pass a test are a third of those that serve, and several have replicas. Otherwise it returns "".
func (p *plan) manyAre(test func(uint32) bool) string {
	serving, struck, replicas := 0, 0, 0
	for _, node := range p.next.Nodes {
		if holds := replicates(p.next, node.Id); holds || !slices.Contains(p.next.Drained, node.Id) {
			if serving++; test(node.Id) {
				if struck++; holds {
					replicas++
				}
			}
		}
	}
	if replicas > 1 && 3*struck >= serving {
		return fmt.Sprintf("%d of %d", struck, serving)
	}
	return ""
}

// resumeReturned makes spares of the silent nodes that answer again. They stay listed as silent until spreadAgain is done.
func (p *plan) resumeReturned() (resumed bool) {
	for _, id := range p.next.Silent {
		if p.node(id).GetUp() && slices.Contains(p.next.Drained, id) {
			p.undrain(id)
			resumed = true
		}
	}
	return resumed
}

func (p *plan) undrain(id uint32) {
	p.next.Drained = without(p.next.Drained, id)
}

// spreadAgain undoes the crowding of a zone that a repair had to accept while a node was away. It reports whether it changed anything.
func (p *plan) spreadAgain() bool {
	returned := func(id uint32) bool { return p.node(id).GetUp() && !slices.Contains(p.ailing, id) }
	if !slices.ContainsFunc(p.next.Silent, returned) || !p.awaitAllSettled() {
		return false
	}
	return p.changes(func() {
		if !p.mendZones() {
			p.next.Silent = slices.DeleteFunc(p.next.Silent, returned)
		}
	})
}

// Notes says what the cluster does about silent journal nodes, and who may stop. status must list the nodes.
func Notes(topology *journalpb.Topology, status *reprisev1.GetClusterResponse, now model.Time) (notes []string) {
	left := func(until int64) time.Duration { return time.Duration(until - int64(now)).Round(time.Second) }
	if left(topology.RepairPausedUntil) > 0 {
		notes = append(notes, fmt.Sprintf("repair is paused for another %v; end that with `reprise cluster pause-repair 0s`", left(topology.RepairPausedUntil)))
	}
	for _, lease := range topology.StopLeases {
		notes = append(notes, fmt.Sprintf("%s has a lease to stop, until it has restarted and caught up, or for another %v", lease.Name, max(left(lease.Until), 0)))
	}
	p := &plan{next: proto.CloneOf(topology), status: status}
	var replaced, waiting, stopped []string
	why := p.holdsBack(now)
	for _, node := range topology.Nodes {
		if p.silent(node.Id) && slices.Contains(topology.Drained, node.Id) {
			stopped = append(stopped, name(node.Id))
		}
		switch {
		case !p.silent(node.Id) || p.leased(node.Id):
		case replicates(topology, node.Id):
			waiting = append(waiting, name(node.Id))
			if err := p.drainJournal(node.Id); err != nil && why == "" {
				why = err.Error()
			}
		case slices.Contains(topology.Silent, node.Id) && slices.Contains(topology.Drained, node.Id):
			replaced = append(replaced, name(node.Id))
		}
	}
	if len(replaced) > 0 {
		notes = append(notes, fmt.Sprintf("the cluster has drained %s for silence, and takes back any that returns within a week; `reprise cluster remove` those that are gone for good", strings.Join(replaced, ", ")))
	}
	if len(stopped) > 0 {
		notes = append(notes, fmt.Sprintf("after a power cut, lanes would wait for %s, though drained; keep drained journal nodes running, or `reprise cluster remove` them", strings.Join(stopped, ", ")))
	}
	if len(waiting) > 0 && why != "" {
		notes = append(notes, fmt.Sprintf("the replicas of %s are not replaced, as %s", strings.Join(waiting, ", "), why))
	} else if len(waiting) > 0 {
		notes = append(notes, fmt.Sprintf("the replicas of %s move to other nodes once the silence has lasted replace_after", strings.Join(waiting, ", ")))
	}
	return notes
}

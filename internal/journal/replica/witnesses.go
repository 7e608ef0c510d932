package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/witness"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// The guard assumes that a minority of the voters are stale, but learns who the voters are from those same
// disks. If the lane has grown or moved since their time, all that they name may be stale, or empty as at a
// founding. So leaders keep witnesses told, and a census that must trust a disk first hears from those.

const (
	// attestEvery is multiplied by the tens of witnesses, so that a larger cluster does not load each more.
	attestEvery = time.Second
	// rollCallFor is how long witnesses that are up may take to be heard after a start.
	rollCallFor = 2 * time.Second
	// enoughWorkers end the roll call early.
	enoughWorkers = 2
	// selfReliant voters are more than the stale disks of a lane of five.
	selfReliant = 3
)

// rollCall is what a replica has heard from witnesses since it started.
type rollCall struct {
	witnesses []model.NodeID
	topology  uint64 // the version that names them
	drained   []model.NodeID
	workers   uint32 // how many of the witnesses are workers that run
	// everRan are those workers, and any witness that was among them earlier and may return.
	everRan    []model.NodeID
	answers    map[model.NodeID]*meshpb.Testimony
	answeredAt map[model.NodeID]time.Duration
	// seen is how long each node has been sending something without a break.
	seen   map[model.NodeID]span
	record *journalpb.LaneRecord // all answers merged
	// newWorkerAt is when a worker last answered for the first time.
	newWorkerAt time.Duration
}

type span struct{ first, last time.Duration }

// SetWitnesses names the nodes that run a [witness.Witness], as of a version of the topology. Workers among them
// need not exist. A replica that hears of a later version asks that peer for it, and the answer is for its actor.
func (g *Group) SetWitnesses(nodes []model.NodeID, topology uint64) {
	g.roll.witnesses, g.roll.topology = nodes, topology
}

// SetDrained follows SetWitnesses. It names the journal nodes that are asked only at a start, and the workers that run.
func (g *Group) SetDrained(drained, running []model.NodeID) {
	g.roll.drained, g.roll.workers = drained, 0
	g.roll.everRan = slices.DeleteFunc(slices.Clone(g.roll.witnesses), func(node model.NodeID) bool {
		return node.Role() != model.Worker || !slices.Contains(running, node) && !slices.Contains(g.roll.everRan, node)
	})
	for _, node := range running {
		if node.Role() == model.Worker && slices.Contains(g.roll.witnesses, node) {
			g.roll.workers++
		}
	}
}

func (g *Group) toWitness(node model.NodeID, m *meshpb.Attest) {
	m.Stamp = int64(g.now)
	g.env.Send(actor.Addr{Node: node, Port: actor.PortWitness}, m)
}

// attest tells the workers among the witnesses of a leader's progress, and all at once of a new term, new members or fewer workers.
func (g *Group) attest() {
	news := g.lead.attested.GetMembers() != g.members || g.roll.workers < g.lead.attested.GetWorkers()
	if !g.lead.established || !news && g.now < g.lead.attestAt {
		return
	}
	every := attestEvery * time.Duration(max(len(g.roll.witnesses)/10, 1))
	g.lead.attested, g.lead.attestAt = &journalpb.LaneRecord{Members: g.members, Workers: g.roll.workers}, g.now.Truncate(every)+every
	record := &journalpb.LaneRecord{Term: g.committed.term, Index: g.committed.index, Members: g.membersAt(g.committed.index), Workers: g.roll.workers}
	for _, node := range g.roll.witnesses {
		if news || node.Role() == model.Worker {
			g.toWitness(node, &meshpb.Attest{Record: record})
		}
	}
}

func (g *Group) callRoll() {
	if members := g.newestMembers(); len(members.GetVoters())%2 == 0 {
		for _, node := range g.nonVoters(members) {
			if g.roll.answers[node] != nil { // hasNoNewcomer needs a fresh answer.
				g.toWitness(node, &meshpb.Attest{Run: g.run})
			}
		}
	}
	for _, node := range slices.Concat(g.roll.witnesses, g.roll.drained) {
		if g.roll.answers[node] != nil {
			continue
		}
		if g.toWitness(node, &meshpb.Attest{Run: g.run}); node.Role() == model.Journal && node != g.self {
			g.askTopology(node)
		}
	}
	for _, node := range convert(g.absence.known.GetWitnesses(), nodeID) {
		if inForce(g.absence.known) && g.testimony(node, g.guard.censusSince) == nil {
			g.toWitness(node, &meshpb.Attest{Run: g.run})
		}
	}
	if p := g.betterInformed(); p != nil {
		g.askTopology(p.node)
	}
}

// testimony returns a witness's answer, if it tells what is on its disk, and is to a question of that time or later.
func (g *Group) testimony(node model.NodeID, since time.Duration) *meshpb.Testimony {
	if m := g.roll.answers[node]; !m.GetUnsaved() && time.Duration(m.GetStamp()) >= since {
		return m
	}
	return nil
}

func (g *Group) askTopology(node model.NodeID) {
	g.env.Send(actor.Addr{Node: node, Port: actor.PortMain}, new(meshpb.GetTopology))
}

// betterInformed returns a peer that may know of more witnesses, or nil.
func (g *Group) betterInformed() *peer {
	for _, p := range g.peers {
		if p.report.GetReport().GetTopology() > g.roll.topology {
			return p
		}
	}
	return nil
}

func (g *Group) noteSender(node model.NodeID) {
	now := g.env.Uptime()
	seen, known := g.roll.seen[node]
	if !known || now >= seen.last+rollCallFor {
		seen.first = now
	}
	g.roll.seen[node] = span{seen.first, now}
}

func (g *Group) receiveTestimony(from model.NodeID, m *meshpb.Testimony) {
	if m.Run != g.run || from.Role() == model.Agent || m.Record.GetIndex() > 0 && !validMembers(m.Record.Members) {
		return
	}
	if g.roll.answers[from] == nil && from.Role() == model.Worker {
		g.roll.newWorkerAt = g.now
	}
	g.roll.answers[from], g.roll.record = m, witness.Merge(g.roll.record, m.Record)
	g.roll.answeredAt[from] = g.now
	g.learnAbsence(m.Record.GetAbsence())
}

// witnessed is the latest entry that a witness knows to be committed.
func (g *Group) witnessed() position {
	return position{g.roll.record.GetTerm(), g.roll.record.GetIndex()}
}

// answered also counts a node that stays in touch, but has nothing to say, as it is no witness.
func (g *Group) answered(node model.NodeID) bool {
	seen := g.roll.seen[node]
	return g.roll.answers[node] != nil || seen.last >= seen.first+rollCallFor
}

// nonVoters returns the journal nodes that the lane may have grown onto. A drain can be undone, so no disk is believed about one.
func (g *Group) nonVoters(members *journalpb.Members) []model.NodeID {
	nodes := slices.Sorted(slices.Values(slices.Concat(g.roll.witnesses, g.roll.drained, g.wanted)))
	return slices.DeleteFunc(slices.Compact(nodes), func(node model.NodeID) bool {
		return node.Role() != model.Journal || node == g.self || isVoter(members, node)
	})
}

// outsiders returns the nonVoters that have neither answered nor been declared lost.
func (g *Group) outsiders(c census) []model.NodeID {
	return slices.DeleteFunc(g.nonVoters(c.members), func(node model.NodeID) bool {
		return g.answered(node) || g.peer(node).lost || g.peer(node).report != nil
	})
}

// hasNoNewcomer reports whether no other node can have been a voter at the moment of a census. A newcomer need not know of its promotion,
// but holds the entry that made it a learner. So either the members name it, or its log goes beyond them, or it is one of the stale disks.
func (g *Group) hasNoNewcomer(c census, since time.Duration) bool {
	return isVoter(c.members, g.self) && len(c.members.GetLearners()) == 0 && !slices.ContainsFunc(g.nonVoters(c.members), func(node model.NodeID) bool {
		m := g.roll.answers[node]
		return (m == nil || time.Duration(m.Stamp) < since || m.LastIndex > c.floor.commit) && !g.isLost(node)
	})
}

// needsWorker reports whether all who know of later members could be among the journal nodes that have not answered.
func (t tally) needsWorker() bool { return t.voters < selfReliant || t.silent > t.gone && !t.excused }

// trustsADisk is false if every majority has a voter that has been running.
func (c census) trustsADisk() bool { return len(c.unheard)+c.unproven >= smallestQuorum(c.members) }

// shortfall says so if a witness has seen a commit that the heard logs lack. Only a voter that was not heard can make that up.
func (g *Group) shortfall(c census) string {
	seen := g.witnessed()
	if !c.floor.log.before(seen) {
		return ""
	}
	heard := slices.DeleteFunc(convert(c.members.GetVoters(), nodeID), func(node model.NodeID) bool { return slices.Contains(c.unheard, node) })
	short := fmt.Sprintf("other nodes saw this lane commit entry %d of term %d, and the logs of %s end at %d of term %d",
		seen.index, seen.term, names(heard), c.floor.log.index, c.floor.log.term)
	if len(c.unheard) == 0 {
		return short + "; restore their disks, " + recoveryAdvice
	}
	return fmt.Sprintf(`waiting to hear from %s, since %s; start what is down, which may hold the only copy of saved inputs, `+
		`or if that cannot be done, see "A lost majority" in docs/recovery.md`, names(c.unheard), short)
}

// doubt says why the voters of a census may not be the lane's, or their logs not its latest. It is empty if there is no reason.
func (g *Group) doubt(c census) string {
	if !c.trustsADisk() {
		return ""
	}
	if g.config.Objection != nil {
		if objection := g.config.Objection(g.config.Lane, c.floor.log.index); objection != "" {
			return objection
		}
	}
	if short := g.shortfall(c); short != "" {
		return short
	}
	if p := g.betterInformed(); p != nil {
		return fmt.Sprintf("waiting for the later topology that %s has", p.node)
	}
	if c.excused && c.silent+c.unproven < c.voters {
		return "" // No voter changes until the absence ends, which one of its witnesses would know, or else the voter that has been running.
	}
	var workers, informed int
	for node := range g.roll.seen {
		if node.Role() == model.Worker && g.answered(node) {
			workers++
			informed += int(min(g.roll.answers[node].GetRecord().GetIndex(), 1))
		}
	}
	outsiders, few := g.outsiders(c), len(c.members.GetVoters()) < selfReliant
	switch hasWorkers := slices.ContainsFunc(g.roll.witnesses, func(node model.NodeID) bool { return node.Role() == model.Worker }); {
	case len(outsiders) > 0:
		return fmt.Sprintf("waiting to hear from %s, in case the lane has grown since this disk's time; %s", names(outsiders), g.startOrDeclare(outsiders))
	case !hasWorkers:
	case c.gone > 0 && !c.excused || slices.ContainsFunc(g.nonVoters(c.members), g.isLost):
		return g.doubtLoss()
	case workers == 0 && c.needsWorker():
		return "waiting to hear from a worker, in case the lane has grown since this disk's time; start one"
	case g.now < g.guard.started+rollCallFor && (workers < enoughWorkers || few && informed < enoughWorkers):
		return "asking other nodes whether the lane has grown since this disk's time"
	}
	return ""
}

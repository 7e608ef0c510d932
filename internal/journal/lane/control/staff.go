package control

import (
	"fmt"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/journal/lane/placement"
	"github.com/reprise-grid/reprise/internal/journal/witness"
	"github.com/reprise-grid/reprise/internal/journal/zones"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// A new leader waits rosterTicks to hear from every worker before it moves any.
	rosterTicks = int(2500 * time.Millisecond / logbook.TickEvery)
	// goneTicks without word, a worker leaves the roster.
	goneTicks = int(6 * time.Second / logbook.TickEvery)
	// recruitTicks pass between two counts of the witnesses.
	recruitTicks = int(500 * time.Millisecond / logbook.TickEvery)
	// newForEpochs is how long after it was added a lane may still lack workers.
	newForEpochs = 500
)

// staff tells the workers which lanes to serve.
type staff struct {
	env     actor.Env
	standby *Standby
	roster  placement.Roster
	// rosterWait counts down the ticks before any worker is moved.
	rosterWait int
	unbalanced bool
	witnesses  *witness.Callers
	ticks      int
}

// tick reports whether the wait to hear from every worker has just ended.
func (s *staff) tick(topology *journalpb.Topology, epoch model.Epoch) (heardAll bool) {
	s.demoteSlowWorkers()
	if s.ticks++; s.ticks >= rosterTicks && s.ticks%recruitTicks == 0 {
		s.recruitWitnesses(topology)
	}
	s.unbalanced = s.roster.Age(goneTicks) || s.unbalanced
	if s.rosterWait > 0 {
		s.staffNewLanes(topology, epoch)
		s.rosterWait--
		return s.rosterWait == 0
	}
	if s.unbalanced {
		s.unbalanced = false
		for _, w := range s.roster.Balance(len(topology.Lanes)-1, topology.Drained) {
			s.sendRoster(w, topology)
		}
	}
	return false
}

func (s *staff) enlist(node model.NodeID, m *meshpb.Enlist, topology *journalpb.Topology) {
	if s.roster.Len() == 0 && len(m.Lanes) > 0 {
		s.rosterWait = rosterTicks
	}
	w, isNew := s.roster.Enlist(node, m.Lanes)
	reseated := w.Review(s.env.Uptime(), isNew, func(lane uint32) placement.Standing { return s.standby.standing(node, lane) })
	if zone := zones.OfWorker(topology, uint32(node), m.Zone); zone != w.Zone {
		w.Zone, reseated = zone, true
	}
	s.unbalanced, w.Share, w.Crowding = s.unbalanced || isNew || reseated, int64(m.ShareBytes), m.Crowding
	w.Cores, w.Holdings = int(m.Cores), make(map[string]int64, len(m.Holdings))
	w.Running = m.Running
	w.Machine, w.MachineCores, w.UsedMillicores = placement.Machine(m.Machine), int(m.MachineCores), int(m.UsedMillicores)
	for _, holding := range m.Holdings {
		w.Holdings[holding.Owner] = int64(holding.Bytes)
	}
	s.sendRoster(w, topology)
}

// recruitWitnesses addresses the workers that are needed. Each then calls on every journal node, whose lanes keep it told.
func (s *staff) recruitWitnesses(topology *journalpb.Topology) {
	var running []witness.Candidate
	for w := range s.roster.All() {
		running = append(running, witness.Candidate{Node: w.Node, Zone: w.Zone})
	}
	for _, node := range witness.Recruits(topology, running, s.witnesses.List()) {
		s.env.Send(actor.Addr{Node: node, Port: actor.PortWitness}, new(meshpb.Attest))
	}
}

func (s *staff) sendRoster(w *placement.Enlisted, topology *journalpb.Topology) {
	roster := &meshpb.Roster{Lanes: w.Lanes, TopologyVersion: topology.Version}
	if s.rosterWait == 0 && w.Machine != 0 {
		all := s.roster.Sharing(w)
		roster.Sharing = &meshpb.Sharing{Lanes: uint32(all.Lanes), Seats: uint32(all.Seats), Millicores: uint32(all.Millicores), UsedMillicores: uint32(all.Used)}
	}
	s.env.Send(actor.Addr{Node: w.Node, Port: actor.PortMain}, roster)
}

// staffNewLanes is for a leader that has yet to hear from every worker. Older lanes have theirs, heard or not,
// unless they say otherwise.
func (s *staff) staffNewLanes(topology *journalpb.Topology, epoch model.Epoch) {
	for id, config := range topology.Lanes {
		isNew := config.AfterEpoch != 0 && config.AfterEpoch+newForEpochs > uint64(epoch)
		crew := s.standby.report(id).GetCrew()
		if id > 0 && (isNew || crew != nil && len(crew.Sound) < placement.Copies && s.roster.HasIdle()) {
			for _, w := range s.roster.Staff(uint32(id), topology.Drained) {
				s.sendRoster(w, topology)
			}
		}
	}
}

func (s *staff) demoteSlowWorkers() {
	for lane := range uint32(len(s.standby.reports)) {
		for _, node := range s.standby.report(int(lane)).GetCrew().GetSlow() {
			if id := model.NodeID(node); s.standby.standing(id, lane) == placement.Slow && s.roster.Demote(id, lane, s.env.Uptime()) {
				s.unbalanced = true
			}
		}
	}
}

// unheardWorkers names those that reach the control lane, and not a lane that they serve.
func (s *staff) unheardWorkers(topology *journalpb.Topology) (problems []string) {
	for lane := 1; lane < len(topology.Lanes); lane++ {
		for _, w := range s.roster.Unheard(uint32(lane)) {
			if s.standby.standing(w.Node, uint32(lane)) == placement.Unheard {
				problems = append(problems, fmt.Sprintf("%s runs, but lane %d does not hear it; check its links to the lane's nodes", w.Node, lane))
			}
		}
	}
	return problems
}

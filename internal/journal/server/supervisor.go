package server

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/hop"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/journal/leads"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/journal/replies"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/journal/witness"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const (
	topologyFile = "topology"
	tickEvery    = time.Second
)

// supervisor is the actor at a journal node's PortMain. It follows the topology and relays outputs.
type supervisor struct {
	*Node
	env   *hop.Env
	relay *replies.Relay
	// stranded matches the commands of lanes that are silent.
	stranded gate.Commands

	hosting    bool
	callers    *witness.Callers
	holdings   *leads.Holdings
	departures map[model.LaneID]departure
	// tried is the last topology that it has tried to save.
	tried *journalpb.Topology
}

type tick struct{}

// Start is the start function of the node's actor at PortMain.
func (n *Node) Start(env actor.Env) actor.Actor {
	hops := &hop.Env{Env: env}
	s := &supervisor{Node: n, env: hops, relay: replies.NewRelay(hops), departures: map[model.LaneID]departure{}, callers: new(witness.Callers)}
	s.holdings = &leads.Holdings{Cores: n.cfg.Lanes.Cores}
	n.run.Store(env.Rand().Uint64() ^ uint64(env.Now()) | 1)
	wal.Start(env, n.log)
	env.Spawn(actor.PortWitness, func(env actor.Env) actor.Actor {
		return witness.New(env, n.cfg.Disk, n.Topology).Beside(n.log, s.callers).In("", n.cfg.Lanes.ClockID)
	})
	s.adopt(n.Topology())
	n.cfg.Lanes.Recovered = nil // A lane that starts here later has run since.
	env.Send(env.Self(), tick{})
	return s
}

func (s *supervisor) Receive(from actor.Addr, msg any) {
	switch m := msg.(type) {
	case replies.Passed, *meshpb.Listen, *meshpb.RepliesTaken:
		s.relay.Receive(from, m)
		s.env.PassToAll(from, m)
	case hop.Way:
		s.env.Set(m)
	case *meshpb.Forwarded:
		if agent, msg := s.env.Take(from, m); msg != nil {
			s.relay.Receive(agent, msg)
		}
	case *meshpb.Vouch:
		if from.Node.Role() == model.Worker {
			replies.SendCommands(s.env, s.stranded.Take(from.Node, m.Commands))
		}
	case *meshpb.GetTopology:
		s.env.Send(from, s.Topology())
	case *journalpb.Topology:
		if from.Node.Role() == model.Journal && m.Version > s.Topology().Version && startable(m) {
			if s.adopt(m); from.Node == s.cfg.ID {
				s.spread(m)
			}
			s.save(m)
		}
	case *reprisev1.LaneStatus:
		if from.Node.Role() == model.Journal {
			s.considerLeaving(m)
		}
	case *meshpb.NodesLost:
		if from.Node.Role() == model.Journal {
			s.passLoss(m)
		}
	case laneDropped:
		s.departures[m.lane] = departure{dropped: true}
		s.adopt(s.Topology())
	case tick:
		s.askAboutLeaving()
		s.saveAgain()
		s.relay.Expire()
		s.stranded.Sweep()
		nodes := s.Topology().Nodes
		peer := model.NodeID(nodes[s.env.Rand().IntN(len(nodes))].Id)
		s.env.Send(actor.Addr{Node: peer, Port: actor.PortMain}, &meshpb.GetTopology{})
		s.env.After(tickEvery, tick{})
	}
}

// passLoss tells the lanes, but only once the gateway has kept the act, and sent the word back without it.
func (s *supervisor) passLoss(word *meshpb.NodesLost) {
	if word.Act != nil {
		s.env.Send(actor.Addr{Node: s.cfg.ID, Port: actor.PortGateway}, word)
		return
	}
	for _, id := range s.Lanes() {
		s.env.Send(actor.Addr{Node: s.cfg.ID, Port: actor.LanePort(id)}, word)
	}
}

func (s *supervisor) Flush() { s.relay.Flush() }

// Brief implements actor.Brief.
func (*supervisor) Brief() bool { return true }

// startable keeps a faulty peer's topology off the disk, where it would stop every later start too.
func startable(t *journalpb.Topology) bool {
	unfounded := func(l *journalpb.LaneConfig) bool { return len(l.Founders) == 0 || slices.Contains(l.Founders, 0) }
	return producer.Routable(t) && !slices.ContainsFunc(t.Lanes, unfounded)
}

// adopt starts the lanes that are new to this node. One that is moving away
// keeps running, since it may be needed until its successor has caught up.
func (s *supervisor) adopt(topology *journalpb.Topology) {
	for _, node := range topology.Nodes {
		s.env.Learn(model.NodeID(node.Id), node.MeshAddress)
	}
	running := s.Lanes()
	for i, config := range topology.Lanes {
		id := model.LaneID(i)
		if slices.Contains(running, id) {
			s.env.Send(actor.Addr{Node: s.cfg.ID, Port: actor.LanePort(id)}, topology)
		} else if s.mayBeMember(id, config) {
			cfg := lane.Config{Settings: s.cfg.Lanes, ID: id, Topology: topology, Log: s.log, Disk: s.cfg.Disk, View: s.View(id), Configured: s.cfg.Configured, Callers: s.callers, Holdings: s.holdings}
			cfg.Elder = !config.Moved && slices.Contains(config.FoundingRuns, s.Run())
			s.env.Spawn(actor.LanePort(id), func(env actor.Env) actor.Actor { return lane.New(env, cfg) })
			running = append(running, id)
			delete(s.departures, id)
		}
	}
	if topology.Semantics > s.Topology().Semantics { // The gateway would hear of a switch later than this node's status says.
		s.env.Send(actor.Addr{Node: s.cfg.ID, Port: actor.PortGateway}, topology)
	}
	if s.cfg.OnTopology != nil {
		s.cfg.OnTopology(topology)
	}
	s.hostGrid(slices.Contains(running, model.ControlLane))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.topology, s.lanes = topology, running
}

func (s *supervisor) save(topology *journalpb.Topology) {
	log, first := s.env.Log(), s.tried != topology
	s.tried = topology
	write := func() {
		if err := SaveTopology(s.cfg.Disk, topology); err == nil {
			s.saved.Store(topology.Version)
		} else if first {
			log.Warn("cannot save the topology; this node keeps trying", "error", err)
		}
	}
	if s.cfg.Background == nil {
		write()
	} else {
		s.cfg.Background.Do(write)
	}
}

// saveAgain repeats a save that has not succeeded.
func (s *supervisor) saveAgain() {
	if topology := s.Topology(); topology.Version > max(s.SavedVersion(), 1) { // The first is in the configuration.
		s.save(topology)
	}
}

// spread passes on what a lane here has learnt, since epochs wait for the founders of a new lane to hear of it.
func (s *supervisor) spread(topology *journalpb.Topology) {
	for _, node := range topology.Nodes {
		s.env.Send(actor.Addr{Node: model.NodeID(node.Id), Port: actor.PortMain}, topology)
	}
}

func (s *supervisor) wanted(config *journalpb.LaneConfig) bool {
	return slices.Contains(config.Replicas, uint32(s.cfg.ID))
}

// mayBeMember reports whether a lane that is not running needs to. Its peers
// wait to hear from every voter, even from one that is leaving and has lost its disk.
func (s *supervisor) mayBeMember(id model.LaneID, config *journalpb.LaneConfig) bool {
	switch d := s.departures[id]; {
	case d.dropping:
		return false
	case s.wanted(config):
		return true
	default:
		return !d.dropped && (s.log.Last(id) > 0 || slices.Contains(logbook.Leavers(config), uint32(s.cfg.ID)))
	}
}

// hostGrid starts or stops the node's copy of the grid.
func (s *supervisor) hostGrid(host bool) {
	if host == s.hosting {
		return
	}
	if s.hosting = host; !host {
		s.env.Spawn(actor.PortGrid, vacate)
		return
	}
	s.cfg.HostGrid(s.env, s.cfg.Disk)
	s.env.Send(actor.Addr{Node: s.cfg.ID, Port: actor.LanePort(model.ControlLane)}, lane.TellLeadership{})
}

// SaveTopology gives a node's disk the topology that it starts with, unless it is configured with a later one.
func SaveTopology(fs disk.FS, topology *journalpb.Topology) error {
	return disk.WriteChecked(fs, topologyFile, model.Marshal(topology))
}

// LoadTopology returns what SaveTopology saved, or nil if the file is missing or damaged: peers have it too.
// The only error is for one of a later release.
func LoadTopology(fs disk.FS) (*journalpb.Topology, error) {
	var topology journalpb.Topology
	if saved, err := disk.ReadChecked(fs, topologyFile); err != nil || proto.Unmarshal(saved, &topology) != nil {
		return nil, nil //nolint:nilerr // Damage is no error.
	}
	return &topology, ledger.CheckTopology(&topology)
}

// ForgetTopology deletes what SaveTopology saved, if anything.
func ForgetTopology(fs disk.FS) error { return disk.Discard(fs, topologyFile) }

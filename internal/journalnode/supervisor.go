package journalnode

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/actor"
	"github.com/reprise-grid/reprise/internal/disk"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/gridhost"
	"github.com/reprise-grid/reprise/internal/lane"
	"github.com/reprise-grid/reprise/internal/model"
	"github.com/reprise-grid/reprise/internal/telemetry"
	"github.com/reprise-grid/reprise/internal/wal"
)

const (
	topologyFile = "topology"
	tickEvery    = time.Second
)

// supervisor is the actor at a journal node's PortMain. It follows the topology and relays outputs.
type supervisor struct {
	*Node
	env   actor.Env
	relay relay
}

type tick struct{}

// Start is the start function of the node's actor at PortMain.
func (n *Node) Start(env actor.Env) actor.Actor {
	s := &supervisor{Node: n, env: env}
	wal.Start(env, n.log)
	s.adopt(n.Topology())
	env.Send(env.Self(), tick{})
	return s
}

func (s *supervisor) Receive(from actor.Addr, msg any) {
	switch m := msg.(type) {
	case *meshpb.Outputs:
		if from.Node.Role() == model.Worker {
			s.relay.forward(m.Outputs)
		}
	case *meshpb.Listen:
		s.relay.listen(s.env, from, m.Addresses)
	case *meshpb.GetTopology:
		s.env.Send(from, s.Topology())
	case *journalpb.Topology:
		if from.Node.Role() == model.Journal && m.Version > s.Topology().Version {
			s.adopt(m)
			if err := SaveTopology(s.cfg.Disk, m); err != nil {
				s.env.Log().Warn("cannot save the topology; a restart will ask the other nodes for it", "error", err)
			}
		}
	case tick:
		s.relay.expire(s.env.Uptime())
		nodes := s.Topology().Nodes
		peer := model.NodeID(nodes[s.env.Rand().IntN(len(nodes))].Id)
		s.env.Send(actor.Addr{Node: peer, Port: actor.PortMain}, &meshpb.GetTopology{})
		s.env.After(tickEvery, tick{})
	}
}

func (s *supervisor) Flush() { s.relay.flush(s.env) }

// adopt starts the lanes that are new to this node. One that has moved away
// keeps running, since it may be needed until its successor has caught up.
func (s *supervisor) adopt(topology *journalpb.Topology) {
	for _, node := range topology.Nodes {
		s.env.Learn(model.NodeID(node.Id), node.MeshAddress)
	}
	running, stored := s.Lanes(), s.log.Lanes()
	for i, config := range topology.Lanes {
		id := model.LaneID(i)
		if slices.Contains(running, id) {
			s.env.Send(actor.Addr{Node: s.cfg.ID, Port: actor.LanePort(id)}, topology)
		} else if slices.Contains(config.Replicas, uint32(s.cfg.ID)) || slices.Contains(stored, id) {
			s.startLane(id, topology)
			running = append(running, id)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.topology, s.lanes = topology, running
}

func (s *supervisor) startLane(id model.LaneID, topology *journalpb.Topology) {
	cfg := lane.Config{Settings: s.cfg.Lanes, ID: id, Topology: topology, Log: s.log, Disk: s.cfg.Disk, View: s.View(id)}
	if id == model.ControlLane {
		store := telemetry.Start(s.env, s.cfg.Disk, s.cfg.TelemetryBytes)
		s.env.Spawn(actor.PortGrid, func(env actor.Env) actor.Actor { return gridhost.New(env, store) })
	}
	s.env.Spawn(actor.LanePort(id), func(env actor.Env) actor.Actor { return lane.New(env, cfg) })
}

// SaveTopology gives a node's disk the topology that it starts with, unless it is configured with a later one.
func SaveTopology(fs disk.FS, topology *journalpb.Topology) error {
	return disk.WriteChecked(fs, topologyFile, model.Marshal(topology))
}

// loadTopology returns nil if the file is missing or damaged: peers have it too.
func loadTopology(fs disk.FS) *journalpb.Topology {
	var topology journalpb.Topology
	if saved, err := disk.ReadChecked(fs, topologyFile); err != nil || proto.Unmarshal(saved, &topology) != nil {
		return nil
	}
	return &topology
}

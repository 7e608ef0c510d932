package server

import (
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/journal/packs"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// lingerEpochs pass between the news that a lane has let this node go and the
// deletion of its log. Each replica has yet to save that the change is committed,
// and until then a power cut would have them wait to hear from this node again.
const lingerEpochs = 3

// departure is how far a lane has got in leaving this node.
type departure struct {
	// releasedAt is the epoch at which the lane was first seen to do without this node, under that topology.
	releasedAt, topology uint64
	dropping, dropped    bool
}

// laneDropped tells the supervisor that the log no longer holds a lane.
type laneDropped struct{ lane model.LaneID }

// askAboutLeaving asks the leader of each lane that is moving away how far it is.
func (s *supervisor) askAboutLeaving() {
	// A node that missed a recovery may run a lane that the topology no longer has.
	for i, config := range s.Topology().Lanes {
		if id := model.LaneID(i); slices.Contains(s.Lanes(), id) && !s.wanted(config) {
			for _, node := range config.Replicas {
				s.env.Send(actor.Addr{Node: model.NodeID(node), Port: actor.LanePort(id)}, &meshpb.GetLaneStatus{})
			}
		}
	}
}

func (s *supervisor) considerLeaving(status *reprisev1.LaneStatus) {
	id, topology := model.LaneID(status.Lane), s.Topology()
	member := slices.ContainsFunc(status.Replicas, func(r *reprisev1.ReplicaStatus) bool { return r.Node == s.cfg.ID.String() })
	if member || status.TopologyVersion != topology.Version || !slices.Contains(s.Lanes(), id) || s.wanted(topology.Lanes[id]) {
		return
	}
	if d := s.departures[id]; d.topology != topology.Version {
		s.departures[id] = departure{releasedAt: status.Epoch, topology: topology.Version}
	} else if status.Epoch >= d.releasedAt+lingerEpochs {
		s.leave(id)
	}
}

func (s *supervisor) leave(id model.LaneID) {
	s.env.Log().Info("the lane has moved to other nodes; deleting it here", "lane", id)
	s.departures[id] = departure{dropping: true}
	s.mu.Lock()
	s.lanes = slices.DeleteFunc(s.lanes, func(running model.LaneID) bool { return running == id })
	s.mu.Unlock()
	if id == model.ControlLane {
		s.hostGrid(false)
	}
	s.env.Spawn(actor.ReaderPort(id), vacate)
	s.env.Spawn(actor.PacksPort(id), func(env actor.Env) actor.Actor {
		if err := (packs.Files{FS: s.cfg.Disk, Lane: id}).Forget(); err != nil {
			env.Log().Warn("cannot delete the checkpoints of a lane that has moved away", "lane", id, "error", err)
		}
		return vacate(env)
	})
	// An actor starts only once the one at its port has ended, so the drop follows the replica's last write.
	s.env.Spawn(actor.LanePort(id), func(env actor.Env) actor.Actor {
		lane.ForgetLedger(s.cfg.Disk, id)
		env.Send(actor.Addr{Node: s.cfg.ID, Port: actor.PortLog}, &wal.Write{Lane: id, Drop: true})
		return dropper{env}
	})
}

// dropper takes a replica's place until the log has dropped its lane.
type dropper struct{ env actor.Env }

func (d dropper) Receive(_ actor.Addr, msg any) {
	if done, ok := msg.(wal.Written); ok && done.Write.Drop {
		d.env.Send(actor.Addr{Node: d.env.Self().Node, Port: actor.PortMain}, laneDropped{done.Write.Lane})
		d.env.Stop()
	}
}

func (dropper) Flush() {}

// vacate, when spawned, ends whichever actor is at its port.
func vacate(env actor.Env) actor.Actor {
	env.Stop()
	return dropper{env}
}

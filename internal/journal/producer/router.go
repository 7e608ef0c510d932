package producer

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// askGap spaces out questions about one lane's leader.
	askGap = 20 * time.Millisecond
	// refreshGap spaces out requests for the topology.
	refreshGap = 100 * time.Millisecond
)

// Router tracks the topology and guesses each lane's leader. It is embedded in
// an actor, which calls Suspect when answers fail to come.
type Router struct {
	env       actor.Env
	topology  *journalpb.Topology
	routes    []route
	nextFetch time.Duration
	// planned says that a roll call is to come.
	planned bool
}

// reign is a guess at a lane's leader. What was sent in one must be sent again in the next.
type reign struct {
	leader model.NodeID
	// confirmed is the latest term that a node has said itself that it leads.
	confirmed uint64
}

type route struct {
	reign
	term    uint64
	nextAsk time.Duration
	// handing is the node that has just named another as the leader. Until that one has won, it names the first in turn.
	handing model.NodeID
	// ledUntil is how long the last such word shows the lane to have a majority.
	ledUntil time.Duration
	// used says that something was sent since the last roll call.
	used     bool
	silences []silence
	// accused says that the last question named some replica as unreached, which the next must take back.
	accused bool
}

// NewRouter starts from a topology that may be out of date.
func NewRouter(env actor.Env, topology *journalpb.Topology) *Router {
	r := &Router{env: env}
	r.adopt(topology)
	return r
}

// Topology returns the newest topology seen.
func (r *Router) Topology() *journalpb.Topology { return r.topology }

// Replicas returns the nodes of a lane, or none if the lane is not known yet.
func (r *Router) Replicas(lane model.LaneID) []uint32 {
	if int(lane) >= len(r.routes) {
		r.Refresh()
		return nil
	}
	return r.topology.Lanes[lane].Replicas
}

// Leader returns the best guess at a lane's leader, or 0 if the lane is not known yet.
func (r *Router) Leader(lane model.LaneID) model.NodeID { return r.reign(lane).leader }

// Term returns the latest term in which a node has said itself that it leads a lane.
func (r *Router) Term(lane model.LaneID) uint64 { return r.reign(lane).confirmed }

// led reports whether a node has just said itself that it leads a lane.
func (r *Router) led(lane model.LaneID) bool {
	return int(lane) < len(r.routes) && r.env.Uptime() < r.routes[lane].ledUntil
}

func (r *Router) reign(lane model.LaneID) reign {
	if len(r.Replicas(lane)) == 0 {
		return reign{}
	}
	return r.routes[lane].reign
}

// Send sends msg to the best guess at a lane's leader.
func (r *Router) Send(lane model.LaneID, msg any) {
	if leader := r.Leader(lane); leader != 0 {
		r.routes[lane].used = true
		r.planRollCall()
		r.env.Send(actor.Addr{Node: leader, Port: actor.LanePort(lane)}, msg)
	}
}

// Suspect asks every replica of a lane who leads it.
func (r *Router) Suspect(lane model.LaneID) {
	replicas := r.Replicas(lane)
	if len(replicas) == 0 || r.env.Uptime() < r.routes[lane].nextAsk {
		return
	}
	r.routes[lane].nextAsk = r.env.Uptime() + askGap
	question := &meshpb.WhoLeads{}
	if r.dials() {
		question.Unreached = r.routes[lane].ask(replicas, r.env.Uptime())
		r.planRollCall()
	}
	for _, node := range replicas {
		r.env.Send(actor.Addr{Node: model.NodeID(node), Port: actor.LanePort(lane)}, question)
	}
}

// Refresh asks a journal node for the topology.
func (r *Router) Refresh() {
	if r.env.Uptime() < r.nextFetch {
		return
	}
	r.nextFetch = r.env.Uptime() + refreshGap
	node := r.topology.Nodes[r.env.Rand().IntN(len(r.topology.Nodes))]
	r.env.Send(actor.Addr{Node: model.NodeID(node.Id), Port: actor.PortMain}, &meshpb.GetTopology{})
}

// Receive takes Leader and Topology messages, and reports whether msg was one.
// It also learns from a NOT_LEADER reply, which it leaves to its user.
func (r *Router) Receive(from actor.Addr, msg any) bool {
	if from.Node.Role() != model.Journal && from.Node != r.env.Self().Node {
		return false
	}
	if lane, ok := from.Port.Lane(); ok && int(lane) < len(r.routes) && r.showsReach(msg) {
		r.heard(lane, from.Node)
	}
	switch m := msg.(type) {
	case rollCall:
		if m.owner == r {
			r.callRoll()
		}
		return m.owner == r
	case *journalpb.Topology:
		if m.Version > r.topology.Version && Routable(m) {
			r.adopt(m)
		}
		return true
	case *meshpb.Leader:
		// The guessed leader is believed in any term, so that a wrong term cannot stick.
		rt := r.routeOf(from)
		if rt != nil && m.Node != 0 && (m.Term >= rt.term || from.Node == rt.leader) {
			rt.leader, rt.term, rt.handing = model.NodeID(m.Node), m.Term, 0
			if rt.leader == from.Node {
				rt.confirmed, rt.ledUntil = m.Term, r.env.Uptime()+Vouched
			}
		}
		return true
	case *meshpb.OfferReply:
		rt := r.routeOf(from)
		if rt == nil || m.Status != meshpb.OfferReply_STATUS_NOT_LEADER || from.Node != rt.leader {
			break
		}
		if named := model.NodeID(m.Leader); named != 0 && named != rt.handing {
			rt.leader, rt.handing = named, from.Node
		} else {
			lane, _ := from.Port.Lane()
			r.Suspect(lane)
		}
	}
	return false
}

// Routable reports whether a topology has nodes, and replicas for each lane. Only a faulty peer sends one that does not.
func Routable(t *journalpb.Topology) bool {
	return len(t.Nodes) > 0 && len(t.Lanes) > 0 && !slices.ContainsFunc(t.Lanes, func(l *journalpb.LaneConfig) bool { return len(l.GetReplicas()) == 0 })
}

func (r *Router) routeOf(from actor.Addr) *route {
	lane, ok := from.Port.Lane()
	if !ok || int(lane) >= len(r.routes) {
		return nil
	}
	return &r.routes[lane]
}

func (r *Router) adopt(topology *journalpb.Topology) {
	r.topology = topology
	for _, node := range topology.Nodes {
		r.env.Learn(model.NodeID(node.Id), node.MeshAddress)
	}
	// A recovery may give up lanes that had been added.
	r.routes = r.routes[:min(len(r.routes), len(topology.Lanes))]
	for _, lane := range topology.Lanes[len(r.routes):] {
		r.routes = append(r.routes, route{reign: reign{leader: model.NodeID(lane.Replicas[0])}})
	}
}

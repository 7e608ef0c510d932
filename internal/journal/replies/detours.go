package replies

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// detourAfter so many renewals without an answer, a listener also tries to reach a relay by way of another.
const detourAfter = 3

// routes are a listener's ways to the relays. Without a detour, one cut link would leave it in doubt for good.
type routes map[model.NodeID]route

type route struct {
	// unanswered counts the renewals since the last answer that came directly, of which there has been one if reached says so.
	unanswered int
	reached    bool
	// via, unless 0, is the relay in between. works says that it has brought an answer since the last renewal.
	via   model.NodeID
	works bool
}

func (r routes) renew(self model.NodeID, topology *journalpb.Topology) {
	var hops []model.NodeID
	for _, node := range topology.GetNodes() {
		if id := model.NodeID(node.Id); id != self && r[id].reached && r[id].unanswered < detourAfter-1 {
			hops = append(hops, id)
		}
	}
	for _, node := range topology.GetNodes() {
		to := r[model.NodeID(node.Id)]
		if to.unanswered++; to.unanswered >= detourAfter && !to.works && len(hops) > 0 {
			to.via = hops[(slices.Index(hops, to.via)+1)%len(hops)]
		}
		to.works = false
		r[model.NodeID(node.Id)] = to
	}
}

func (r routes) answered(relay, via model.NodeID) {
	if to := r[relay]; via == 0 {
		r[relay] = route{reached: true}
	} else if to.via != 0 {
		to.via, to.works = via, true
		r[relay] = to
	}
}

// ask sends to every relay directly too, which is how a link is found to be mended.
func (r routes) ask(env actor.Env, topology *journalpb.Topology, listen *meshpb.Listen) {
	for _, node := range topology.GetNodes() {
		relay := actor.Addr{Node: model.NodeID(node.Id), Port: actor.PortMain}
		if env.Send(relay, listen); r[relay.Node].via != 0 {
			ByWayOf(env, r[relay.Node].via).Send(relay, listen)
		}
	}
}

// ByWayOf returns an Env whose messages between a listener and a relay go through another relay, unless that is 0.
func ByWayOf(env actor.Env, via model.NodeID) actor.Env {
	if via == 0 {
		return env
	}
	return detour{env, via}
}

type detour struct {
	actor.Env
	via model.NodeID
}

func (d detour) Send(to actor.Addr, msg any) {
	out := &meshpb.Detour{Relay: uint32(d.Self().Node), Node: uint32(to.Node), Port: uint32(to.Port)}
	switch m := msg.(type) {
	case *meshpb.Listen:
		out = &meshpb.Detour{Relay: uint32(to.Node), Kind: &meshpb.Detour_Listen{Listen: m}}
	case *meshpb.OutputsTaken:
		out = &meshpb.Detour{Relay: uint32(to.Node), Kind: &meshpb.Detour_Taken{Taken: m}}
	case *meshpb.Listening:
		out.Kind = &meshpb.Detour_Listening{Listening: m}
	case *meshpb.Outputs:
		out.Kind = &meshpb.Detour_Outputs{Outputs: m}
	}
	d.Env.Send(actor.Addr{Node: d.via, Port: actor.PortMain}, out)
}

// Unwrap returns the relay and the message that a detour brings to a listener.
func Unwrap(m *meshpb.Detour) (from actor.Addr, msg any) {
	if from = (actor.Addr{Node: model.NodeID(m.Relay), Port: actor.PortMain}); m.GetListening() != nil {
		return from, m.GetListening()
	}
	return from, m.GetOutputs()
}

// PassOn is the work of the relay in between. It reports whether the detour ends at this relay instead.
func PassOn(env actor.Env, from actor.Addr, m *meshpb.Detour, topology *journalpb.Topology) (arrived bool) {
	relay, inbound := model.NodeID(m.Relay), m.GetListen() != nil || m.GetTaken() != nil
	switch {
	case !isRelay(topology, relay):
	case !inbound:
		if from.Node == relay {
			env.Send(actor.Addr{Node: model.NodeID(m.Node), Port: actor.Port(m.Port)}, m)
		}
	case relay == env.Self().Node:
		return from.Node.Role() == model.Journal && m.Node != 0
	default:
		env.Send(actor.Addr{Node: relay, Port: actor.PortMain}, &meshpb.Detour{Relay: m.Relay, Node: uint32(from.Node), Port: uint32(from.Port), Kind: m.Kind})
	}
	return false
}

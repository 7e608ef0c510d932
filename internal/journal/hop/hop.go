// Package hop serves an agent that cannot reach a lane's leader, through a follower that it can reach.
//
// The leader chooses the follower, and names it to the agent as the leader. So the agent needs no part in this, and
// whatever it says of its links changes only the way of its own messages.
package hop

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// life is how long a Way holds. Its agent's word renews it each second.
const life = 3 * time.Second

// Way says that the messages between an agent and a leader's node go through Via, or directly if that is 0. It is a message within one node.
type Way struct{ Agent, Leader, Via model.NodeID }

type heldWay struct {
	Way
	until time.Duration
}

// Env sends by the ways that it has been told of.
type Env struct {
	actor.Env
	ways []heldWay
}

// Set replaces the way between that agent and that leader.
func (e *Env) Set(w Way) {
	now := e.Uptime()
	e.ways = slices.DeleteFunc(e.ways, func(old heldWay) bool { return now >= old.until || old.Agent == w.Agent && old.Leader == w.Leader })
	if w.Via != 0 {
		e.ways = append(e.ways, heldWay{w, now + life})
	}
}

// Via returns the node through which this one sends to another, or 0.
func (e *Env) Via(node model.NodeID) model.NodeID {
	for _, w := range e.ways {
		if w.Agent == node && w.Leader == e.Self().Node && e.Uptime() < w.until {
			return w.Via
		}
	}
	return 0
}

// Send implements actor.Env.
func (e *Env) Send(to actor.Addr, msg any) {
	if via := e.Via(to.Node); via != 0 {
		e.forward(via, to, false, msg)
	} else {
		e.Env.Send(to, msg)
	}
}

// SendWithin implements actor.Env.
func (e *Env) SendWithin(d time.Duration, to actor.Addr, msg any) {
	if via := e.Via(to.Node); via != 0 {
		e.forward(via, to, false, msg)
	} else {
		e.Env.SendWithin(d, to, msg)
	}
}

// Pass gives an agent's message to the same port of a leader's node.
func (e *Env) Pass(agent actor.Addr, leader model.NodeID, msg any) {
	e.forward(leader, agent, true, msg)
}

// PassToAll does that for each leader to which this node is the agent's way.
func (e *Env) PassToAll(agent actor.Addr, msg any) {
	for _, w := range e.ways {
		if w.Agent == agent.Node && w.Via == e.Self().Node && e.Uptime() < w.until {
			e.Pass(agent, w.Leader, msg)
		}
	}
}

func (e *Env) forward(next model.NodeID, agent actor.Addr, fromAgent bool, msg any) {
	if body, err := anypb.New(msg.(proto.Message)); err == nil { // Otherwise it is lost, as any message may be.
		m := &meshpb.Forwarded{Agent: uint32(agent.Node), Port: uint32(agent.Port), FromAgent: fromAgent, Body: body}
		e.Env.Send(actor.Addr{Node: next, Port: e.Self().Port}, m)
	}
}

// Take sends a message for an agent on to it, and returns one from an agent. Otherwise msg is nil.
// The agent answers to this node, which is therefore its way back, whatever it has heard of the agent's links.
func (e *Env) Take(from actor.Addr, m *meshpb.Forwarded) (agent actor.Addr, msg proto.Message) {
	agent = actor.Addr{Node: model.NodeID(m.Agent), Port: actor.Port(m.Port)}
	msg, err := m.Body.UnmarshalNew()
	if err != nil || from.Node.Role() != model.Journal || agent.Node.Role() != model.Agent {
		return agent, nil
	}
	if m.FromAgent {
		return agent, msg
	}
	e.Set(Way{Agent: agent.Node, Leader: from.Node, Via: e.Self().Node})
	e.Env.Send(agent, msg)
	return agent, nil
}

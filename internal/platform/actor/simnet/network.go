package simnet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/wire"
)

// Conditions describe the network in one direction. Messages keep their order, as
// over TCP, unless they are duplicated or reordered.
type Conditions struct {
	// A message takes Latency, and up to Jitter more.
	Latency, Jitter time.Duration
	// Loss, Duplicate and Reorder are probabilities for each message.
	Loss, Duplicate, Reorder float64
	// Straggle is the longest that a duplicate or reordered message is held. 0 means 20 ms.
	Straggle time.Duration
	// BytesPerSecond limits each pair of nodes, unless it is 0.
	BytesPerSecond int64
}

// route is the way from one node to another.
type route struct {
	from, to   model.NodeID
	cut        bool
	conditions *Conditions
	// last is when the latest message in order arrives.
	last time.Duration
}

func (s *Sim) route(from, to model.NodeID) *route {
	key := [2]model.NodeID{from, to}
	r := s.routes[key]
	if r == nil {
		r = &route{from: from, to: to}
		s.routes[key] = r
	}
	return r
}

// Cut loses all that one node sends to another, in that direction only.
func (s *Sim) Cut(from, to model.NodeID) { s.route(from, to).cut = true }

// Mend undoes a Cut.
func (s *Sim) Mend(from, to model.NodeID) { s.route(from, to).cut = false }

// Isolate cuts a group of nodes off from all others, in both directions.
func (s *Sim) Isolate(group ...model.NodeID) {
	inside := map[model.NodeID]bool{}
	for _, id := range group {
		inside[id] = true
	}
	for _, id := range group {
		for _, other := range s.nodes {
			if !inside[other.id] {
				s.Cut(id, other.id)
				s.Cut(other.id, id)
			}
		}
	}
}

// SetRoute gives one direction between two nodes its own conditions, in place of Network.
func (s *Sim) SetRoute(from, to model.NodeID, c Conditions) { s.route(from, to).conditions = &c }

// Heal undoes every Cut, Isolate and SetRoute. It leaves Network as it is.
func (s *Sim) Heal() {
	for _, r := range s.routes {
		r.cut, r.conditions = false, nil
	}
}

// send takes a message that leaves a running node at that time.
func (n *Node) send(port actor.Port, to actor.Addr, msg any, at time.Duration) {
	s, from := n.sim, actor.Addr{Node: n.id, Port: port}
	if to.Node != n.id {
		n.release(to.Node, at)
		s.transmit(n, from, to, msg, at)
	} else if p := n.boot.actors[to.Port]; p != nil && at == s.now && s.running != nil {
		p.deliver(mail{from, msg})
	} else if p != nil {
		s.agenda.Add(at, event{receiver: p, mail: mail{from, msg}})
	}
}

// waiting is a message from SendWithin.
type waiting struct {
	mail
	to actor.Addr
}

// hold keeps a message for another node until that time at the latest.
func (n *Node) hold(from, to actor.Addr, msg any, until time.Duration) {
	b := n.boot
	if b.unhurried == nil {
		b.unhurried = map[model.NodeID][]waiting{}
	}
	b.unhurried[to.Node] = append(b.unhurried[to.Node], waiting{mail{from, msg}, to})
	n.sim.agenda.Add(until, event{call: func() {
		if n.boot == b {
			n.release(to.Node, until)
		}
	}})
}

func (n *Node) release(to model.NodeID, at time.Duration) {
	for _, w := range n.boot.unhurried[to] {
		n.sim.transmit(n, w.from, w.to, w.msg, at)
	}
	delete(n.boot.unhurried, to)
}

// transmit encodes a message at once, so that nothing is shared between nodes.
func (s *Sim) transmit(n *Node, from, to actor.Addr, msg any, at time.Duration) {
	s.stats.Sent++
	if s.Filter != nil && !s.Filter(from, to, msg) {
		s.stats.Dropped++
		return
	}
	frame := wire.NewFrame(from.Port, to.Port, msg)
	if limit := wire.MaxBody(from.Node, to.Node); frame.Size > limit {
		panic(fmt.Sprintf("simnet: %s sent a %T of %d bytes; the limit is %d", n.id, msg, frame.Size, limit))
	}
	s.scratch = must(frame.Append(s.scratch[:0]))
	s.stats.Bytes += uint64(len(s.scratch))
	s.trace(xxhash.Sum64(s.scratch))
	e := event{
		route: s.route(from.Node, to.Node), port: to.Port, sender: n.boot, size: len(s.scratch),
		mail: mail{from, must(wire.Decode(s.scratch)).Message},
	}
	if at > s.now {
		s.agenda.Add(at, e)
	} else {
		s.depart(n, &e)
	}
}

// depart puts a message on the network, unless its node stopped before it got that far.
func (s *Sim) depart(n *Node, e *event) {
	r, c := e.route, &s.Network
	if r.conditions != nil {
		c = r.conditions
	}
	if n.boot != e.sender || r.cut || !s.connected(n, r.to) || s.chance(c.Loss) {
		s.stats.Dropped++
		return
	}
	arrival, straggle := s.now+n.SendDelay+c.Latency+s.upTo(c.Jitter), cmp.Or(c.Straggle, 20*time.Millisecond)
	if s.chance(n.PacketLoss) {
		arrival += 2 * (c.Latency + c.Jitter)
	}
	if s.chance(c.Reorder) {
		arrival += s.upTo(straggle)
	} else {
		arrival = max(arrival, r.last)
		if c.BytesPerSecond > 0 {
			arrival += time.Duration(int64(e.size) * int64(time.Second) / c.BytesPerSecond)
		}
		r.last = arrival
	}
	e.departed = true
	s.agenda.Add(arrival, *e)
	if s.chance(c.Duplicate) {
		e.mail.msg = proto.Clone(e.mail.msg.(proto.Message))
		s.agenda.Add(arrival+s.upTo(straggle), *e)
	}
}

// hangUp tells the other nodes' lanes that this one's connections have closed, behind what it has sent them.
func (n *Node) hangUp() {
	s := n.sim
	for _, other := range s.nodes {
		r, life := s.route(n.id, other.id), other.boot
		if other == n || life == nil || r.cut {
			continue
		}
		arrival := s.now + n.SendDelay + cmp.Or(r.conditions, &s.Network).Latency
		s.agenda.Add(max(arrival, r.last)+1, event{call: func() {
			for _, port := range slices.Sorted(maps.Keys(life.actors)) {
				if _, isLane := port.Lane(); isLane {
					life.actors[port].deliver(mail{actor.Addr{Node: n.id}, actor.Closed{}})
				}
			}
		}})
	}
}

// connected reports whether a node can dial another, or has been dialled by its present life.
func (s *Sim) connected(n *Node, to model.NodeID) bool {
	if to.Role() == model.Journal {
		return true
	}
	caller := n.boot.dialled[to]
	return caller != nil && caller == s.byID[to].boot
}

func (s *Sim) arrive(e *event) {
	n := s.byID[e.route.to]
	if n == nil || n.boot == nil || e.route.cut {
		s.stats.Dropped++
		return
	}
	if e.route.from.Role() != model.Journal && e.sender == s.byID[e.route.from].boot {
		n.boot.dialled[e.route.from] = e.sender
	}
	if p := n.boot.actors[e.port]; p != nil {
		p.deliver(e.mail)
	} else {
		s.stats.Dropped++
	}
}

// must panics if one of our own messages cannot be encoded or decoded.
func must[T any](value T, err error) T {
	if err != nil {
		panic("simnet: " + err.Error())
	}
	return value
}

package server

import (
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/replies"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// listenLease is how long a listener may be silent and still get all its replies.
	listenLease = time.Minute
	// A node that has just started can feed copies before its listeners have renewed their leases. For so long,
	// it keeps that many bytes of outputs for them, as the other copy's worker may die before sending its own.
	earlyFor, earlyBytes = 2 * time.Second, 8 << 20
)

// relay passes cells' commands and replies to the agents and gateways that listen for them.
// Commands are resent by their cells' copies. A listener gets each reply, or word that some are lost.
type relay struct {
	copies    map[actor.Addr]*source
	listeners map[actor.Addr]*listener
	leases    map[uint64][]lease
	// waiting are the listeners that have something to flush.
	waiting []*listener
	// early holds the outputs that found no listener, by address. It is nil after earlyUntil.
	early      map[uint64][]*meshpb.Output
	earlySize  int
	earlyUntil time.Duration
}

func newRelay(now time.Duration) relay {
	return relay{
		copies: map[actor.Addr]*source{}, listeners: map[actor.Addr]*listener{}, leases: map[uint64][]lease{},
		early: map[uint64][]*meshpb.Output{}, earlyUntil: now + earlyFor,
	}
}

type source struct {
	replies.Receiver
	expires time.Duration
}

type listener struct {
	*replies.Sender
	addr     actor.Addr
	expires  time.Duration
	outgoing []*meshpb.Output
}

type lease struct {
	holder  *listener
	expires time.Duration
}

func (r *relay) listen(env actor.Env, from actor.Addr, addresses []uint64) {
	l := r.listeners[from]
	if l == nil {
		l = &listener{Sender: replies.NewSender(env, r.early == nil || r.earlySize >= earlyBytes), addr: from}
		r.listeners[from] = l
	}
	l.expires = env.Uptime() + listenLease
	reply := &meshpb.Listening{Probe: l.Probe()}
	for _, address := range addresses {
		if from.Node.Role() != model.Journal && address != model.AgentAddress(from.Node) {
			continue
		}
		others := slices.DeleteFunc(r.leases[address], func(other lease) bool { return other.holder == l })
		r.leases[address] = append(others, lease{l, l.expires})
		reply.Addresses = append(reply.Addresses, address)
		if waiting := r.early[address]; waiting != nil {
			delete(r.early, address)
			r.forward(waiting)
		}
	}
	env.Send(from, reply)
}

func (r *relay) confirm(env actor.Env, from actor.Addr, m *meshpb.OutputsTaken) {
	if l := r.listeners[from]; l != nil {
		for _, again := range l.Confirm(m) {
			env.Send(from, again)
		}
	}
}

func (r *relay) expire(now time.Duration) {
	if now > r.earlyUntil {
		r.early = nil
	}
	for address, leases := range r.leases {
		r.leases[address] = slices.DeleteFunc(leases, func(l lease) bool { return now > l.expires })
	}
	maps.DeleteFunc(r.leases, func(_ uint64, leases []lease) bool { return len(leases) == 0 })
	maps.DeleteFunc(r.listeners, func(_ actor.Addr, l *listener) bool { return now > l.expires })
	maps.DeleteFunc(r.copies, func(_ actor.Addr, s *source) bool { return now > s.expires })
}

// take forwards what a copy has sent.
func (r *relay) take(env actor.Env, m *meshpb.Outputs) {
	sender := replies.SenderOf(m.Batch)
	s := r.copies[sender]
	if s == nil {
		s = new(source)
		r.copies[sender] = s
	}
	s.expires = env.Uptime() + listenLease
	outputs, lost := s.Take(env, m)
	if lost {
		for _, l := range r.listeners {
			l.Lost()
		}
	}
	r.forward(outputs)
}

func (r *relay) forward(outputs []*meshpb.Output) {
	for _, output := range outputs {
		address := model.Mailbox(output.Address)
		if r.early != nil && r.earlySize < earlyBytes && len(r.leases[address]) == 0 {
			r.early[address] = append(r.early[address], output)
			r.earlySize += replies.Size(output)
		}
		for _, l := range r.leases[address] {
			if len(l.holder.outgoing) == 0 {
				r.waiting = append(r.waiting, l.holder)
			}
			l.holder.outgoing = append(l.holder.outgoing, output)
		}
	}
}

func (r *relay) flush(env actor.Env) {
	for _, l := range r.waiting {
		for m := range l.Batches(l.outgoing) {
			env.Send(l.addr, m)
		}
		l.outgoing = nil
	}
	clear(r.waiting)
	r.waiting = r.waiting[:0]
}

// Brief implements actor.Brief. Only a change of topology touches the disk.
func (*supervisor) Brief() bool { return true }

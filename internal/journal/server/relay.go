package server

import (
	"maps"
	"math"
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
	// longestTransit is how long copies keep a reply that this relay has, and its listener has not confirmed.
	longestTransit = 5 * time.Second
	// maxMissed bounds the addresses that are remembered to have missed replies.
	maxMissed = 1 << 16
)

// relay passes cells' commands and replies to the agents and gateways that listen for them.
// Commands are resent by their cells' copies. A listener gets each reply, or word that some are lost.
type relay struct {
	copies    map[actor.Addr]*source
	listeners map[actor.Addr]*listener
	leases    map[uint64][]lease
	// missed holds the addresses whose replies found no listener: a session's until that uptime, and an agent's until it is told.
	missed map[uint64]time.Duration
	now    time.Duration // as of the last tick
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
		early: map[uint64][]*meshpb.Output{}, earlyUntil: now + earlyFor, missed: map[uint64]time.Duration{}, now: now,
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
	// It has confirmed all that came before clearedAt. probed is the latest batch as of probedAt.
	clearedAt, probedAt time.Duration
	probed              uint64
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
	if len(l.outgoing) == 0 {
		if l.probed, l.probedAt = reply.Probe.Batch.Number, env.Uptime(); !l.Waiting() {
			l.clearedAt = l.probedAt
		}
	}
	for _, address := range addresses {
		if from.Node.Role() != model.Journal && address != model.AgentAddress(from.Node) {
			continue
		}
		others := slices.DeleteFunc(r.leases[address], func(other lease) bool { return other.holder == l })
		r.leases[address] = append(others, lease{l, l.expires})
		reply.Addresses = append(reply.Addresses, address)
		if _, missed := r.missed[address]; missed && from.Node.Role() == model.Agent {
			delete(r.missed, address)
			l.Lost()
		} else if missed {
			reply.Missed = append(reply.Missed, address)
		}
		if waiting := r.early[address]; waiting != nil {
			delete(r.early, address)
			r.forward(waiting)
		}
	}
	env.Send(from, reply)
}

func (r *relay) confirm(env actor.Env, from actor.Addr, m *meshpb.OutputsTaken) {
	if l := r.listeners[from]; l != nil {
		if m.Stream == l.Probe().Batch.Stream && m.Taken >= l.probed {
			l.clearedAt = l.probedAt
		}
		for _, again := range l.Confirm(m) {
			env.Send(from, again)
		}
	}
}

func (r *relay) expire(now time.Duration) {
	if r.now = now; now > r.earlyUntil {
		for _, address := range slices.Sorted(maps.Keys(r.early)) {
			for _, output := range r.early[address] {
				r.miss(output)
			}
		}
		r.early = nil
	}
	maps.DeleteFunc(r.missed, func(_ uint64, until time.Duration) bool { return now > until })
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
	outputs, lost := s.TakeForOthers(env, m, func() time.Duration { return r.cleared(env.Uptime()) })
	if lost {
		for _, l := range r.listeners {
			l.Lost()
		}
	}
	r.forward(outputs)
}

// cleared returns the uptime before which every reply has reached its listeners, or has taken too long.
func (r *relay) cleared(now time.Duration) time.Duration {
	at := now
	for _, l := range r.listeners {
		if heard := l.expires - listenLease; (l.Waiting() || len(l.outgoing) > 0) && now-heard < longestTransit {
			at = min(at, l.clearedAt)
		}
	}
	return max(at, now-longestTransit)
}

func (r *relay) forward(outputs []*meshpb.Output) {
	for _, output := range outputs {
		address := model.Mailbox(output.Address)
		switch {
		case len(r.leases[address]) > 0:
		case r.early != nil && r.earlySize < earlyBytes:
			r.early[address] = append(r.early[address], output)
			r.earlySize += replies.Size(output)
		default:
			r.miss(output)
		}
		for _, l := range r.leases[address] {
			if len(l.holder.outgoing) == 0 {
				r.waiting = append(r.waiting, l.holder)
			}
			l.holder.outgoing = append(l.holder.outgoing, output)
		}
	}
}

func (r *relay) miss(output *meshpb.Output) {
	switch address := model.Mailbox(output.Address); {
	case output.Reservation != 0, len(r.missed) >= maxMissed:
	case address == model.AgentAddress(model.NodeID(address)):
		r.missed[address] = math.MaxInt64
	default:
		r.missed[address] = r.now + listenLease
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

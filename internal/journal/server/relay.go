package server

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
	"github.com/reprise-grid/reprise/internal/journal/replies"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// listenLease is how long a listener may be silent and still get all its replies.
	listenLease = time.Minute
	// A node that has just started can feed copies before its listeners have renewed their leases. For so long,
	// it keeps that many bytes of outputs for them, as the other copy's worker may die before sending its own.
	earlyFor, earlyBytes = 2 * time.Second, 8 << 20
	// strayGap is how finely the times of replies without a listener are remembered.
	strayGap = 100 * time.Millisecond
	// A listener's messages take its detour for detourFor after it last renewed that way.
	detourFor = 1500 * time.Millisecond
	// maxMissed bounds the addresses that are remembered to have missed replies.
	maxMissed = 1 << 16
)

// relay passes cells' commands and replies to the agents and gateways that listen for them.
// Commands are resent by their cells' copies. A listener gets each reply, or word that some are lost.
type relay struct {
	listeners map[actor.Addr]*listener
	leases    map[uint64][]lease
	// missed holds the addresses whose replies found no listener: a session's until that uptime, and an agent's until it is told.
	missed map[uint64]time.Duration
	// Until overflowUntil, any address may have missed replies. Until lostUntil, any new listener may have missed those of lost.
	overflowUntil, lostUntil time.Duration
	lost                     replies.Loss
	now                      time.Duration // as of the last message
	presence                 replies.Presence
	// strays are the times of replies that no listener here will confirm. Copies keep them while theirs may yet come.
	strays []time.Duration
	// rounds go back to their lanes as the replies before them are cleared.
	rounds []round
	// stranded matches the commands of lanes that are silent.
	stranded gate.Commands
	// waiting are the listeners that have something to flush.
	waiting []*listener
	// early holds, by address, the outputs that found no listener, and all replies to sessions, which may have several. It is nil after earlyUntil.
	early      map[uint64][]*meshpb.Output
	earlySize  int
	earlyUntil time.Duration
}

func newRelay(now time.Duration) relay {
	return relay{
		listeners: map[actor.Addr]*listener{}, leases: map[uint64][]lease{},
		early: map[uint64][]*meshpb.Output{}, earlyUntil: now + earlyFor, missed: map[uint64]time.Duration{}, now: now,
		presence: replies.NewPresence(now),
	}
}

type round struct {
	lane.Round
	from actor.Addr
	at   time.Duration
}

type listener struct {
	*replies.Sender
	addr     actor.Addr
	expires  time.Duration
	outgoing []*meshpb.Output
	// It has confirmed all that came before clearedAt. probed is the probe that was sent at probedAt.
	clearedAt, probedAt time.Duration
	probed              *meshpb.Batch
	// Until viaUntil, it is reached by way of that relay.
	via      model.NodeID
	viaUntil time.Duration
}

func (l *listener) send(env actor.Env, m *meshpb.Outputs) {
	if l.via != 0 && env.Uptime() > l.viaUntil {
		l.via = 0
	}
	replies.ByWayOf(env, l.via).Send(l.addr, m)
}

type lease struct {
	holder  *listener
	expires time.Duration
	// fed says that a reply has gone to its holder.
	fed bool
}

// detour takes a message between a listener and a relay that do not reach each other.
func (r *relay) detour(env actor.Env, from actor.Addr, m *meshpb.Detour, topology *journalpb.Topology) {
	if !replies.PassOn(env, from, m, topology) {
		return
	}
	if listener := (actor.Addr{Node: model.NodeID(m.Node), Port: actor.Port(m.Port)}); m.GetListen() != nil {
		r.listenVia(env, listener, from.Node, m.GetListen())
	} else {
		r.confirm(env, listener, m.GetTaken())
	}
}

func (r *relay) listen(env actor.Env, from actor.Addr, m *meshpb.Listen) {
	r.listenVia(env, from, 0, m)
}

func (r *relay) listenVia(env actor.Env, from actor.Addr, via model.NodeID, m *meshpb.Listen) {
	r.now = env.Uptime()
	reply := &meshpb.Listening{Stamp: m.Stamp, Via: uint32(via)}
	if from.Node.Role() == model.Journal && from.Port == actor.PortMain {
		r.presence.Greeted(from.Node, r.now)
		env.Send(from, reply)
		return
	}
	l := r.listeners[from]
	if l == nil {
		l = &listener{Sender: replies.NewSender(env, !r.keepsEarly()), addr: from}
		if r.listeners[from] = l; r.now < r.lostUntil {
			l.Lost(r.lost)
		}
	}
	if l.expires = r.now + listenLease; via != 0 {
		l.via, l.viaUntil = via, r.now+detourFor
	}
	for _, address := range m.Addresses {
		if from.Node.Role() != model.Journal && address != model.AgentAddress(from.Node) {
			continue
		}
		_, missed := r.missed[address]
		missed = r.renew(l, address) || missed
		reply.Addresses = append(reply.Addresses, address)
		if missed && from.Node.Role() == model.Agent {
			delete(r.missed, address)
			l.Lost(replies.AllBefore(r.now))
		} else if missed {
			reply.Missed = append(reply.Missed, address)
		}
	}
	// The listener takes the probe to cover all that has come so far.
	l.flush(env)
	reply.Probe, reply.Silent = l.Probe(), r.presence.Silent(r.now)
	if l.probed, l.probedAt = reply.Probe.Batch, r.now; !l.Waiting() {
		l.clearedAt = l.probedAt
	}
	replies.ByWayOf(env, via).Send(from, reply)
}

// renew gives a listener that is new to an address what was kept for it, and reports whether that may not be all.
func (r *relay) renew(l *listener, address uint64) (missed bool) {
	leases := r.leases[address]
	if at := slices.IndexFunc(leases, func(held lease) bool { return held.holder == l }); at >= 0 {
		leases[at].expires = l.expires
		return false
	}
	missed = r.now < r.overflowUntil || !r.keepsEarly() && isSession(address) && slices.ContainsFunc(leases, func(other lease) bool { return other.fed })
	r.leases[address] = append(leases, lease{l, l.expires, len(r.early[address]) > 0})
	if l.outgoing = append(l.outgoing, r.early[address]...); !isSession(address) {
		delete(r.early, address)
	}
	return missed
}

func (r *relay) keepsEarly() bool { return r.early != nil && r.earlySize < earlyBytes }

func isAgent(address uint64) bool { return address == model.AgentAddress(model.NodeID(address)) }

func isSession(address uint64) bool { return !isAgent(address) && !model.IsOwnAddress(address) }

func (r *relay) confirm(env actor.Env, from actor.Addr, m *meshpb.OutputsTaken) {
	if l := r.listeners[from]; l != nil {
		if m.Stream == l.probed.Stream && m.Taken >= l.probed.Number && m.Losses >= l.probed.Losses {
			l.clearedAt = l.probedAt
		}
		for _, again := range l.Confirm(m) {
			l.send(env, again)
		}
	}
}

func (r *relay) expire(now time.Duration) {
	if r.now = now; now > r.earlyUntil {
		for _, address := range slices.Sorted(maps.Keys(r.early)) {
			for _, output := range r.early[address] {
				if len(r.leases[address]) == 0 {
					r.miss(output)
				}
			}
		}
		r.early = nil
	}
	maps.DeleteFunc(r.missed, func(_ uint64, until time.Duration) bool { return now > until })
	for address, leases := range r.leases {
		r.leases[address] = slices.DeleteFunc(leases, func(l lease) bool { return now > l.expires })
	}
	maps.DeleteFunc(r.leases, func(_ uint64, leases []lease) bool { return len(leases) == 0 })
	maps.DeleteFunc(r.listeners, func(_ actor.Addr, l *listener) bool {
		return now > l.expires && (!l.Waiting() || r.presence.MayLetGo(now))
	})
	r.cleared(now)
	r.stranded.Sweep()
}

// take handles what has passed the gates of the node's lanes. From a worker it takes only commands, which pass by the same check.
func (r *relay) take(env actor.Env, from actor.Addr, msg any) {
	r.now = env.Uptime()
	switch m := msg.(type) {
	case lane.Outputs:
		r.forward(m)
	case *meshpb.Vouch:
		if from.Node.Role() == model.Worker {
			r.forward(r.stranded.Take(from.Node, m.Commands))
		}
	case replies.Loss:
		r.lose(m)
	case lane.Round:
		r.rounds = append(r.rounds, round{m, from, r.now})
		r.returnRounds(env)
	}
}

func (r *relay) lose(loss replies.Loss) {
	if r.now >= r.lostUntil {
		r.lost = loss
	}
	r.lost, r.lostUntil = r.lost.And(loss), r.now+replies.LongestTransit
	r.stray()
	for _, l := range r.listeners {
		l.Lost(loss)
	}
}

func (r *relay) returnRounds(env actor.Env) {
	for cleared := r.cleared(env.Uptime()); len(r.rounds) > 0 && r.rounds[0].at < cleared; r.rounds = r.rounds[1:] {
		env.Send(r.rounds[0].from, r.rounds[0].Round)
	}
}

// cleared returns the uptime before which every reply has reached its listeners, or has taken too long.
func (r *relay) cleared(now time.Duration) time.Duration {
	at, overdue := now, time.Duration(-1)
	if r.presence.MayLetGo(now) {
		overdue = now - replies.LongestTransit
	}
	for _, l := range r.listeners {
		if heard := l.expires - listenLease; (l.Waiting() || len(l.outgoing) > 0) && heard > overdue {
			at = min(at, l.clearedAt)
		}
	}
	for len(r.strays) > 0 && r.strays[0] < overdue {
		r.strays = r.strays[1:]
	}
	if len(r.strays) > 0 {
		at = min(at, r.strays[0])
	}
	return max(at, overdue)
}

func (r *relay) stray() {
	if last := len(r.strays) - 1; last < 0 || r.now >= r.strays[last]+strayGap {
		r.strays = append(r.strays, r.now)
	}
}

func (r *relay) forward(outputs []*meshpb.Output) {
	for _, output := range outputs {
		address := model.Mailbox(output.Address)
		leases := r.leases[address]
		awaited := len(leases) == 0 || r.early != nil && isSession(output.Address)
		if awaited && replies.Promised(output) {
			r.stray()
		}
		switch {
		case awaited && r.keepsEarly():
			r.early[address] = append(r.early[address], output)
			r.earlySize += replies.Size(output)
		case len(leases) == 0:
			r.miss(output)
		}
		for i := range leases {
			l := leases[i].holder
			if len(l.outgoing) == 0 {
				r.waiting = append(r.waiting, l)
			}
			l.outgoing, leases[i].fed = append(l.outgoing, output), true
		}
	}
}

func (r *relay) miss(output *meshpb.Output) {
	switch address := model.Mailbox(output.Address); {
	case output.Reservation != 0:
	case len(r.missed) >= maxMissed:
		r.overflowUntil = r.now + replies.LongestTransit
	case isAgent(address):
		r.missed[address] = math.MaxInt64
	default:
		r.missed[address] = r.now + listenLease
	}
}

func (r *relay) flush(env actor.Env) {
	for _, l := range r.waiting {
		l.flush(env)
	}
	clear(r.waiting)
	r.waiting = r.waiting[:0]
}

func (l *listener) flush(env actor.Env) {
	for m := range l.Batches(l.outgoing) {
		l.send(env, m)
	}
	l.outgoing = nil
}

// Brief implements actor.Brief. Only a change of topology touches the disk.
func (*supervisor) Brief() bool { return true }

package server

import (
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	listenLease = 5 * time.Second
	// outputsBytes closes one message to a listener.
	outputsBytes = 1 << 20
	// A node that has just started can feed copies before its listeners have renewed their leases. For so long,
	// it keeps that many bytes of outputs for them, as the other copy's worker may die before sending its own.
	earlyFor, earlyBytes = 2 * time.Second, 8 << 20
	// outputOverhead is about what an output holds besides its payload.
	outputOverhead = 128
)

// relay passes cells' commands and replies to the agents and gateways that
// listen for them. It promises nothing: commands are resent, and replies are records too.
type relay struct {
	listeners map[uint64][]listener
	outgoing  []outgoing
	// early holds the outputs that found no listener, by address. It is nil after earlyUntil.
	early      map[uint64][]*meshpb.Output
	earlySize  int
	earlyUntil time.Duration
}

func newRelay(now time.Duration) relay {
	return relay{listeners: map[uint64][]listener{}, early: map[uint64][]*meshpb.Output{}, earlyUntil: now + earlyFor}
}

func payloadSize(output *meshpb.Output) int {
	return len(output.Payload.GetRaw()) + len(output.Payload.GetJson())
}

type listener struct {
	addr    actor.Addr
	expires time.Duration
}

type outgoing struct {
	to    actor.Addr
	msg   *meshpb.Outputs
	bytes int
}

func (r *relay) listen(env actor.Env, from actor.Addr, addresses []uint64) {
	reply := &meshpb.Listening{}
	for _, address := range addresses {
		if from.Node.Role() != model.Journal && address != model.AgentAddress(from.Node) {
			continue
		}
		others := slices.DeleteFunc(r.listeners[address], func(l listener) bool { return l.addr == from })
		r.listeners[address] = append(others, listener{from, env.Uptime() + listenLease})
		reply.Addresses = append(reply.Addresses, address)
		if waiting := r.early[address]; waiting != nil {
			delete(r.early, address)
			r.forward(&meshpb.Outputs{Outputs: waiting})
		}
	}
	env.Send(from, reply)
}

func (r *relay) expire(now time.Duration) {
	if now > r.earlyUntil {
		r.early = nil
	}
	for address, listeners := range r.listeners {
		r.listeners[address] = slices.DeleteFunc(listeners, func(l listener) bool { return now > l.expires })
	}
	maps.DeleteFunc(r.listeners, func(_ uint64, listeners []listener) bool { return len(listeners) == 0 })
}

func (r *relay) forward(outputs *meshpb.Outputs) {
	for _, output := range outputs.Outputs {
		address := model.Mailbox(output.Address)
		if r.early != nil && r.earlySize < earlyBytes && len(r.listeners[address]) == 0 {
			r.early[address] = append(r.early[address], output)
			r.earlySize += outputOverhead + payloadSize(output)
		}
		for _, l := range r.listeners[address] {
			at := slices.IndexFunc(r.outgoing, func(o outgoing) bool { return o.to == l.addr && o.bytes < outputsBytes })
			if at < 0 {
				at, r.outgoing = len(r.outgoing), append(r.outgoing, outgoing{to: l.addr, msg: &meshpb.Outputs{}})
			}
			o := &r.outgoing[at]
			o.msg.Outputs = append(o.msg.Outputs, output)
			o.bytes += payloadSize(output)
		}
	}
}

func (r *relay) flush(env actor.Env) {
	for _, o := range r.outgoing {
		env.Send(o.to, o.msg)
	}
	clear(r.outgoing)
	r.outgoing = r.outgoing[:0]
}

// Brief implements actor.Brief. Only a change of topology touches the disk.
func (*supervisor) Brief() bool { return true }

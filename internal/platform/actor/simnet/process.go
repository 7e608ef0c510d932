package simnet

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// wakeDelay is the longest that an actor with mail waits for its turn. Varying it
	// varies both the order of actors and what each finds batched.
	wakeDelay = 30 * time.Microsecond
	maxBatch  = 64
)

type mail struct {
	from actor.Addr
	msg  any
}

// process is one actor and its actor.Env.
type process struct {
	node    *Node
	boot    *boot
	self    actor.Addr
	start   func(actor.Env) actor.Actor
	actor   actor.Actor
	rand    *rand.Rand
	mailbox []mail
	// clock is the actor's own time. It is ahead of the run's while the actor is busy.
	clock              time.Duration
	scheduled, stopped bool
}

func (p *process) alive() bool { return !p.stopped && p.node.boot == p.boot }

func (p *process) deliver(m mail) {
	if p.alive() {
		p.mailbox = append(p.mailbox, m)
		p.schedule()
	}
}

func (p *process) schedule() {
	if !p.scheduled {
		p.scheduled = true
		s := p.node.sim
		s.agenda.Add(max(s.now, p.clock)+1+s.upTo(wakeDelay), event{turn: p})
	}
}

// run gives the actor one turn: a run of messages, and a Flush.
func (p *process) run() {
	if !p.alive() {
		return
	}
	if p.boot.paused {
		p.boot.held = append(p.boot.held, p)
		return
	}
	s := p.node.sim
	s.running, p.clock = p, s.now
	if p.actor == nil {
		p.actor = p.start(p)
	}
	count := min(len(p.mailbox), maxBatch)
	for i := 0; i < count && p.alive(); i++ {
		m := p.mailbox[i]
		s.stats.Handled++
		s.trace(uint64(p.clock))
		s.trace(addrWord(m.from))
		s.trace(addrWord(p.self))
		if s.Observe != nil {
			s.Observe(m.from, p.self, m.msg)
		}
		p.clock += p.node.Work
		p.actor.Receive(m.from, m.msg)
	}
	p.mailbox = slices.Delete(p.mailbox, 0, count)
	if p.alive() {
		p.actor.Flush()
	}
	s.running, p.scheduled = nil, false
	if len(p.mailbox) > 0 {
		p.schedule()
	}
}

func addrWord(a actor.Addr) uint64 { return uint64(a.Node)<<32 | uint64(a.Port) }

// time is the actor's own, also when a test uses the Env between turns.
func (p *process) time() time.Duration { return max(p.clock, p.node.sim.now) }

func (p *process) Self() actor.Addr { return p.self }

func (p *process) Now() model.Time { return Origin + model.Time(p.time()+p.node.Skew) }

func (p *process) Uptime() time.Duration { return p.time() - p.boot.began }

func (p *process) Slept() time.Duration { return p.boot.slept }

func (p *process) Send(to actor.Addr, msg any) {
	if p.node.boot == p.boot {
		p.node.send(p.self.Port, to, msg, p.time())
	}
}

// SendWithin holds the message for as long as it may, or until the next Send to that node.
func (p *process) SendWithin(d time.Duration, to actor.Addr, msg any) {
	if to.Node == p.self.Node || d <= 0 {
		p.Send(to, msg)
	} else if p.node.boot == p.boot {
		p.node.hold(p.self, to, msg, p.time()+d-p.Uptime()%d)
	}
}

func (p *process) After(d time.Duration, msg any) {
	p.node.sim.agenda.Add(p.time()+max(d, 0), event{receiver: p, mail: mail{p.self, msg}})
}

func (p *process) Spawn(port actor.Port, start func(actor.Env) actor.Actor) {
	if p.node.boot == p.boot {
		p.node.spawn(port, start, p.time())
	}
}

func (p *process) Stop() {
	p.stopped = true
	if p.boot.actors[p.self.Port] == p {
		delete(p.boot.actors, p.self.Port)
	}
}

// Learn does nothing, since simulated nodes need no addresses.
func (p *process) Learn(model.NodeID, string) {}

func (p *process) Loss(model.NodeID) float64 { return p.node.PacketLoss }

func (p *process) Fail(err error) {
	if p.node.boot == p.boot {
		p.Log().Error("node stopped", "error", err)
		p.node.err = err
		p.node.Kill()
	}
}

func (p *process) Rand() *rand.Rand { return p.rand }

func (p *process) Log() *slog.Logger {
	if p.boot.log.Handler() == slog.DiscardHandler {
		return p.boot.log
	}
	return p.boot.log.With("at", p.time())
}

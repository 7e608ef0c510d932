package replies

import (
	"cmp"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/stages"
)

const (
	// The copies keep a reply that a listener has not confirmed for so long. Each must pass again under a new leader, and a gateway can do without.
	agentGrace, gatewayGrace = 6 * time.Second, time.Second
	// A relay that has just started has met its listeners after meetWithin.
	meetWithin = 2 * time.Second
)

// Progress is how far the replies of a lane's leader have come.
type Progress struct {
	Lane model.LaneID
	Term uint64
	// Every reply after the epoch Lacks, and through the epoch Through, has passed in this term.
	Lacks, Through model.Epoch
	// The lane puts no more inputs in the epoch Ended. So many data lanes take part in the next.
	Ended model.Epoch
	Lanes int
}

// Passed goes from a leader to its node's relay, with the packed replies that have passed its gate, and ten times a second as a Tick.
type Passed struct {
	Progress
	Replies [][]byte
	Tick    bool
	// At is the node's uptime when the replies passed.
	At time.Duration
}

// Delivered answers a Tick: the copies need not keep the replies through that epoch.
type Delivered struct {
	Term  uint64
	Epoch model.Epoch
}

// Relay serves the replies of the lanes that a journal node leads.
type Relay struct {
	env       actor.Env
	began     time.Duration
	listeners []*listener
	reigns    []*reign
	// unsentSince is the At of the first replies since the last Flush, or 0.
	unsentSince time.Duration
}

// reign is the latest term in which this node has led a lane.
type reign struct {
	Progress
	toAgents, toSessions log
	// feeds has one for each listener.
	feeds []*feed
	// past has Through as of each recent tick.
	past []dated
}

type dated struct {
	at      time.Duration
	through model.Epoch
}

type listener struct {
	addr    actor.Addr
	run     uint64
	heardAt time.Duration
	// awaits has the addresses whose replies a gateway gets at once. It gets the others at the next tick.
	awaits map[uint64]bool
	// quiet is as in a Listen.
	quiet bool
}

// agent returns 0 for a gateway.
func (l *listener) agent() model.NodeID { return AgentAt(model.AgentAddress(l.addr.Node)) }

// AgentAt returns the agent that has an address, or 0.
func AgentAt(address uint64) model.NodeID {
	if node := model.NodeID(address); node.Role() == model.Agent && model.AgentAddress(node) == address {
		return node
	}
	return 0
}

// NewRelay is for the actor at a journal node's PortMain.
func NewRelay(env actor.Env) *Relay { return &Relay{env: env, began: env.Uptime()} }

// Receive takes a Passed, a Listen or a RepliesTaken.
func (r *Relay) Receive(from actor.Addr, msg any) {
	switch m := msg.(type) {
	case Passed:
		of := r.reignOf(m.Progress)
		r.unsentSince = cmp.Or(r.unsentSince, m.At)
		if of.add(m.Replies, r.env.Uptime()); m.Tick {
			r.tick(from, of)
		}
	case *meshpb.Listen:
		if from.Node.Role() == model.Journal || from.Node.Role() == model.Agent {
			r.listen(from, m)
		}
	case *meshpb.RepliesTaken:
		for _, of := range r.reigns {
			if at := r.find(from); uint32(of.Lane) == m.Lane && of.Term == m.Term && at >= 0 {
				of.feeds[at].confirm(r.env, m)
			}
		}
	}
}

func (r *Relay) find(addr actor.Addr) int {
	return slices.IndexFunc(r.listeners, func(l *listener) bool { return l.addr == addr })
}

func (r *Relay) reignOf(p Progress) *reign {
	at := slices.IndexFunc(r.reigns, func(of *reign) bool { return of.Lane == p.Lane })
	if at < 0 {
		at, r.reigns = len(r.reigns), append(r.reigns, new(reign))
	}
	of := r.reigns[at]
	if of.Term != p.Term {
		*of = reign{}
		for _, l := range r.listeners {
			of.feeds = append(of.feeds, newFeed(l, of))
		}
	}
	of.Progress = p
	return of
}

func newFeed(l *listener, of *reign) *feed {
	return &feed{listener: l, reign: of, spare: spareBytes, awaited: true}
}

func (of *reign) add(replies [][]byte, now time.Duration) {
	var reply Reply
	for _, packed := range replies {
		if reply.read(packed) != len(packed) {
			continue // It would garble those behind it.
		}
		agent := AgentAt(reply.Address)
		if agent != 0 {
			of.toAgents.add(agent, packed, &reply, now)
		} else {
			of.toSessions.add(0, packed, &reply, now)
		}
		for _, f := range of.feeds {
			if agent == 0 {
				f.unsent += len(packed)
			}
			f.awaited = f.awaited || f.listener.addr.Node == agent || agent == 0 && f.listener.awaits[model.Mailbox(reply.Address)]
		}
	}
	of.toAgents.close()
	of.toSessions.close()
}

func (r *Relay) listen(from actor.Addr, m *meshpb.Listen) {
	r.forget(func(l *listener) bool { return l.addr == from && l.run != m.Run })
	at := r.find(from)
	if at < 0 {
		at, r.listeners = len(r.listeners), append(r.listeners, &listener{addr: from, run: m.Run, awaits: map[uint64]bool{}})
		for _, of := range r.reigns {
			of.feeds = append(of.feeds, newFeed(r.listeners[at], of))
		}
	}
	l := r.listeners[at]
	if l.heardAt = r.env.Uptime(); l.agent() != 0 {
		return
	}
	woken := l.quiet && !m.Quiet
	if l.quiet = m.Quiet; !m.More {
		clear(l.awaits)
	}
	for _, address := range m.Addresses {
		l.awaits[address] = true
	}
	for _, of := range r.reigns {
		if f := of.feeds[at]; woken || m.More && f.sent < f.log().end() {
			f.awaited = true
		}
	}
}

func (r *Relay) forget(gone func(*listener) bool) {
	r.listeners = slices.DeleteFunc(r.listeners, gone)
	for _, of := range r.reigns {
		of.feeds = slices.DeleteFunc(of.feeds, func(f *feed) bool { return gone(f.listener) })
	}
}

func (r *Relay) tick(leader actor.Addr, of *reign) {
	now, delivered := r.env.Uptime(), of.Through
	for of.past = append(of.past, dated{now, of.Through}); len(of.past) > 1 && now-of.past[1].at >= agentGrace; {
		of.past = of.past[1:]
	}
	for _, f := range of.feeds {
		grace := gatewayGrace
		if f.listener.agent() != 0 {
			grace = agentGrace
		}
		if f.tick(r.env); now-f.listener.heardAt < grace && !f.listener.quiet {
			delivered = min(delivered, max(f.through, of.throughAt(now-grace)))
		}
	}
	if of.evict(now); now-r.began >= meetWithin {
		r.env.Send(leader, Delivered{of.Term, delivered})
	}
}

func (of *reign) throughAt(uptime time.Duration) model.Epoch {
	for _, then := range slices.Backward(of.past) {
		if then.at <= uptime {
			return then.through
		}
	}
	return 0
}

func (of *reign) evict(now time.Duration) {
	of.toAgents.evict(now)
	of.toSessions.evict(now)
}

// Flush sends what somebody waits for: one message for each lane and listener.
func (r *Relay) Flush() {
	for _, of := range r.reigns {
		for _, f := range of.feeds {
			if f.awaited && !f.behind {
				f.send(r.env, false)
			}
		}
	}
	if r.unsentSince != 0 {
		stages.Relay.Took(r.env.Uptime() - r.unsentSince)
		r.unsentSince = 0
	}
}

// Expire is due about once a second.
func (r *Relay) Expire() {
	now := r.env.Uptime()
	r.forget(func(l *listener) bool { return now-l.heardAt > KeptFor })
	for _, of := range r.reigns {
		of.evict(now)
	}
}

package live

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// flushEvery is the most messages that an actor handles without a Flush.
	flushEvery = 1024
	// mailboxBytes bounds what waits for one actor from other nodes. The actor may be
	// working through as much again.
	mailboxBytes = 64 << 20
	// mailOverhead is roughly what a decoded message costs beyond its encoded size.
	mailOverhead = 128
	// mailboxPatience is how long a connection waits for room in a mailbox.
	mailboxPatience = 50 * time.Millisecond
	// keptMail is the largest batch whose slice is used again.
	keptMail = 1 << 14
)

type mail struct {
	from actor.Addr
	msg  any
}

// process is one actor and its actor.Env.
type process struct {
	node    *Node
	self    actor.Addr
	wake    chan struct{}
	exited  chan struct{}
	stopped atomic.Bool
	// brief says that any goroutine may take the actor's turn.
	brief atomic.Bool
	// usualTurn is a running mean of how long its turns take.
	usualTurn atomic.Int64

	mu      sync.Mutex
	mailbox []mail
	bytes   int
	// claimed says that some goroutine has the actor's next turn, and poked that a timer or Stop needs another.
	claimed, poked bool
	// room is closed when the full mailbox is taken, and giveUp is when connections stop waiting for that.
	room   chan struct{}
	giveUp time.Time

	// The rest belongs to whoever has the claim.
	actor   actor.Actor
	later   *chores
	batch   []mail
	alarm   *time.Timer
	alarmAt time.Duration
	nudger  nudger
	timers  actor.Agenda[any]
	rand    *rand.Rand
}

// Spawn starts an actor. It replaces any at that port, and begins once that one has ended.
func (n *Node) Spawn(port actor.Port, start func(actor.Env) actor.Actor) {
	p := &process{
		node: n, self: actor.Addr{Node: n.id, Port: port}, wake: make(chan struct{}, 1), exited: make(chan struct{}),
		claimed: true, rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	}
	previous, _ := n.ports.Swap(port, p)
	old, replaces := previous.(*process)
	if replaces {
		old.halt()
	}
	launched := n.launch(func() {
		defer close(p.exited)
		if replaces {
			<-old.exited
		}
		p.run(start)
	})
	if !launched {
		close(p.exited)
	}
}

func (p *process) halt() {
	p.stopped.Store(true)
	p.poke()
}

func (p *process) poke() {
	p.mu.Lock()
	p.poked = true
	p.mu.Unlock()
	p.rouse()
}

// claim reports whether the actor has something to do, and the caller must now see to it.
func (p *process) claim() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.claimed || len(p.mailbox) == 0 && !p.poked {
		return false
	}
	p.claimed = true
	return true
}

func (p *process) release() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.claimed = false
}

// handOver passes the claim to the actor's own goroutine.
func (p *process) handOver() { p.wake <- struct{}{} }

func (p *process) rouse() {
	if p.claim() {
		p.handOver()
	}
}

func (p *process) deliver(m mail, size int, later *chores) bool {
	p.mu.Lock()
	for size > 0 && p.bytes >= mailboxBytes {
		if p.room == nil {
			p.room, p.giveUp = make(chan struct{}), time.Now().Add(mailboxPatience)
		}
		room, patience := p.room, time.Until(p.giveUp)
		p.mu.Unlock()
		p.rouse()
		if patience <= 0 {
			return false
		}
		select {
		case <-room:
		case <-time.After(patience):
		}
		p.mu.Lock()
	}
	idle := !p.claimed
	p.mailbox, p.bytes = append(p.mailbox, m), p.bytes+size
	p.mu.Unlock()
	if idle {
		later.addActor(p)
	}
	return true
}

// take swaps the mailbox for an empty slice.
func (p *process) take(spare []mail) []mail {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.room != nil {
		close(p.room)
	}
	batch := p.mailbox
	p.mailbox, p.bytes, p.room, p.poked = spare, 0, nil, false
	return batch
}

func (p *process) alive() bool { return !p.stopped.Load() && p.node.ctx.Err() == nil }

func (p *process) run(start func(actor.Env) actor.Actor) {
	// The node's context is not selected on, since all actors would contend for its lock.
	defer context.AfterFunc(p.node.ctx, p.halt)()
	p.alarm = time.AfterFunc(time.Hour, p.poke)
	defer p.alarm.Stop()
	defer p.nudger.close()
	if !p.alive() {
		return
	}
	p.actor = start(p.env())
	p.actor.Flush()
	var later chores
	deferred := &later
	if _, lengthy := p.actor.(actor.Lengthy); lengthy {
		deferred = nil
	}
	for p.alive() {
		more := p.turn(deferred)
		// A leader's writes take longer than its turn. Whoever brings a message meanwhile may take the next.
		released := more && p.brief.Load() && p.alive()
		if released {
			p.release()
		}
		if later.run(); !more || released && !p.claim() {
			<-p.wake
		}
	}
}

// turn lets the actor handle what has come. It keeps the claim, and returns
// true, if there is more to do or the actor has stopped.
func (p *process) turn(later *chores) (more bool) {
	p.later, p.batch = later, p.take(p.batch)
	// Timers come last, so that after a stall an actor hears its peers before it times them out.
	at, pending := p.timers.Next()
	now := p.Uptime()
	for ; pending && at <= now; at, pending = p.timers.Next() {
		p.batch = append(p.batch, mail{p.self, p.timers.Pop()})
		p.alarmAt = 0
	}
	if len(p.batch) > 0 {
		p.batch = p.handle(p.actor, p.batch)
	}
	if a, ok := p.actor.(actor.Brief); ok && p.alive() {
		p.brief.Store(a.Brief())
		p.usualTurn.Store((3*p.usualTurn.Load() + int64(p.Uptime()-now)) / 4)
	}
	if at, pending = p.timers.Next(); pending && at != p.alarmAt {
		p.alarmAt = at
		wait := at - p.Uptime()
		p.alarm.Reset(wait)
		p.nudger.after(wait)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.claimed = len(p.mailbox) > 0 || p.poked || !p.alive()
	return p.claimed
}

// handle passes a batch to the actor, and returns an empty slice for the next.
func (p *process) handle(a actor.Actor, batch []mail) []mail {
	for i, m := range batch {
		if i > 0 && i%flushEvery == 0 && p.alive() {
			a.Flush()
		}
		if !p.alive() {
			return nil
		}
		batch[i] = mail{}
		a.Receive(m.from, m.msg)
	}
	if p.alive() {
		a.Flush()
	}
	if cap(batch) > keptMail {
		return nil
	}
	return batch[:0]
}

func (p *process) Self() actor.Addr { return p.self }

func (p *process) Now() model.Time { return model.Time(time.Now().UnixNano()) }

func (p *process) Uptime() time.Duration { return p.node.uptime() }

func (p *process) Slept() time.Duration { return max(0, machineSlept()-p.node.sleptBefore) }

func (p *process) Send(to actor.Addr, msg any) { p.node.send(p.self.Port, to, msg, p.later, 0) }

func (p *process) SendWithin(d time.Duration, to actor.Addr, msg any) {
	var due time.Duration
	if d > 0 {
		due = p.Uptime().Truncate(d) + d
	}
	p.node.send(p.self.Port, to, msg, p.later, due)
}

func (p *process) After(d time.Duration, msg any) { p.timers.Add(p.Uptime()+d, msg) }

func (p *process) Spawn(port actor.Port, start func(actor.Env) actor.Actor) {
	p.node.Spawn(port, start)
}

func (p *process) Stop() {
	p.stopped.Store(true)
	p.node.ports.CompareAndDelete(p.self.Port, p)
}

func (p *process) Learn(node model.NodeID, address string) { p.node.Learn(node, address) }

func (p *process) Fail(err error) { p.node.stop(err) }

func (p *process) Rand() *rand.Rand { return p.rand }

func (p *process) Log() *slog.Logger { return p.node.log }

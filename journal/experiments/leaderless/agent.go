package main

import (
	"bytes"
	"math/rand/v2"
	"time"
)

// load is an agent's share of the inputs. It never waits for replies, and times each from when its input was due.
type load struct {
	began time.Duration
	// next is when each source's next input is due.
	next   []time.Duration
	lastID int
	open   map[int]*input
	tally  tally
}

type input struct {
	route route
	shard int
	x     uint64
	due   time.Duration
	// ended has a bit for each branch that has replied.
	ended int
}

// tally is what agents saw.
type tally struct {
	Inputs, Replies       int
	Wrong, Early, Missing int
	// Waits counts the routes by their wait, in units of waitUnit.
	Waits [routes]map[int]int
}

const waitUnit = 50 * time.Microsecond

func newTally() tally { return tally{Waits: [routes]map[int]int{{}, {}, {}}} }

func (l *load) total() tally {
	l.tally.Missing = len(l.open)
	total := l.tally
	l.tally = newTally()
	return total
}

// offer sends the inputs that are due, and returns when the next is.
func (p *process) offer(now time.Duration) time.Duration {
	l, soonest := p.load, never
	if l == nil {
		return never
	} else if l.open == nil {
		*l = load{began: now, next: make([]time.Duration, len(corvane)), open: map[int]*input{}, tally: newTally()}
	}
	for i, source := range corvane {
		mean := float64(time.Second) * float64(p.agents) / (source.perSecond * p.scale)
		for end := p.warmUp + p.duration; l.next[i] < end; l.next[i] += time.Duration(rand.ExpFloat64() * mean) {
			due := l.began + l.next[i]
			if due > now {
				soonest = min(soonest, due)
				break
			}
			it := item{agent: p.self, route: source.route, payload: payload(rand.Uint64(), 0, source.bytes)}
			shard := rand.N(p.shards())
			if source.route == wide {
				shard = p.spread(rand.N(branches))
			}
			// A linked route is a loop's, whose reply is its device's next command.
			if l.tally.Inputs++; source.route == linked || rand.N(p.sample) == 0 {
				l.lastID++
				it.id, l.open[l.lastID] = l.lastID, &input{route: source.route, shard: shard, x: handle(it.payload), due: due}
			}
			it.last().shard = shard
			p.out.item(p.orderer(p.logOf(shard)), p.offerGap, offerRecord, &it)
		}
	}
	return soonest
}

// check takes a reply that has been released. It works out the route for itself, and wants a majority's receipt for every step.
func (p *process) check(reply *item) {
	l := p.load
	l.tally.Replies++
	in := l.open[reply.id]
	if in == nil || in.ended>>reply.branch&1 == 1 {
		l.tally.Wrong++
		return
	}
	shard, x, right, saved := in.shard, in.x, true, true
	for step, s := range reply.trail[:in.route.steps()] {
		if step > 0 {
			var size int
			shard, size = p.onward(in.route, step-1, reply.branch, in.shard, x)
			x = handle(payload(x, reply.branch, size))
		}
		right, saved = right && s.shard == shard && s.index > 0, saved && s.receipt.proves(p.logOf(shard), s.index)
	}
	if !right || !bytes.Equal(reply.payload, payload(x, 0, 8)) {
		l.tally.Wrong++
	} else if !saved {
		l.tally.Early++
	}
	if in.ended |= 1 << reply.branch; in.ended == 1<<in.route.ends()-1 {
		if delete(l.open, reply.id); in.due >= l.began+p.warmUp {
			l.tally.Waits[in.route][int((p.env.Uptime()-in.due)/waitUnit)]++
		}
	}
}

package main

import (
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// process plays whichever roles the plan gives it. This file has what all of them share.
type process struct {
	*plan
	env  actor.Env
	self int
	out  outbox
	// alarm is the earliest timer that is set.
	alarm time.Duration
	logs  []logState

	ordering
	load *load
}

// logState is what this process knows of one log.
type logState struct {
	committed receipt
	// votes gathers the receipts of later entries.
	votes map[int]receipt
	held  []heldItem
	// unfed are a replica's entries that the twins have not had.
	unfed []entry
}

// heldItem is sent once all that it rests on, up to the step before end, has committed.
type heldItem struct {
	item
	end, to int
	kind    byte
}

type wake struct{}

func (p *process) Brief() bool { return true }

func (p *process) Receive(_ actor.Addr, msg any) {
	switch msg := msg.(type) {
	case *wrapperspb.BytesValue:
		for r := reader(msg.Value); len(r) > 0; {
			p.read(&r)
		}
	case []entry:
		p.saved(msg)
	case *load:
		p.load = msg
	case chan tally:
		msg <- p.load.total()
	case wake:
		p.alarm = never
	}
}

func (p *process) read(r *reader) {
	switch r.int() {
	case offerRecord:
		p.pending = append(p.pending, r.item())
	case feedRecord:
		p.run(r.item())
	case twinRecord:
		handle(r.item().payload)
	case relayRecord:
		it := r.item()
		p.hold(heldItem{it, it.step + 1, it.agent, replyRecord})
	case replyRecord:
		if it := r.item(); p.ahead && p.direct {
			p.hold(heldItem{it, it.step + 1, p.self, replyRecord})
		} else {
			p.check(&it)
		}
	case entryRecord:
		p.replicate(entry{log: r.int(), index: r.int(), commit: r.int(), items: r.bytes()})
	case savedRecord:
		p.count(r.int(), r.receipt())
	case commitRecord:
		p.learn(r.int(), r.receipt())
	}
}

func (p *process) Flush() {
	now := p.env.Uptime()
	next := min(p.offer(now), p.seal(now))
	if next = min(next, p.out.flush(now)); next < p.alarm {
		p.alarm = next
		p.env.After(next-now, wake{})
	}
}

// run is the first copy's handling of an ordered item.
func (p *process) run(it item) {
	if p.plant == wrongAnswer && it.route == linked && it.step == 1 {
		it.payload = it.payload[8:]
	}
	x, log := handle(it.payload), p.logOf(it.last().shard)
	if it.step == it.route.steps()-1 {
		switch it.payload = payload(x, 0, 8); {
		case it.id == 0:
		case !p.direct:
			p.out.item(p.orderer(log), 0, relayRecord, &it)
		case p.ahead:
			p.out.item(it.agent, 0, replyRecord, &it)
		default:
			p.hold(heldItem{it, it.step + 1, it.agent, replyRecord})
		}
		return
	}
	from, to := it.branch, it.branch+1
	if it.step == 0 {
		to = it.route.ends()
	}
	if p.plant == lostBranch && to-from == branches {
		to--
	}
	for branch := from; branch < to; branch++ {
		shard, bytes := p.onward(it.route, it.step, branch, it.trail[0].shard, x)
		next := heldItem{it, it.step + 1, p.orderer(p.logOf(shard)), offerRecord}
		next.step, next.branch, next.payload = it.step+1, branch, payload(x, branch, bytes)
		// Within one log, a crossing follows its cause, so it cannot commit without it.
		if next.last().shard = shard; p.ahead || p.logOf(shard) == log {
			next.end = 0
		}
		p.hold(next)
	}
}

// hold sends an item if all that it rests on has committed, and otherwise leaves it with the first log that has not.
func (p *process) hold(h heldItem) {
	for i := range h.end {
		if s := &h.trail[i]; s.receipt.seats == 0 {
			log := &p.logs[p.logOf(s.shard)]
			if log.committed.index < s.index && (p.plant != lastOnly || i == h.end-1) {
				log.held = append(log.held, h)
				return
			}
			s.receipt = log.committed
		}
	}
	switch {
	case h.kind == offerRecord:
		p.out.item(h.to, p.offerGap, h.kind, &h.item)
	case h.to == p.self:
		p.check(&h.item)
	default:
		p.out.item(h.to, 0, h.kind, &h.item)
	}
}

// count adds one replica's receipt to those of the same entry.
func (p *process) count(log int, vote receipt) {
	l := &p.logs[log]
	if vote.index <= l.committed.index {
		return
	} else if l.votes == nil {
		l.votes = map[int]receipt{}
	}
	before := l.votes[vote.index]
	vote.seats, vote.sum = vote.seats|before.seats, vote.sum+before.sum
	if vote.votes() < majority && (p.plant != minority || vote.votes() < majority-1) {
		l.votes[vote.index] = vote
		return
	}
	delete(l.votes, vote.index)
	p.learn(log, vote)
	if !p.direct {
		p.announce(log, vote)
	}
}

func (p *process) learn(log int, committed receipt) {
	l := &p.logs[log]
	held := l.held
	l.committed, l.held = committed, held[:0]
	for _, h := range held {
		p.hold(h)
	}
}

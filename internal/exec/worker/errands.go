package worker

import (
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// briefFuel divides brief errands from long ones, so that a brief one never waits for a long one's thread.
const briefFuel = 16 << 20

// errands runs the work of busy cells beside the shards, on whichever core is free.
type errands struct {
	envs idleEnvs // a cell takes one along

	// post is Config.Post.
	post        func(to actor.Addr, msg any)
	brief, long places
}

// errandDone tells a copy that one of its cells is back. The copy calls then.
type errandDone struct {
	then func(took time.Duration)
	took time.Duration
	// err is the panic that the work ended in, if any.
	err error
}

func newErrands(post func(to actor.Addr, msg any), cores int) *errands {
	return &errands{post: post, brief: places{count: cores}, long: places{count: cores}}
}

// run does an errand's work, and then sends the actor an errandDone.
func (e *errands) run(env actor.Env, errand shard.Errand, then func(took time.Duration)) {
	self := env.Self()
	if e.post == nil {
		errand.Work()
		env.Send(self, errandDone{then: then})
		return
	}
	places := &e.brief
	if errand.Fuel > briefFuel {
		places = &e.long
	}
	places.add(errand.Rank, func() {
		began := time.Now()
		err := e.contain(errand.Work)
		e.post(self, errandDone{then, time.Since(began), err})
	})
}

// Every lengthyTurn-th place that comes free goes to a lengthy task, or a stream of short ones would hold back the epochs' hashes for good.
const lengthyTurn = 4

// places run a limited number of tasks at once: by rank, and then in order.
// A cell that is to stop waits only for others that are, and the rest then make way for it.
type places struct {
	count int

	mu                sync.Mutex
	running, stopping int
	turns             int
	waiting           [shard.Ranks][]func()
}

func (p *places) add(rank shard.Rank, task func()) {
	p.mu.Lock()
	p.waiting[rank] = append(p.waiting[rank], task)
	task, rank = p.take()
	p.mu.Unlock()
	if task != nil {
		go func() {
			for ; task != nil; task, rank = p.after(rank) {
				task()
			}
		}()
	}
}

// after gives up the place of a task that has ended, and takes the next.
func (p *places) after(ended shard.Rank) (task func(), rank shard.Rank) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running--; ended == shard.Stopping {
		p.stopping--
	}
	return p.take()
}

// take returns the next task that may run, or nil.
func (p *places) take() (task func(), rank shard.Rank) {
	waits := func(rank shard.Rank) bool { return len(p.waiting[rank]) > 0 }
	switch {
	case waits(shard.Stopping) && p.stopping < p.count:
		rank = shard.Stopping
		p.stopping++
	case p.running >= p.count:
		return nil, 0
	case waits(shard.Short) && (!waits(shard.Lengthy) || p.turns < lengthyTurn-1):
		rank = shard.Short
		p.turns++
	case waits(shard.Lengthy):
		rank, p.turns = shard.Lengthy, 0
	default:
		return nil, 0
	}
	p.running++
	tasks := p.waiting[rank]
	task, tasks[0], p.waiting[rank] = tasks[0], nil, tasks[1:]
	return task, rank
}

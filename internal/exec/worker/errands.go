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
	// post is Config.Post.
	post        func(to actor.Addr, msg any)
	brief, long places
}

// errandDone tells a copy that one of its cells is back. The copy calls then.
type errandDone struct {
	then func(took time.Duration)
	took time.Duration
}

func newErrands(post func(to actor.Addr, msg any), cores int) *errands {
	return &errands{post: post, brief: places{free: cores}, long: places{free: cores}}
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
		errand.Work()
		e.post(self, errandDone{then, time.Since(began)})
	})
}

// places run a limited number of tasks at once: by rank, and then in order.
type places struct {
	mu      sync.Mutex
	free    int
	waiting [shard.Ranks][]func()
}

func (p *places) add(rank shard.Rank, task func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.free == 0 {
		p.waiting[rank] = append(p.waiting[rank], task)
		return
	}
	p.free--
	go func() {
		for ; task != nil; task = p.next() {
			task()
		}
	}()
}

// next returns another task for a place, or frees it.
func (p *places) next() (task func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for rank, tasks := range p.waiting {
		if len(tasks) > 0 {
			task, tasks[0], p.waiting[rank] = tasks[0], nil, tasks[1:]
			return task
		}
	}
	p.free++
	return nil
}

package worker

import (
	"runtime"
	"time"

	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// briefFuel divides brief errands from long ones, so that a brief one never waits for a long one's thread.
const briefFuel = 16 << 20

// errands runs, beside the shards, the work of cells that cannot be cut into slices.
type errands struct {
	// post is Config.Post.
	post func(to actor.Addr, msg any)
	// These have a place for each errand that may run at once, which leaves a core for the shards.
	brief, long chan struct{}
}

// errandDone tells a copy that one of its cells is back. The copy calls then.
type errandDone struct {
	then func(took time.Duration)
	took time.Duration
}

func newErrands(post func(to actor.Addr, msg any)) *errands {
	cores := max(1, runtime.GOMAXPROCS(0)-1)
	return &errands{post: post, brief: make(chan struct{}, cores), long: make(chan struct{}, cores)}
}

// run does work of about that much fuel, and then sends the actor an errandDone.
func (e *errands) run(env actor.Env, fuel int64, work func(), then func(took time.Duration)) {
	self := env.Self()
	if e.post == nil {
		work()
		env.Send(self, errandDone{then: then})
		return
	}
	places := e.brief
	if fuel > briefFuel {
		places = e.long
	}
	go func() {
		places <- struct{}{}
		began := time.Now()
		work()
		<-places
		e.post(self, errandDone{then, time.Since(began)})
	}()
}

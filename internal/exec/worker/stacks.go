package worker

import (
	"fmt"
	"iter"
	"runtime/debug"
	"sync"

	"github.com/reprise-grid/reprise/internal/core/cell"
)

// keptStacks is the most coroutines that wait for a task.
const keptStacks = 256

// idleStacks spares each run of a shard the making and growing of a stack. They hold nothing of
// their last task, so a copy that is dropped between runs leaves nothing behind.
var idleStacks struct {
	sync.Mutex
	list []*stack
}

// stack is a coroutine that runs one task after another.
type stack struct {
	task func(env *cell.Env, pause func())
	envs *idleEnvs
	// resume is carryOn, bound once.
	resume func()
	next   func() (ended, ok bool)
	stop   func()
}

func newStack() *stack {
	s := new(stack)
	s.resume = s.carryOn
	s.next, s.stop = iter.Pull(func(yield func(ended bool) bool) {
		defer func() {
			// The panic goes on in the caller, whose trace would not show where it began.
			if cause := recover(); cause != nil {
				panic(fmt.Sprintf("%v\n\n%s", cause, debug.Stack()))
			}
		}()
		pause := func() { yield(false) }
		for more := true; more; more = yield(true) {
			env := s.envs.take()
			s.task(env, pause)
			s.envs.put(env)
			s.task, s.envs = nil, nil
		}
	})
	return s
}

// Start implements shard.Governor.
func (g *governor) Start(task func(env *cell.Env, pause func())) (resume func()) {
	var s *stack
	idleStacks.Lock()
	if last := len(idleStacks.list) - 1; last >= 0 {
		s, idleStacks.list = idleStacks.list[last], idleStacks.list[:last]
	}
	idleStacks.Unlock()
	if s == nil {
		s = newStack()
	}
	s.task, s.envs = task, g.envs
	s.resume()
	return s.resume
}

func (s *stack) carryOn() {
	if ended, _ := s.next(); !ended {
		return
	}
	idleStacks.Lock()
	defer idleStacks.Unlock()
	if len(idleStacks.list) < keptStacks {
		idleStacks.list = append(idleStacks.list, s)
	} else {
		s.stop()
	}
}

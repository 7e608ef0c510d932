package worker

import (
	"sync"

	"github.com/reprise-grid/reprise/internal/core/cell"
)

// keptEnvs is the most that wait to be used again.
const keptEnvs = 32

// idleEnvs lets a worker's shards share scratch space. The latest to come back goes out first, as it is still in the processor's cache.
type idleEnvs struct {
	mutex sync.Mutex
	list  []*cell.Env
}

func (e *idleEnvs) take() (env *cell.Env) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	last := len(e.list) - 1
	if last < 0 {
		return new(cell.Env)
	}
	env, e.list = e.list[last], e.list[:last]
	return env
}

func (e *idleEnvs) put(env *cell.Env) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.list) < keptEnvs {
		e.list = append(e.list, env)
	} else {
		*env = cell.Env{} // idle cells still point to it
	}
}

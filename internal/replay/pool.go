package replay

import (
	"runtime"
	"sync"
)

// pool is the threads that run the stations of a replay. Any thread takes any ready
// station, and keeps it while it has work, so a heavy cell gets a thread to itself.
type pool struct {
	running sync.WaitGroup

	mutex sync.Mutex
	woken sync.Cond
	// What others wait for goes ahead of new epochs.
	urgent, ordinary []*station
	closed           bool
}

func newPool(threads int) *pool {
	p := new(pool)
	p.woken.L = &p.mutex
	for range threads {
		p.running.Go(func() {
			for st := p.take(); st != nil; st = p.take() {
				st.run()
			}
		})
	}
	return p
}

// threadsFor leaves a few cores for reading, as Go polls the network mostly from idle ones.
func threadsFor(workers int) int {
	cores := runtime.GOMAXPROCS(0)
	return min(workers, cores-(cores+12)/16)
}

func (p *pool) put(st *station, urgent bool) {
	p.mutex.Lock()
	if urgent {
		p.urgent = append(p.urgent, st)
	} else {
		p.ordinary = append(p.ordinary, st)
	}
	p.mutex.Unlock()
	p.woken.Signal()
}

// take returns the next ready station, or nil once the pool is closed.
func (p *pool) take() *station {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for !p.closed {
		if st := takeFirst(&p.urgent, &p.ordinary); st != nil {
			return st
		}
		p.woken.Wait()
	}
	return nil
}

// takeFirst removes the first item of the first queue that has one.
func takeFirst[T any](queues ...*[]T) (first T) {
	for _, queue := range queues {
		if len(*queue) > 0 {
			first, (*queue)[0], *queue = (*queue)[0], first, (*queue)[1:]
			break
		}
	}
	return first
}

// close ends the threads. Every scheduler that uses them must have stopped.
func (p *pool) close() {
	p.mutex.Lock()
	p.closed = true
	p.mutex.Unlock()
	p.woken.Broadcast()
	p.running.Wait()
}

package replay

import (
	"container/heap"
	"runtime"
	"sync"
)

// pool is the threads that run the stations of a replay. A thread takes the ready station that has
// worked most so far, and keeps it while it has work. A stretch goes no faster than its busiest
// stations, which are its heaviest cells and the grid, so those must not queue behind the hundreds of others.
type pool struct {
	running sync.WaitGroup

	mutex  sync.Mutex
	woken  sync.Cond
	ready  busiestFirst
	closed bool
}

// busiestFirst implements heap.Interface.
type busiestFirst []*station

func (b busiestFirst) Len() int           { return len(b) }
func (b busiestFirst) Less(i, j int) bool { return b[i].rank > b[j].rank }
func (b busiestFirst) Swap(i, j int)      { b[i], b[j] = b[j], b[i] }
func (b *busiestFirst) Push(st any)       { *b = append(*b, st.(*station)) }

func (b *busiestFirst) Pop() any {
	last := len(*b) - 1
	st := (*b)[last]
	(*b)[last], *b = nil, (*b)[:last]
	return st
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
	return min(workers, cores-cores/16)
}

func (p *pool) put(st *station) {
	p.mutex.Lock()
	st.rank = st.worked.Load()
	heap.Push(&p.ready, st)
	p.mutex.Unlock()
	p.woken.Signal()
}

// take returns the next ready station, or nil once the pool is closed.
func (p *pool) take() *station {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for !p.closed {
		if len(p.ready) > 0 {
			return heap.Pop(&p.ready).(*station)
		}
		p.woken.Wait()
	}
	return nil
}

// close ends the threads. Every scheduler that uses them must have stopped.
func (p *pool) close() {
	p.mutex.Lock()
	p.closed = true
	p.mutex.Unlock()
	p.woken.Broadcast()
	p.running.Wait()
}

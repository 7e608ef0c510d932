package replay

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/reprise-grid/reprise/internal/platform/contain"
)

// scheduler runs stations, on a pool or all on the caller's goroutine. It counts
// the work that is under way, so it knows exactly when nothing more can happen.
// That is how a replay finds an underivable stamp, with no timeout.
type scheduler struct {
	ctx  context.Context
	fail context.CancelCauseFunc
	// pool is nil if no goroutine is to be started.
	pool *pool

	stations []*station
	// running counts the stations on the pool, and the goroutines that end with the context.
	running  sync.WaitGroup
	underWay atomic.Int64
	changed  chan struct{}
}

// station is a piece of state that tasks take turns on. Posting never blocks,
// so stations cannot deadlock; what bounds their queues is how far the reader goes ahead.
type station struct {
	scheduler *scheduler
	// step does a little of the work that tasks left, and reports whether there is more.
	step func() bool

	mutex sync.Mutex
	inbox []func()
	// active says that the station is ready or running, which counts as work under way.
	active bool

	spare []func()
}

func newScheduler(ctx context.Context, pool *pool) *scheduler {
	s := &scheduler{pool: pool, changed: make(chan struct{}, 1)}
	s.ctx, s.fail = context.WithCancelCause(ctx)
	return s
}

func (s *scheduler) serial() bool { return s.pool == nil }

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (s *scheduler) add(step func() bool) *station {
	st := &station{scheduler: s, step: step}
	s.stations = append(s.stations, st)
	return st
}

// post adds a task that others are likely to be waiting for.
func (st *station) post(task func()) { st.enqueue(task, true) }

func (st *station) enqueue(task func(), urgent bool) {
	st.mutex.Lock()
	st.inbox = append(st.inbox, task)
	idle := !st.active
	if idle {
		st.active = true
		st.scheduler.begin(1)
	}
	st.mutex.Unlock()
	if idle && !st.scheduler.serial() {
		st.scheduler.running.Add(1)
		st.scheduler.pool.put(st, urgent)
	}
}

// run takes turns until the station has nothing to do.
func (st *station) run() {
	defer st.scheduler.running.Done()
	if bug := contain.Run(func() error {
		for st.turn() {
		}
		return nil
	}); bug != nil {
		st.scheduler.fail(bug)
	}
}

func (st *station) turn() (more bool) {
	st.mutex.Lock()
	tasks := st.inbox
	st.inbox = st.spare
	st.mutex.Unlock()
	if st.scheduler.ctx.Err() == nil {
		for _, task := range tasks {
			task()
		}
		more = st.step()
	}
	clear(tasks)
	st.spare = tasks[:0]
	if more {
		return true
	}
	st.mutex.Lock()
	more = len(st.inbox) > 0
	st.active = more
	st.mutex.Unlock()
	if !more {
		st.scheduler.settle(1)
	}
	return more
}

// begin and settle count work. Whatever work causes more must begin it before it settles.
func (s *scheduler) begin(n int) { s.underWay.Add(int64(n)) }

func (s *scheduler) settle(n int) {
	if s.underWay.Add(int64(-n)) == 0 {
		signal(s.changed)
	}
}

// wait returns once done reports true, or all has come to rest. Whoever makes
// done true must signal changed.
func (s *scheduler) wait(done func() bool) error {
	for s.ctx.Err() == nil && s.underWay.Load() > 0 && !done() {
		if s.serial() {
			for _, st := range s.stations {
				if st.active {
					st.turn()
				}
			}
			continue
		}
		select {
		case <-s.changed:
		case <-s.ctx.Done():
		}
	}
	return context.Cause(s.ctx)
}

func (s *scheduler) rest() error { return s.wait(func() bool { return false }) }

func (s *scheduler) stop() {
	s.fail(context.Canceled)
	s.running.Wait()
}

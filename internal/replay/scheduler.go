package replay

import (
	"context"
	"sync"
	"sync/atomic"
)

// scheduler runs stations, each on a goroutine or all on the caller's. It counts
// the work that is under way, so it knows exactly when nothing more can happen.
// That is how a replay finds an underivable stamp, with no timeout.
type scheduler struct {
	ctx    context.Context
	fail   context.CancelCauseFunc
	serial bool

	stations []*station
	running  sync.WaitGroup
	underWay atomic.Int64
	changed  chan struct{}
}

// station is a piece of state that tasks take turns on. Posting never blocks,
// so stations cannot deadlock; what bounds their queues is epochsAhead.
type station struct {
	scheduler *scheduler
	// step does a little of the work that tasks left, and reports whether there is more.
	step func() bool
	wake chan struct{}

	mutex sync.Mutex
	inbox []func()

	spare []func()
	// unsettled counts the tasks that were run since step last had nothing to do.
	unsettled int
}

func newScheduler(ctx context.Context, serial bool) *scheduler {
	s := &scheduler{serial: serial, changed: make(chan struct{}, 1)}
	s.ctx, s.fail = context.WithCancelCause(ctx)
	return s
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (s *scheduler) add(step func() bool) *station {
	st := &station{scheduler: s, step: step, wake: make(chan struct{}, 1)}
	s.stations = append(s.stations, st)
	if !s.serial {
		s.running.Go(func() {
			for {
				select {
				case <-st.wake:
					for st.turn() && s.ctx.Err() == nil {
					}
				case <-s.ctx.Done():
					return
				}
			}
		})
	}
	return st
}

func (st *station) post(task func()) {
	st.scheduler.begin(1)
	st.mutex.Lock()
	st.inbox = append(st.inbox, task)
	st.mutex.Unlock()
	signal(st.wake)
}

func (st *station) turn() (more bool) {
	st.mutex.Lock()
	tasks := st.inbox
	st.inbox = st.spare
	st.mutex.Unlock()
	for _, task := range tasks {
		task()
	}
	st.unsettled += len(tasks)
	clear(tasks)
	st.spare = tasks[:0]
	if st.unsettled == 0 {
		return false
	}
	if more = st.step(); !more {
		st.scheduler.settle(st.unsettled)
		st.unsettled = 0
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
		if s.serial {
			for _, st := range s.stations {
				st.turn()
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

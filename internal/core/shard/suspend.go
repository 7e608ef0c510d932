package shard

import "github.com/reprise-grid/reprise/internal/core/cell"

// stack is one run of turns under Governor.Start.
type stack struct {
	pause func()
	// owner is the cell that was suspended on it. The stack ends with that cell's turn.
	owner *slot
}

// runGoverned takes turns on a stack that can be left to a cell in mid-operation.
func (s *Set) runGoverned(fuel int64) {
	st := new(stack)
	resume := s.governor.Start(func(pause func()) {
		st.pause, s.stack = pause, st
		s.takeTurns(fuel)
	})
	if s.stack = nil; st.owner != nil {
		st.owner.resume = resume
	}
	s.env.Tidy()
	s.sendAway()
}

// continueTurn gives a suspended cell a turn.
func (s *Set) continueTurn(sl *slot) {
	sl.queued = false
	own := s.stack
	sl.resume()
	s.stack = own
}

// abandoned unwinds the stack of a cell that was suspended when its Set was closed.
type abandoned struct{}

// yield is called from deep within the running cell.
func (s *Set) yield(allocating int64) {
	sl := s.running
	if sl == nil {
		return
	}
	if allocating == 0 {
		s.giveWay(sl)
	}
	for !s.weighing && !s.mayRun(sl, allocating, false) {
		s.hold(sl)
		s.suspend(sl)
	}
}

// giveWay ends a cell's turn in the middle of its work.
func (s *Set) giveWay(sl *slot) {
	s.fuel += sliceFuel
	s.charge(sl, s.fuel-sl.chargedAt)
	sl.chargedAt = s.fuel
	s.enqueue(sl)
	s.suspend(sl)
}

func (s *Set) suspend(sl *slot) {
	p := s.stepAside(sl)
	p.stack.pause()
	s.stepBack(sl, p)
}

// place is what a suspended cell needs to carry on. Its work in progress stays in its Env.
type place struct {
	stack    *stack
	env      *cell.Env
	running  *slot
	weighing bool
}

// stepAside readies the Set to go on without the cell whose turn it is.
func (s *Set) stepAside(sl *slot) place {
	s.charge(sl, s.fuel-sl.chargedAt)
	p := place{s.stack, s.env, s.running, s.weighing}
	if s.env, s.spareEnv = s.spareEnv, nil; s.env == nil {
		s.env = &cell.Env{Programs: p.env.Programs, Sink: s.sink, Observer: p.env.Observer, Yield: p.env.Yield, Long: p.env.Long}
	}
	p.stack.owner, s.turn, s.running, s.weighing = sl, nil, nil, false
	return p
}

// stepBack undoes stepAside, once the cell has its turn again.
func (s *Set) stepBack(sl *slot, p place) {
	if s.closed {
		panic(abandoned{})
	}
	if s.spareEnv != nil {
		*s.spareEnv = cell.Env{} // idle cells still point to it
	}
	s.env.Tidy()
	s.spareEnv, s.env, sl.chargedAt = s.env, p.env, s.fuel
	s.stack, s.turn, s.running, s.weighing = p.stack, sl, p.running, p.weighing
}

// endTurns must be deferred by takeTurns.
func (s *Set) endTurns() {
	if s.closed {
		if cause := recover(); cause != (abandoned{}) {
			panic(cause)
		}
	}
}

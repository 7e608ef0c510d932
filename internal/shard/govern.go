package shard

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/model"
)

// Governor lets a worker choose when cells run, which changes none of their
// output. Its methods are called from within the Set's.
type Governor interface {
	// Open returns the memory account of a cell.
	Open(id model.CellID) Account
	// Start runs a task on a stack of its own until it ends or calls pause. After
	// a pause, resume carries on in the same way. Only one stack runs at a time.
	Start(task func(pause func())) (resume func())
	// Fingerprint comes just before each Sink.Checkpoint, with a hash of the cells' states.
	// The Sink then gets no state if that would hold a cell whose account is doomed.
	Fingerprint(sum uint64)
}

// Account is one cell's part of a worker's memory.
type Account interface {
	// Scarce reports whether sizes matter enough to be worth weighing, before an allocation of that size.
	Scarce(allocating int64) bool
	// Note records the cell's size. One that is not exact may include garbage.
	Note(bytes int64, exact bool)
	// Room returns how far the cell may grow before it asks again, or 0 if it must wait.
	Room() int64
	// Doomed reports whether the cell's job has been picked to make room.
	Doomed() bool
	Close()
}

const (
	// plentyStep is how far a cell grows between two questions while memory is not scarce.
	plentyStep = 256 << 10
	// A cell that does not grow is weighed again after working reweighAfter times as long as that takes.
	reweighAfter = 20
)

// governed is the part of a slot that only a Set with a Governor uses.
type governed struct {
	account Account // nil until memory first matters to the cell
	// The cell asks again when its footprint passes granted, which is at most step above it.
	granted, step int64
	// credit is the fuel that the cell may use before its weight is out of date.
	credit int64
	// weighDue and saveDue are work for the cell's next turn.
	weighDue, saveDue bool
	// asking says that the account has the cell's size, and has given it no room yet.
	asking    bool
	throttled bool
	held      bool // in Set.held
	// resume is set while the cell is suspended within an operation.
	resume func()
}

// stack is one run of turns under Governor.Start.
type stack struct {
	pause func()
	// owner is the cell that was suspended on it. The stack ends with that cell's turn.
	owner *slot
}

// Govern makes the Set suspend long operations and keep to the Governor's
// limits. Call it before the first Run, and call Close in the end.
func (s *Set) Govern(governor Governor) { s.governor, s.env.Yield = governor, s.yield }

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
	sl.spent += sliceFuel
	s.enqueue(sl)
	s.suspend(sl)
}

// savesInTurns reports whether a parked cell must be saved in turns of its own, where it can be suspended.
func (s *Set) savesInTurns(sl *slot) bool {
	const large = 1 << 20
	return s.governor != nil && (sl.resume != nil || sl.cell.Footprint() > large)
}

func (s *Set) suspend(sl *slot) {
	st, running, weighing, restore := s.stack, s.running, s.weighing, s.env.SetAside()
	st.owner, s.turn, s.running, s.weighing = sl, nil, nil, false
	if st.pause(); s.closed {
		panic(abandoned{})
	}
	restore()
	s.stack, s.turn, s.running, s.weighing = st, sl, running, weighing
}

// mayRun reports whether a cell may go on, and allocate that much at once. Only one at rest can be weighed.
func (s *Set) mayRun(sl *slot, allocating int64, atRest bool) bool {
	if sl.throttled {
		return false
	}
	size := sl.cell.Footprint() + allocating
	if !sl.asking {
		if size <= sl.granted {
			sl.granted = min(sl.granted, size+sl.step)
			return true
		}
		switch {
		case !s.accountOf(sl).Scarce(allocating):
			sl.granted, sl.step, sl.credit = size+plentyStep, plentyStep, 0
			return true
		case atRest:
			s.weigh(sl)
			size = sl.cell.Footprint()
		default:
			sl.account.Note(size, false)
			sl.credit = 0
		}
	}
	sl.step = sl.account.Room()
	sl.granted, sl.asking = size+sl.step, sl.step == 0
	return !sl.asking
}

func (s *Set) accountOf(sl *slot) Account {
	if sl.account == nil {
		sl.account = s.governor.Open(sl.cell.ID())
	}
	return sl.account
}

func (s *Set) weigh(sl *slot) {
	s.running, s.weighing = sl, true
	fuel := sl.cell.Weigh() + 10*turnFuel
	s.running, s.weighing = nil, false
	s.fuel += fuel
	sl.credit, sl.weighDue = reweighAfter*fuel, false
	s.accountOf(sl).Note(sl.cell.Footprint(), true)
}

// Weigh has the next Run bring every account up to date.
func (s *Set) Weigh() {
	for _, sl := range s.slots {
		if sl.credit <= 0 && sl.resume == nil {
			sl.weighDue = true
			s.enqueue(sl)
		}
	}
}

func (s *Set) hold(sl *slot) {
	if !sl.held {
		sl.held = true
		s.held = append(s.held, sl)
	}
}

// Held reports whether any cell waits for memory or for Throttle.
func (s *Set) Held() bool { return len(s.held) > 0 }

// Retry has the cells that wait try again at the next Run.
func (s *Set) Retry() {
	for _, sl := range s.held {
		if sl.held = false; s.byID[sl.cell.ID()] == sl {
			s.enqueue(sl)
		}
	}
	s.held = nil
}

// Throttle makes those cells wait, and lets all others go on.
func (s *Set) Throttle(ids []model.CellID) {
	for _, sl := range s.throttled {
		sl.throttled = false
	}
	s.throttled = nil
	for _, id := range ids {
		if sl := s.byID[id]; sl != nil {
			sl.throttled = true
			s.throttled = append(s.throttled, sl)
		}
	}
	s.Retry()
}

// Position returns the epoch that a cell has come to, and whether it waits for an input.
func (s *Set) Position(id model.CellID) (epoch model.Epoch, idle bool) {
	sl := s.byID[id]
	if sl == nil || sl.at == nil {
		return s.epoch, true
	}
	return sl.at.epoch, !sl.queued && !sl.held
}

// Close frees the stacks and accounts of a governed Set, which must not be used further.
func (s *Set) Close() {
	s.closed = true
	for _, sl := range slices.Clone(s.slots) {
		if sl.resume != nil {
			sl.resume()
		}
		s.drop(sl)
	}
}

// endTurns must be deferred by takeTurns.
func (s *Set) endTurns() {
	if s.closed {
		if cause := recover(); cause != (abandoned{}) {
			panic(cause)
		}
	}
}

package shard

import (
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/core/vm"
)

const (
	// turnFuel stands for the Set's own work on one input or epoch.
	turnFuel = 50
	// pendingBytes is the size of a queued input without its body.
	pendingBytes = 96
)

// slot is one cell and its place in the lane.
type slot struct {
	id     model.CellID
	cell   *cell.Cell // not live while it is on the disk
	index  int        // in table.slots
	inputs queue[pending]

	// at is the epoch that the cell is in or enters next. It is nil while the
	// cell is parked: up to date, with no block open.
	at         *marker
	entered    bool
	unsettled  bool  // the cell has not finished with what it was last given
	queued     bool  // in Set.turns
	spent      int64 // fuel, since the cell last had nothing to do
	passes     int   // turns that it may still take among the passing cells
	chargedAt  int64 // the Set's fuel when its turn was last counted
	listedOpen bool  // in Set.open

	wake      model.Time // 0 if not in Set.timers
	heapIndex int

	owed []*cut // checkpoints that still need this cell, oldest first
	saving
	governed
	computing
	backlogged
	flying
	paging
}

func (sl *slot) spend(fuel int64) {
	sl.spent, sl.credit, sl.stay = sl.spent+fuel, sl.credit-fuel, sl.stay-fuel
	sl.tally.Fuel += fuel
}

type pending struct {
	input   model.Input
	at      *marker
	late    *body         // for a crossing or decision that came without its body
	program *cell.Program // for a start that came without it
	page    *page         // in place of an input
}

func (p *pending) size() int { return pendingBytes + len(p.input.Body) }

// Run gives cells with work a slice each in turn, until about that much fuel
// is spent. It reports whether work is left.
func (s *Set) Run(fuel int64) (more bool) {
	s.deciding = false
	if s.governed != nil && s.busy() {
		s.governed.runOnStack(fuel)
	} else {
		s.takeTurns(fuel)
	}
	s.trimMarkers()
	return s.busy()
}

func (s *Set) takeTurns(fuel int64) {
	defer s.endTurns()
	start, st := s.fuel, s.stack
	limit := func(slice int64) int64 { return s.fuel + min(slice, fuel-(s.fuel-start)) }
	for s.fuel-start < fuel && s.busy() {
		switch sl := s.next(s.canSave()); {
		case sl == nil:
			s.saveSome(limit(sliceFuel))
		case sl.away:
			sl.queued = false // it gets a turn when it is back
		case sl.resume != nil:
			s.governed.continueTurn(sl)
		default:
			if s.runTurn(sl, limit(sliceFuel)); st != nil && st.owner != nil {
				sl.resume = nil
				return
			}
		}
	}
}

func (s *Set) busy() bool { return s.waiting() || s.canSave() }

func (s *Set) runTurn(sl *slot, limit int64) {
	s.turn, sl.queued, sl.chargedAt = sl, false, s.fuel
	if sl.inputs.len() > 0 {
		sl.cell.Warm()
	}
	sl.cell.Use(s.env)
	if sl.weighDue && sl.saver == nil && sl.image == nil {
		s.governed.weigh(sl)
	}
	if sl.at == nil && s.governed != nil && s.governed.spill(sl) {
		s.turn = nil
		return
	}
	if sl.saveDue {
		sl.saveDue = sl.at == nil && (!s.save(sl, s.epoch+1, limit) || len(sl.owed) > 0)
	}
	more := s.advance(sl, limit) || sl.saveDue
	s.turn = nil
	if s.charge(sl, s.fuel-sl.chargedAt); more {
		s.enqueue(sl)
	} else {
		sl.spent, sl.passes = 0, 0
	}
}

// advance runs one cell until the Set's fuel count reaches limit, and reports
// whether the cell could go on.
func (s *Set) advance(sl *slot, limit int64) (more bool) {
	for sl.at != nil {
		switch next := sl.inputs.first(); {
		case s.fuel >= limit:
			return true
		case sl.unsettled:
			if s.governed != nil && !s.governed.mayRun(sl, 0, true) {
				s.governed.hold(sl)
				return false
			}
			s.compute(sl, limit)
		case sl.image != nil && sl.entered && sl.at == s.current && next == nil:
			return false
		case sl.image != nil:
			s.save(sl, sl.at.epoch, limit) // an image is saved at once
			s.governed.recall(sl)
			return false
		case !sl.entered:
			if sl.mayLeave(s.current) && s.governed != nil && s.governed.spill(sl) {
				return false
			}
			if s.expected.len() > 0 && sl.undecided() {
				return false
			}
			if next != nil && next.page != nil && next.at == sl.at && !s.governed.pageIn(sl) {
				return false
			}
			if s.save(sl, sl.at.epoch, limit) {
				s.enter(sl)
			}
		case next != nil && next.at == sl.at:
			if next.late != nil && next.late.bytes == nil {
				return false
			}
			s.apply(sl)
		case sl.at == s.current:
			s.timers.set(sl, sl.cell.Wake())
			if !sl.listedOpen {
				sl.listedOpen = true
				s.open = append(s.open, sl)
			}
			if !sl.ousted {
				return false
			}
			// If it stays, more may have come while it was weighed.
			if sl.ousted = false; s.governed.spill(sl) {
				return false
			}
		default:
			s.leave(sl)
		}
	}
	return false
}

// enter shows a cell its marker and decisions. No process runs between them,
// so none outlives a decision that ends it.
func (s *Set) enter(sl *slot) {
	sl.cell.Begin(sl.at.epoch, sl.at.time, sl.at.rules)
	sl.entered, sl.unsettled, sl.recalled, sl.ousted = true, true, false, false
	if sl.account != nil {
		sl.account.Used(s.time)
	}
	s.fuel += turnFuel
	for next := sl.inputs.first(); next != nil && next.at == sl.at && next.input.Kind == model.KindDecision; next = sl.inputs.first() {
		s.apply(sl)
	}
}

func (s *Set) apply(sl *slot) {
	next := sl.inputs.first()
	s.backlog -= next.size()
	if late := next.late; late != nil && late.decision != nil {
		next.input, next.program = late.decision.input, late.decision.program
	} else if late != nil {
		next.input.Body = late.bytes
	}
	if next.program != nil {
		sl.cell.Provide(next.program)
	}
	if next.input.Kind == model.KindDecision && s.governed != nil {
		// A fault reaches every process, so the cell may be suspended, and its queue move meanwhile.
		in := next.input
		s.running = sl
		sl.cell.Apply(&in)
		s.endRunning(sl)
	} else {
		sl.cell.Apply(&next.input)
	}
	sl.inputs.pop()
	sl.unsettled = true
	s.fuel += turnFuel
}

// leave closes the cell's block, and moves it to the next epoch in which it has
// an input or a timer, if there is one yet.
func (s *Set) leave(sl *slot) {
	sl.cell.Flush()
	if block := sl.cell.Records(); len(block) > 0 {
		s.sink.Block(s.digest(sl, block), block)
		s.fuel += int64(len(block))
	}
	if sl.noteStrain(); s.governed != nil {
		s.governed.noteSender(sl)
	}
	sl.cell.Close()
	s.moveOn(sl, sl.at.epoch)
}

// moveOn takes a cell to its first epoch after the given one, or parks it.
func (s *Set) moveOn(sl *slot, after model.Epoch) {
	wake := sl.cell.Wake()
	next := s.firstMarker(after, wake)
	if in := sl.inputs.first(); in != nil && (next == nil || in.at.epoch < next.epoch) {
		next = in.at
	}
	sl.at.pins--
	sl.at, sl.entered = next, false
	switch {
	case next != nil:
		next.pins++
	case sl.cell.Live():
		s.timers.set(sl, wake)
		if len(sl.owed) > 0 {
			s.checkpoints.unsaved.push(sl)
		}
	default:
		s.save(sl, s.epoch+1, s.fuel) // an ended cell has nothing to write
		s.drop(sl)
	}
}

func (s *Set) digest(sl *slot, block []byte) model.CellDigest {
	at := sl.at
	if s.governed != nil && len(block) >= vm.LongFuel {
		s.running = sl
		s.governed.long(int64(len(block)))
		defer s.endRunning(sl)
	}
	return record.Describe(at.epoch, sl.cell.ID(), block, at.rules)
}

// rouse gives a slot a turn, and brings a parked one into the open epoch.
func (s *Set) rouse(sl *slot) {
	if sl.at == nil {
		sl.at = s.current
		sl.at.pins++
	}
	s.enqueue(sl)
}

package cell

import (
	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/vm"
)

// Nothing can tell what a program will make of a call. So the step that takes one can be undone, if its failure would end the job:
// any failure if other researchers may call, and otherwise a limit that a large call meets.
// A restart would not do, as the process would lose its state without having asked for that.

// These are part of the semantics.
const (
	// A call is large if it takes one part in largeCallOf of the limit.
	largeCallOf = 1024
	// The copy of a process may take undoPerByte times as much as the call, up to one part in undoOf of the limit.
	undoPerByte, undoOf = 8, 4
	// In a public service it may take cheapUndoBytes however small the call, and publicUndoBytes while the job has paid for earlier copies.
	cheapUndoBytes, publicUndoBytes = 4 << 10, 1 << 20
	// It pays for those with one part in undoFuelOf of its fuel, and may owe for as long as it may save.
	undoFuelOf = 32
)

// undo is a process as it was in the recv that gave it a call.
type undo struct {
	// Snapshot has the process's atExit beside its thread.
	vm.Snapshot
	filter   reprisev1.MessageKind
	deadline model.Time
	origin   int64
}

func (c *Cell) isLargeCall(m *message) bool {
	return m != nil && m.kind == kindCall && m.size*largeCallOf >= c.memoryMiB<<20 && c.rules.UndoesLargeCalls()
}

// mayUndo reports whether the recv that is handed a message may have to go on, and so needs its deadline.
func (c *Cell) mayUndo(m *message) bool {
	return c.isLargeCall(m) || c.public && m != nil && m.kind == kindCall && c.rules.KeepsUndoneDeadlines()
}

// prepareUndo comes before a process wakes with a call.
func (c *Cell) prepareUndo(p *process, m *message) {
	most, exposed := undoPerByte*m.size, c.public && !c.wouldRestart(p)
	paidFor, limit := int64(publicUndoBytes), c.memoryMiB<<20/undoOf
	if c.public && c.m.Rules().UndoesCallsOfLargeProcesses() {
		// Its variables may still hold the last call, whose size a stranger chose.
		last := undoPerByte * p.lastCallBytes
		most, limit, p.lastCallBytes = most+last, limit+last, m.size
		paidFor = limit
	}
	switch {
	case c.argsJSON != "": // The top level can change the globals too.
	case exposed && c.copiesPaidAt < c.now+burst:
		before := c.spent()
		c.copyForUndo(p, m.origin, min(max(most, paidFor), limit))
		c.copyPrice = model.Time((c.spent() - before) * undoFuelOf * 1000 / c.millicores)
		c.oweCopy()
	case exposed:
		c.copyForUndo(p, m.origin, min(max(most, cheapUndoBytes), limit))
		c.oweCopy() // A copy for one call in a hundred would cost the whole share, and save next to nothing.
	case c.isLargeCall(m):
		c.copyForUndo(p, m.origin, min(most, limit))
	}
	if exposed && c.argsJSON == "" && c.step.undo == nil && c.m.Rules().UndoesCallsByTheirChanges() {
		c.step.undo = c.newUndo(p, m.origin)
		c.m.NoteChanges(&c.step.undo.Snapshot, &p.thread, p.atExit)
	}
}

func (c *Cell) oweCopy() {
	c.copiesPaidAt = min(max(c.copiesPaidAt, c.now)+c.copyPrice, c.now+2*burst)
}

func (c *Cell) newUndo(p *process, origin int64) *undo {
	deadline, _ := p.answer.AsInt()
	u := c.env.undo
	if c.env.undo = nil; u == nil {
		u = new(undo)
	}
	*u = undo{filter: p.filter, deadline: model.Time(deadline), origin: origin}
	return u
}

func (c *Cell) copyForUndo(p *process, origin, most int64) {
	u := c.newUndo(p, origin)
	if c.m.TakeSnapshot(&u.Snapshot, &p.thread, p.atExit, most) {
		c.step.undo = u
	} else {
		c.env.undo = u
	}
}

// failOnlyCall puts a process back into its recv, and gives the caller the error.
func (c *Cell) failOnlyCall(p *process, u *undo, err error) {
	c.logEscalation(&reprisev1.Escalation{Process: p.pid, Reason: reasonFor(err), Error: describe(err)})
	c.answer(u.origin, nil, reasonFor(err))
	c.copiesPaidAt = 0 // One bad call is seldom alone.
	u.Thread.MoveTo(&p.thread)
	p.wait, p.awaited, p.at, p.filter, p.atExit = waitMessage, 0, 0, u.filter, u.Beside
	if u.deadline != 0 {
		p.at = max(u.deadline, c.now)
	}
	c.park(p)
}

// walkFuel covers the step's fuel, and how to undo it. One that cannot be undone has the bytes of the earlier rules.
func (s *step) walkFuel(k *codec) {
	both := s.fuel
	if s.undo != nil {
		both = ^both
	}
	// Freezing the globals is charged after the top level's last check of fuel, so a step can be past MaxStepFuel.
	bounded(k, &both, -maxCounter, maxCounter)
	if s.fuel = max(both, ^both); both >= 0 {
		return
	}
	optional(k, &s.undo, func(u *undo) {
		k.thread(&u.Thread)
		k.values(&u.Beside)
		numbers(k, &u.filter)
		numbers(k, &u.deadline)
		numbers(k, &u.origin)
		if k.hasNotes && k.loading() {
			k.decoder.Notes(&u.Snapshot)
		} else if k.hasNotes {
			k.encoder.Notes(&u.Snapshot)
		}
	})
	k.require(s.process != nil && s.undo != nil && s.undo.Thread.Status() == vm.Blocked)
}

package cell

import (
	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/vm"
)

// No price can tell what a program will make of a call. So the step that takes a large one can be undone, if it meets a limit
// that would end the job. A restart would not do, as the process would lose its state without having asked for that.

// These are part of the semantics.
const (
	// A call is large if it takes one part in largeCallOf of the limit.
	largeCallOf = 1024
	// The copy of a process may take undoPerByte times as much as the call, up to one part in undoOf of the limit.
	undoPerByte, undoOf = 8, 4
)

// undo is a process as it was in the recv that gave it a large call.
type undo struct {
	thread   vm.Thread
	atExit   vm.Value
	filter   reprisev1.MessageKind
	deadline model.Time
	origin   int64
}

func (c *Cell) isLargeCall(m *message) bool {
	return m != nil && m.kind == kindCall && m.size*largeCallOf >= c.memoryMiB<<20 && c.rules.UndoesLargeCalls()
}

// prepareUndo comes before a process wakes with a large call.
func (c *Cell) prepareUndo(p *process, m *message) {
	if c.argsJSON != "" { // The top level can change the globals too.
		return
	}
	if thread, atExit := c.m.Snapshot(&p.thread, p.atExit, min(undoPerByte*m.size, c.memoryMiB<<20/undoOf)); thread != nil {
		deadline, _ := p.answer.AsInt()
		c.step.undo = &undo{atExit: atExit, filter: p.filter, deadline: model.Time(deadline), origin: m.origin}
		thread.MoveTo(&c.step.undo.thread)
	}
}

// failOnlyCall puts a process back into its recv, and gives the caller the error.
func (c *Cell) failOnlyCall(p *process, u *undo, err error) {
	c.logEscalation(&reprisev1.Escalation{Process: p.pid, Reason: reprisev1.Reason_REASON_LIMIT, Error: describe(err)})
	c.answer(u.origin, nil, reprisev1.Reason_REASON_LIMIT)
	u.thread.MoveTo(&p.thread)
	p.wait, p.awaited, p.at, p.filter, p.atExit = waitMessage, 0, 0, u.filter, u.atExit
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
		k.thread(&u.thread)
		k.values(&u.atExit)
		numbers(k, &u.filter)
		numbers(k, &u.deadline)
		numbers(k, &u.origin)
	})
	k.require(s.process != nil && s.undo != nil && s.undo.thread.Status() == vm.Blocked)
}

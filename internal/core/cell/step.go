package cell

import (
	"cmp"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/vm"
)

// codeLimit is the code of an error for one of the cell's own limits.
const codeLimit vm.Code = "limit"

// step is one process's run from its wake to its next blocking call. It can
// span epochs, if the cell is throttled.
type step struct {
	process *process // nil between steps
	fuel    int64
	effects []effect
	spawns  uint64
	cause   *Cause
	undo    *undo
	// prompted says that a message began it. It is not saved, and changes no output.
	prompted bool
}

func (c *Cell) runnable() bool { return c.step.process != nil || c.ready.head != nil }

// advance runs the current step, or the next, for at most one slice of fuel.
func (c *Cell) advance(slice int64) {
	p := c.step.process
	if p == nil {
		p = c.ready.pop()
		c.wake(p)
		c.warmStep(p)
		if c.throttled() {
			return
		}
	}
	c.cause, c.m.Postmortem = c.step.cause, c.env.Observer != nil
	stream := p.thread.Stream()
	result := c.m.Run(&p.thread, min(slice, c.fuelLimit()-c.spent(), MaxStepFuel-c.step.fuel))
	if c.step.prompted {
		c.unprompted -= result.Fuel
	} else {
		c.unprompted += result.Fuel
	}
	if c.step.fuel += result.Fuel; p.thread.Stream() != stream {
		c.noteDraw(p)
	}
	switch {
	case result.Status == vm.Failed:
		c.wreck, c.wrecked = result.Err.Postmortem, p
		c.fail(p, result.Err)
	case result.Status == vm.Done:
		c.returned(p, result.Value)
	case result.Status == vm.Blocked && p.wait != waitRoom:
		c.commit()
		c.park(p)
	case c.step.fuel >= MaxStepFuel:
		c.fail(p, c.endlessStep(p))
	case result.Status == vm.Blocked:
		p.wait = waitNothing
		c.m.Resume(&p.thread, vm.None)
	}
}

func (c *Cell) endlessStep(p *process) *vm.Error {
	err := vm.Errorf(codeLimit, "the process used %d fuel without blocking; call sleep(0) now and then in a long computation", MaxStepFuel)
	stack := p.thread.Stack()
	err.Stack = stack[max(0, len(stack)-maxTracedFrames):]
	if c.m.Rules().MarksOmittedCalls() {
		err.Omitted = len(stack) - len(err.Stack)
	}
	return err
}

// wake starts a step. This is the moment at which a message counts as delivered.
func (c *Cell) wake(p *process) {
	c.spend(fuelWake)
	c.cause, c.step.prompted = p.cause, p.handed != nil
	if m := p.handed; m != nil {
		if m.unread != nil {
			c.read(m)
		}
		c.payOwed(m)
		c.logDelivery(p, m)
		if m.kind == kindCall {
			c.noteTaker(m.origin, p)
			c.prepareUndo(p, m)
		}
		if p.wait == waitMessage {
			c.resumeWithMessage(&p.thread, m)
		} else if p.wait == waitOutcome && c.showsSettings() {
			c.m.Resume(&p.thread, c.ranValue(m))
		} else {
			c.m.Resume(&p.thread, c.outcomeValue(m.reason, m.value, m.noisy))
		}
		c.recycle(m)
	} else if p.wait != waitNothing {
		c.m.Resume(&p.thread, p.answer)
	}
	p.state, p.wait, p.awaited, p.handed, p.answer, p.cause = stateRunning, waitNothing, 0, nil, vm.Value{}, nil
	c.step.process, c.step.cause = p, c.cause
}

// park makes a process wait, unless its step's own effects have answered it.
// A host call leaves the end of the wait in p.at.
func (c *Cell) park(p *process) {
	if p.state != stateRunning {
		return
	}
	p.state, p.cause = stateWaiting, c.cause
	if p.wait == waitMessage {
		p.handed = c.findMail(p)
	}
	switch {
	case p.handed != nil, p.wait == waitMessage && p.at == c.now:
		c.makeReady(p)
	case p.at != 0:
		c.timers.set(p, p.at)
		c.noteWait(p)
	}
}

// returned handles the end of a process's function, or of the top level.
func (c *Cell) returned(p *process, value vm.Value) {
	switch {
	case c.argsJSON != "":
		if err := c.startMain(p); err != nil {
			c.fail(p, err)
		}
	case p.pid == 0:
		result, err := c.payloadOf(value)
		if err != nil {
			c.fail(p, vm.Errorf(vm.CodeValue, "the result of main: %v", err))
			return
		}
		c.commit()
		c.end(ending{state: reprisev1.JobState_JOB_STATE_SUCCEEDED, result: result})
	case p.watched:
		packed, err := c.m.Pack(value)
		if err != nil {
			c.fail(p, err)
			return
		}
		c.commit()
		c.exit(p, packed)
	default:
		c.commit()
		c.exit(p, vm.Message{})
	}
}

func (c *Cell) startMain(p *process) error {
	args, err := c.m.FromWrappedJSON([]byte(c.argsJSON), c.dialect(), c.rules.SpareArgumentLevels())
	if err != nil {
		return err
	}
	c.argsJSON = ""
	return c.m.Restart(&p.thread, cmp.Or(c.m.Global("main"), vm.None), args)
}

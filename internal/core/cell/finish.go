package cell

import (
	"errors"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/vm"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// phase is how far a job has come with finishing. The numbers are saved.
type phase uint8

const (
	accepting phase = iota
	draining        // it refuses new inputs
	drained         // every part was idle, with no message between them
	told            // its processes have been sent "finish"
)

// drain lets the grid see when no message is under way between a job's parts.
type drain struct {
	phase          phase
	sent, received []uint64 // by the other part
	reported       bool     // the grid has the present counts
}

func (d *drain) countSent(part int)     { d.sent[part]++; d.reported = false }
func (d *drain) countReceived(part int) { d.received[part]++; d.reported = false }

func (c *Cell) releaseAll() *journalpb.Request {
	return &journalpb.Request{Kind: &journalpb.Request_Release{Release: &journalpb.ReservationSet{All: true, At: c.releaseTime()}}}
}

// releaseTime dates the windows that the cell gives up now, since a stall can hold up its request. It returns 0 for no date.
func (c *Cell) releaseTime() int64 {
	if c.lastReservation == 0 || !c.rules.RefundsFromTheRelease() {
		return 0
	}
	return int64(c.now)
}

func (c *Cell) finish(author *reprisev1.Author) {
	if c.phase != accepting {
		return
	}
	c.phase = draining
	c.logJob(&reprisev1.JobEvent{State: reprisev1.JobState_JOB_STATE_FINISHING, Author: author})
	if c.lastReservation > 0 {
		c.leaveAllUnanswered()
		c.tell(c.releaseAll())
	}
	for r := range c.holdings {
		c.logReservation(reprisev1.ReservationEvent_KIND_RELEASED, r, noReason, 0)
		c.conclude(r, over, reprisev1.Reason_REASON_JOB_ENDED)
	}
	for r := range c.reservations.all { // of windows that were already over
		c.failCommands(r, reprisev1.Reason_REASON_JOB_ENDED)
	}
}

// advanceDrain takes a finishing job one stage further if it is idle, and reports whether it did.
func (c *Cell) advanceDrain() bool {
	switch {
	case c.phase == told || c.runnable() || c.calls.len()+c.outgoingCalls() > 0:
		return false
	case c.phase == drained || c.parts == 1:
		c.phase = told
		for p := range c.processes.all {
			c.post(p.pid, c.newMessage(message{kind: kindFinish}))
			c.pace()
		}
		return true
	case !c.reported:
		c.reported = true
		c.tell(&journalpb.Request{Kind: &journalpb.Request_Idle{Idle: &journalpb.Idle{
			Sent: slices.Clone(c.sent), Received: slices.Clone(c.received),
		}}})
		return true
	}
	return false
}

// ending is why a cell ends. It lasts only until Run has removed every process.
type ending struct {
	state   reprisev1.JobState
	reason  reprisev1.Reason
	result  *reprisev1.Payload
	fault   uint64
	author  *reprisev1.Author   // of a cancellation
	failure *journalpb.Escalate // if the job's own process is to blame
	byFault bool                // its windows must not go back to the calendar

	exitFuel int64 // spent on at_exit functions
}

// end stops the cell. No process takes another message.
func (c *Cell) end(e ending) {
	c.abandon()
	c.ending = &e
	c.calls = table[incomingCall]{} // the grid tells the callers that the link is down
	if e.failure != nil {
		c.tell(&journalpb.Request{Kind: &journalpb.Request_Escalate{Escalate: e.failure}})
	}
	c.leaveAllUnanswered()
	request, kind := c.releaseAll(), reprisev1.ReservationEvent_KIND_RELEASED
	if e.byFault {
		request.Kind = &journalpb.Request_Forfeit{Forfeit: request.GetRelease()}
		kind = reprisev1.ReservationEvent_KIND_FORFEITED
	}
	c.tell(request)
	for r := range c.holdings {
		c.noteSpread(r, r.window.start <= c.now)
		c.logReservation(kind, r, noReason, e.fault)
	}
	for r := range c.reservations.all {
		for _, cmd := range r.commands {
			c.reject(cmd.process, c.failure(r.id, r.handle, cmd, noReason), reprisev1.Reason_REASON_JOB_ENDED)
		}
		r.commands = nil
	}
	c.rejectBorrowed()
}

// windDown removes one process of an ending cell, or after the last, all its state.
func (c *Cell) windDown() {
	e := c.ending
	if p := c.processes.first(); p != nil {
		c.terminate(p, e)
		return
	}
	c.logJob(&reprisev1.JobEvent{State: e.state, Reason: e.reason, Result: e.result, Fault: e.fault, Author: e.author})
	c.flushParcels()
	c.tell(&journalpb.Request{Kind: &journalpb.Request_Ended{Ended: &journalpb.Ended{State: e.state, Result: e.result, UnusedOutcomes: c.unusedOutcomes()}}})
	c.flushRequests(true)
	c.job = job{}
	c.env.machines.Forget()
}

func (c *Cell) terminate(p *process, e *ending) {
	if e.state == reprisev1.JobState_JOB_STATE_SUCCEEDED {
		c.logProcess(reprisev1.ProcessEvent_KIND_EXITED, p)
	} else {
		event := &reprisev1.Escalation{Process: p.pid, Fault: e.fault, Action: reprisev1.Action_ACTION_TERMINATE, Reason: e.reason}
		if e.failure != nil && e.failure.Process == p.pid {
			event.Error = e.failure.Error
		}
		c.logEscalation(event)
		if !p.atExit.IsNone() && e.exitFuel < maxTotalExitFuel && len(c.records) < maxExitBytes {
			c.runAtExit(p, e)
		}
	}
	c.remove(p, reprisev1.Reason_REASON_JOB_ENDED)
}

// runAtExit runs outside the allowance, so that an end is never held up.
func (c *Cell) runAtExit(p *process, e *ending) {
	before := c.spent()
	c.step.process = p
	err := c.m.Restart(&p.thread, p.atExit)
	if err == nil {
		switch result := c.m.Run(&p.thread, maxExitFuel); result.Status {
		case vm.Failed:
			err = result.Err
		case vm.Paused:
			err = vm.Errorf(codeLimit, "the at_exit function used more than %d fuel", maxExitFuel)
		}
	}
	if err != nil {
		c.logEscalation(&reprisev1.Escalation{
			Process: p.pid, Action: reprisev1.Action_ACTION_TERMINATE, Reason: reasonFor(err), Error: describe(err),
		})
	}
	c.step.process = nil
	e.exitFuel += c.spent() - before
	if failure, ok := errors.AsType[*vm.Error](err); ok && failure.Code == vm.CodeMemory {
		e.exitFuel = maxTotalExitFuel // each further function would count all the memory again, and fail
	}
}

package cell

import (
	"errors"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/vm"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func reasonFor(err error) reprisev1.Reason {
	if coded, ok := errors.AsType[*vm.Error](err); ok {
		switch coded.Code {
		case codeLimit, vm.CodeMemory, vm.CodeCost:
			return reprisev1.Reason_REASON_LIMIT
		}
	}
	return reprisev1.Reason_REASON_PROGRAM_ERROR
}

func describe(err error) string {
	if traced, ok := errors.AsType[*vm.Error](err); ok && len(traced.Stack) > 0 {
		return validText(traced.Traceback())
	}
	return validText(err.Error())
}

// fail climbs the ladder for a process whose step ended in an error: its
// supervisor, that one's parents, and then the job.
func (c *Cell) fail(p *process, err error) {
	undo := c.step.undo
	if c.step.undo = nil; undo != nil && !c.m.Rewind(&undo.Snapshot) {
		undo = nil
	}
	c.abandon()
	exhausted := 0 // the highest supervisor that has given up
	for handle := p.supervisor; handle != 0; handle = c.supervisors.of(handle).parent {
		s := c.supervisors.of(handle)
		if !c.allowRestart(handle) {
			exhausted = handle
			continue
		}
		victims := []*process{p}
		if root := exhausted; s.all || root != 0 {
			if s.all {
				root = handle
			}
			victims = c.resetSubtree(root, handle)
		}
		c.restart(victims, handle, p, err)
		return
	}
	if undo != nil && (c.public || reasonFor(err) == reprisev1.Reason_REASON_LIMIT) {
		c.failOnlyCall(p, undo, err)
		return
	}
	c.failJob(p.pid, err)
}

// resetSubtree returns the processes below a supervisor. The supervisors among
// them start afresh, except for the one that handles the fault.
func (c *Cell) resetSubtree(root, handler int) []*process {
	inside := c.subtrees(root)
	c.forgetRestarts(func(handle int, _ model.Time) bool { return handle != handler && inside(handle) })
	var members []*process
	for p := range c.processes.all {
		if inside(p.supervisor) {
			members = append(members, p)
		}
	}
	return members
}

// restart starts processes again, in the order of their pids. They keep their
// mailboxes, but lose their reservations and the calls that they had taken.
func (c *Cell) restart(victims []*process, handler int, culprit *process, err error) {
	reason := reasonFor(err)
	for _, p := range victims {
		event := &reprisev1.Escalation{Process: p.pid, Action: reprisev1.Action_ACTION_RESTART, Reason: reason, Supervisor: uint64(handler)}
		if p == culprit {
			event.Error = describe(err)
		}
		c.logEscalation(event)
		if m := p.handed; m != nil && p.wait == waitMessage {
			p.mailbox.insert(m, p.awaited)
		} else if m != nil {
			c.reject(p.pid, m, reprisev1.Reason_REASON_LATE)
		}
		if p.wait == waitAnswer && p.order != 0 && c.rules.DropsOrphanedCalls() { // its timer is about to go
			c.closeCall(p.awaited)
		}
		p.wait, p.awaited, p.handed, p.answer, p.atExit = waitNothing, 0, nil, vm.Value{}, vm.Value{}
		p.thread.Stop()
		c.makeReady(p)
	}
	c.dispossess(victims, reason)
	for _, p := range victims {
		if err := c.rewind(p); err != nil {
			c.failJob(p.pid, err)
			return
		}
	}
}

func (c *Cell) rewind(p *process) error {
	fresh, err := c.m.Copy(p.recipe)
	if err != nil {
		return err
	}
	call, _ := fresh.AsSlice()
	return c.m.Restart(&p.thread, call[0], call[1:]...)
}

func (c *Cell) dispossess(victims []*process, reason reprisev1.Reason) {
	isVictim := func(pid uint64) bool {
		_, found := slices.BinarySearchFunc(victims, pid, func(p *process, pid uint64) int { return int(int64(p.pid - pid)) })
		return found
	}
	var lost []uint64
	for _, r := range c.lost.Values() {
		if c.spend(fuelVisit); isVictim(r.holder) {
			c.leave(r) // the new life's first step may book it again
		}
	}
	for r := range c.holdings {
		if isVictim(r.holder) {
			lost = append(lost, r.id)
			c.logReservation(reprisev1.ReservationEvent_KIND_FORFEITED, r, reason, 0)
			if r.window.device != "" {
				c.earnCredit(r.window.device)
			}
			r.blocking = true // the new life never booked it, so it gets no window message
			c.conclude(r, revoked, reprisev1.Reason_REASON_RESERVATION_REVOKED)
		}
	}
	c.forfeit(lost...)
	c.spend(int64(c.calls.len()) * fuelVisit)
	for id, call := range c.calls.entries {
		if call.taken && isVictim(call.taker) {
			c.answer(c.originOf(id), nil, reason)
		}
	}
}

// failJob is the top of the cell's ladder. The grid carries on from there.
func (c *Cell) failJob(pid uint64, err error) {
	failure := &journalpb.Escalate{Process: pid, Reason: reasonFor(err), Error: describe(err)}
	c.end(ending{state: reprisev1.JobState_JOB_STATE_FAILED, reason: failure.Reason, failure: failure, byFault: true})
}

// faulted does what the grid has resolved for one of its faults.
func (c *Cell) faulted(fault *journalpb.FaultNotice) {
	if c.redeem(fault.Lost, fault.Revoked); fault.Abort != nil {
		c.tell(&journalpb.Request{Kind: &journalpb.Request_Abort{Abort: fault.Abort}})
	}
	var lost []*reservation
	for _, id := range fault.Revoked {
		if r := c.current(id); r != nil && r.held() {
			lost = append(lost, r)
		}
	}
	if fault.Action == reprisev1.Action_ACTION_TERMINATE {
		for _, r := range lost {
			c.logReservation(reprisev1.ReservationEvent_KIND_REVOKED, r, fault.Reason, fault.Fault)
			r.state = revoked
		}
		c.end(ending{state: reprisev1.JobState_JOB_STATE_TERMINATED, reason: fault.Reason, fault: fault.Fault, byFault: true})
		return
	}
	told := c.notify(fault, lost)
	keep, forfeit := c.keepPlaces(fault)
	for _, r := range lost {
		if r.held() { // the list may repeat an id
			c.revoke(r, fault)
		}
	}
	if fault.Started != nil {
		c.stopAwaiting(fault.Started)
	}
	c.forfeit(forfeit...)
	c.keep(keep...)
	if c.rules.SparesBystanders() {
		if err := c.m.Alloc(int64(told) * messageBytes); err != nil {
			c.failJob(c.mainPID(), err)
		}
	}
}

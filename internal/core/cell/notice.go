package cell

import (
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/vm"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// An outage brings a notice for each window that it reaches. If every process got them all, a job with a process
// for each window would hold the square of its size. These values are part of the semantics.
const (
	// The first processes in a fault's scope get every notice, since those that oversee a job are among them.
	overseers = 8
	// So do those that have lost a window, and their parents. Any other gets none while it has one of that fault to take, or this many.
	maxUntakenNotices = 16
)

// notify tells each process in a fault's scope: all of them, or those below the
// supervisors of the processes that hold time on the devices. It returns how many it has told.
func (c *Cell) notify(fault *journalpb.FaultNotice, lost []*reservation) (told int) {
	var handlers []int
	if fault.WholeJob {
		handlers = append(handlers, 0)
	}
	for r := range c.holdings {
		if slices.Contains(fault.Devices, r.window.device) && r.state != granted {
			handlers = append(handlers, r.supervisor)
		}
	}
	var devices, handles []vm.Value
	for _, r := range lost {
		handlers = append(handlers, r.supervisor)
		handles = append(handles, vm.Int(int64(r.handle)))
	}
	for _, device := range fault.Devices {
		devices = append(devices, c.m.String(device))
	}
	// It is immutable, so the processes can share it.
	value := c.m.Struct(faultShape, vm.Int(int64(fault.Fault)), c.m.Tuple(devices...), c.m.Tuple(handles...))
	inside, losers := c.subtrees(handlers...), c.losers(lost)
	for p := range c.processes.all {
		if !inside(p.supervisor) || c.rules.SparesBystanders() && told >= overseers && !losers[p.pid] && c.hasNotice(p, fault.Fault) {
			continue
		}
		handler := p.supervisor
		for handler != 0 && inside(c.supervisors.of(handler).parent) {
			handler = c.supervisors.of(handler).parent
		}
		c.logEscalation(&reprisev1.Escalation{
			Process: p.pid, Fault: fault.Fault, Action: reprisev1.Action_ACTION_NOTIFY, Reason: fault.Reason, Supervisor: uint64(handler),
		})
		c.post(p.pid, c.newMessage(message{kind: kindFault, reason: fault.Reason, sender: fault.Fault, value: value}))
		told++
	}
	return told
}

// losers returns the processes that hold some reservations, and their parents.
func (c *Cell) losers(lost []*reservation) map[uint64]bool {
	losers := map[uint64]bool{}
	for _, r := range lost {
		if p := c.processes.get(r.holder); p != nil {
			losers[p.pid], losers[p.parent] = true, true
		}
	}
	return losers
}

// hasNotice reports whether a process has enough notices to take to do without another of a fault.
func (c *Cell) hasNotice(p *process, fault uint64) bool {
	untaken := 0
	for m := p.mailbox.head; m != nil; m = m.next {
		if c.spend(fuelVisit); m.kind != kindFault {
			continue
		}
		if untaken++; m.sender == fault || untaken == maxUntakenNotices {
			return true
		}
	}
	return false
}

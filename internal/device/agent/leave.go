package agent

import (
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// An agent hands over its windows in this order, so that its successor can go on in them and repeat nothing:
//
//  1. It starts no more commands, and waits for those that run.
//  2. It releases its open windows at the driver, and takes all that the driver has produced in them.
//  3. It waits until all that it has offered is saved.
//  4. It journals a Handover, which says how far it has come in each window, and never touches a device again.

// departEvery paces its looks meanwhile.
const departEvery = model.Time(5 * time.Millisecond)

// journalPatience is what the journal gets after the commands' time. It gets more while it is saving their results.
const journalPatience = time.Second

// Leave asks an agent to hand over its windows because its process is to stop, and is sent back once it has, or cannot.
type Leave struct {
	// Patience is how long running commands may take. The device of one that outlasts it is not handed over, and its outcome is unknown.
	Patience time.Duration
}

// An Occupier is a Driver whose device may still be at work on a command that has been abandoned.
type Occupier interface {
	Occupied(device int) bool
	// Outstays returns the window of such a command, or nil.
	Outstays(device int) *Window
}

type departure struct {
	// since is when it stopped starting commands.
	since model.Time
	// asker has sent a Leave, which ends at the uptime deadline. Without one, the grid has asked.
	asker    *actor.Addr
	deadline time.Duration
	// devices are those that it has let go of, at letGoAt.
	devices []*device
	letGoAt model.Time
	// handover is set once they have nothing more to offer, and sent says that it has been offered too.
	handover *journalpb.Handover
	sent     bool
}

func (d *departure) lettingGo() bool { return d != nil && d.letGoAt != 0 }

func (d *departure) finished() bool { return d != nil && d.handover != nil }

func (a *Agent) beginDeparture() *departure {
	if a.departure == nil {
		a.departure = &departure{since: a.now()}
	}
	a.due = true
	return a.departure
}

// heedDrain follows the grid's wish. One that is called off too late ends in a handover all the same.
func (a *Agent) heedDrain(drain *journalpb.AgentDrain) {
	if a.drain = drain; drain != nil {
		a.beginDeparture()
	} else if d := a.departure; d != nil && d.asker == nil && !d.lettingGo() {
		for _, each := range a.devices {
			a.refundDeparture(each.acquired, a.now())
		}
		a.departure = nil
	}
}

// refundDeparture reports how long a window's next command has waited for a departure. It is for a wait that ends in no handover, which would say that.
func (a *Agent) refundDeparture(w *window, now model.Time) {
	if w == nil || a.departure == nil || a.departure.finished() || !a.lease.inForce || w.runsFreely || w.running != nil || w.queued[w.nextCommand] == nil {
		return
	}
	from, to := max(a.departure.since, w.Start, w.answeredAt, w.queued[w.nextCommand].cameAt), min(now, w.until)
	if from < to && overdueAt(from, w.End) <= to {
		a.refundStall(w, from, to)
		w.refundedTo = to
	}
}

func (a *Agent) depart() {
	d, now := a.departure, a.now()
	switch {
	case d == nil:
		return
	case d.asker != nil && a.env.Uptime() >= max(d.deadline+journalPatience, a.outbox.resultsSavedAt+answerSilence):
		a.env.Send(*d.asker, Leave{}) // A crash is just as safe.
	case d.sent && a.lease.agreed:
		if a.outbox.unsavedBytes() == 0 {
			a.displace()
		}
	case d.finished():
		if a.outbox.unsavedBytes() == 0 && a.applied >= a.lease.seq {
			d.sent = true
			a.outbox.control(&journalpb.Control{Kind: &journalpb.Control_Handover{Handover: d.handover}})
		}
	case d.lettingGo():
		a.finishDevices(d)
	case !a.inCharge && a.claimed && d.asker != nil && a.env.Uptime() < d.deadline: // The grid may have given it windows already.
	case !a.inCharge || !a.current(now):
		if d.asker != nil && (!a.lease.agreed || a.OutOfNews()) {
			a.env.Send(*d.asker, Leave{}) // Nobody would hear of it.
		}
	case !a.lease.agreed:
		a.departUnderEarlierRules(d)
	case a.lease.lapsedAt == 0:
		if idle := a.idleDevices(); len(idle) == len(a.devices) || d.asker != nil && a.env.Uptime() >= d.deadline {
			d.devices, d.letGoAt = idle, now
		}
	}
	if !d.finished() && a.epoch != 0 {
		a.restUntil = 0
		a.wakeAt(now, now+departEvery)
	}
}

// idleDevices returns those on which every command that has started has ended.
func (a *Agent) idleDevices() []*device {
	occupier, tells := a.driver.(Occupier)
	return slices.DeleteFunc(slices.Clone(a.devices), func(d *device) bool {
		return tells && occupier.Occupied(d.index) || slices.ContainsFunc(d.begun, func(w *window) bool { return w.running != nil })
	})
}

// finishDevices draws up the handover, once each device has only its open window left, and no result of that. A device that it keeps may still be passing some on.
func (a *Agent) finishDevices(d *departure) {
	unfinished := func(each *device) bool {
		return !a.settled(each) || slices.ContainsFunc(each.begun, func(w *window) bool {
			return w != each.acquired || !w.suspended || w.suspendedAt > a.polled || w.holdsItems()
		})
	}
	if a.delivering || slices.ContainsFunc(d.devices, unfinished) {
		return
	}
	d.handover = &journalpb.Handover{Devices: names(d.devices), Through: int64(min(a.gridTime, d.letGoAt))}
	for _, id := range slices.SortedFunc(maps.Keys(a.windows), windowID.compare) {
		w := a.windows[id]
		if !slices.Contains(d.devices, a.devices[w.Device]) || w.removed || !w.begun && w.nextCommand == 1 && !w.Spent {
			continue
		}
		handed := &journalpb.HandedWindow{Cell: uint64(w.Cell), Id: w.Reservation, NextCommand: w.nextCommand, Spent: w.Spent || w.spent, Succeeded: w.nextCommand > 1 && !w.failed}
		switch {
		case w.outlets == nil:
			handed.NextCommand = 0
		case w.runsFreely:
			handed.IdleSince = int64(w.suspendedAt)
		default:
			handed.IdleSince = int64(max(d.since, w.answeredAt))
		}
		d.handover.Windows = append(d.handover.Windows, handed)
	}
}

// displace ends an incarnation that has handed over, or that the grid no longer names.
func (a *Agent) displace() {
	d := a.departure
	if d != nil && d.asker != nil {
		a.env.Send(*d.asker, Leave{})
	}
	cause := &Displaced{Incarnation: a.outbox.source, MayStandBy: a.lease.agreed}
	if d != nil && d.sent {
		cause.HandedOver, cause.Drained = true, a.drain != nil && !a.drain.ForSuccessor
	}
	a.stop(cause)
}

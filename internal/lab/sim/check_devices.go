package sim

import (
	"cmp"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// run is a command's start at its device.
type run struct {
	commandID
	// at is the agent's time, and sealed what it could know of the latest seal that was committed then.
	at, sealed model.Time
}

// noteOpened counts a window at its device, across all of the agent's incarnations.
func (w *world) noteOpened(window *agent.Window) {
	id := commandID{cell: window.Cell, reservation: window.Reservation}
	w.devices.opened = append(w.devices.opened, id)
	if w.devices.fences == nil {
		w.devices.fences = map[commandID]uint64{}
	}
	if before := w.devices.fences[id]; before != 0 {
		w.violated(Delivery, "reservation %d of %s was opened twice, by incarnations %x and %x", id.reservation, id.cell, before, window.Fence)
	}
	w.devices.fences[id] = window.Fence
}

// takenWindow is a window with the incarnation that has opened it.
type takenWindow struct {
	*agent.Window
	incarnation int
}

// noteIncarnation sees each message. The grid hears of a process that was cut off after one that started later, and its order counts.
func (l *deviceLog) noteIncarnation(_, _ actor.Addr, msg any) bool {
	if update, ok := msg.(*meshpb.ScheduleUpdate); ok && update.Schedule != nil {
		fence := update.Schedule.Incarnation
		l.namedAt[fence] = cmp.Or(l.namedAt[fence], update.Time)
	}
	return true
}

// succeeds reports whether a window was opened by a later incarnation than another.
func (l *deviceLog) succeeds(window, other *agent.Window) bool {
	return l.namedAt[window.Fence] > l.namedAt[other.Fence]
}

func (d *driver) noteTaken(window *agent.Window) {
	log, name := &d.world.devices, deviceName(d.provider, window.Device)
	if log.taken == nil {
		log.taken = map[string]takenWindow{}
	}
	if before := log.taken[name]; before.Window == nil || log.succeeds(window, before.Window) {
		log.taken[name] = takenWindow{window, d.incarnation}
	}
}

// checkAlone demands that an incarnation has let go of a device by the start of a later one's first window on it.
func (d *driver) checkAlone(now model.Time) {
	for device := range d.world.devicesEach() {
		own := d.open[device]
		if own == nil {
			continue
		}
		name := deviceName(d.provider, device)
		if other := d.world.devices.taken[name]; other.Window != nil && d.world.devices.succeeds(other.Window, own) && other.Start+grid.Lead < now {
			d.world.violated(Containment, "%s is still at work for reservation %d of %s, %v into reservation %d of %s under a successor",
				name, own.Reservation, own.Cell, time.Duration(now-other.Start), other.Reservation, other.Cell)
		}
	}
}

// noteStarted counts a command at its device.
func (w *world) noteStarted(now model.Time, command *agent.Command) {
	log, id := &w.devices, commandID{command.Window.Cell, command.Window.Reservation, command.Number}
	if w.checkPunctual(now); log.started[id] {
		w.violated(Delivery, "command %d of reservation %d of %s ran twice", id.number, id.reservation, id.cell)
	}
	if log.started == nil {
		log.started = map[commandID]bool{}
	}
	log.started[id], log.runs = true, append(log.runs, run{id, now, w.knowableTime()})
	w.result.Coverage.Commands++
}

// placement is a window as the grid last placed it, and when it was revoked or given up, if it was.
type placement struct {
	*reprisev1.ReservationEvent
	lostAt model.Time
}

func (p *past) placements() (inOrder []*placement, byID map[commandID]*placement) {
	byID = map[commandID]*placement{}
	for _, b := range p.blocks {
		for _, r := range b.records {
			e := r.GetReservation()
			if b.Cell != model.Grid || e == nil {
				continue
			}
			id := commandID{cell: model.CellOf(model.JobID(e.Job), int(e.Part), 1), reservation: e.Id}
			switch known := byID[id]; {
			case known == nil && e.Kind == reprisev1.ReservationEvent_KIND_GRANTED:
				byID[id] = &placement{ReservationEvent: e}
				inOrder = append(inOrder, byID[id])
			case known == nil:
			case e.Kind == reprisev1.ReservationEvent_KIND_MOVED && known.lostAt == 0:
				known.ReservationEvent = e
			case e.Kind == reprisev1.ReservationEvent_KIND_REVOKED, e.Kind == reprisev1.ReservationEvent_KIND_RELEASED, e.Kind == reprisev1.ReservationEvent_KIND_FORFEITED:
				known.lostAt = cmp.Or(known.lostAt, p.times[b.Epoch-1])
			}
		}
	}
	return inOrder, byID
}

// checkRuns demands that each command started inside its window as the journal has it. Once the window is lost,
// an agent that has not heard may do so for one lease more, but in no time that another job has been given.
func (w *world) checkRuns(p *past) {
	const clockError = grid.Lead
	all, byID := p.placements()
	for _, r := range w.devices.runs {
		own := byID[commandID{cell: model.CellOf(r.cell.Job(), r.cell.Part(), 1), reservation: r.reservation}]
		at := max(r.at, r.sealed-clockError)
		switch {
		case own == nil || r.at < model.Time(own.Start) || at >= model.Time(own.End):
			w.violated(Containment, "command %d of reservation %d of %s started at %d, outside its window %v", r.number, r.reservation, r.cell, at, own)
		case own.lostAt == 0:
		case at >= own.lostAt+model.Lease:
			w.violated(Containment, "command %d of reservation %d of %s started %v after its window was lost", r.number, r.reservation, r.cell, time.Duration(at-own.lostAt))
		default:
			for _, other := range all {
				inside := model.Time(other.Start)+clockError <= at && at < min(model.Time(other.End), cmp.Or(other.lostAt, at+1))
				if inside && other.Device == own.Device && other.Job != own.Job {
					w.violated(Containment, "command %d of reservation %d of %s started at %d, in another job's window %v", r.number, r.reservation, r.cell, at, other)
				}
			}
		}
	}
}

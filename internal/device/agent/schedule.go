package agent

import (
	"cmp"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

type windowID struct {
	cell        model.CellID
	reservation uint64
}

func idOf(w *journalpb.Window) windowID { return windowID{model.CellID(w.GetCell()), w.GetId()} }

func (id windowID) compare(other windowID) int {
	return cmp.Or(cmp.Compare(id.cell, other.cell), cmp.Compare(id.reservation, other.reservation))
}

func (w *Window) id() windowID { return windowID{w.Cell, w.Reservation} }

// updateSchedule applies an update, if it leads on from the epoch held.
func (a *Agent) updateSchedule(update *meshpb.ScheduleUpdate) {
	epoch := model.Epoch(update.GetEpoch())
	a.newest = max(a.newest, epoch)
	if epoch <= a.epoch || a.epoch == 0 && !a.clock.set {
		return
	}
	// An update that follows a gap still shows how late it is.
	if a.catchUp(model.Time(update.GetTime())); !update.GetWhole() && model.Epoch(update.GetSince()) > a.epoch {
		return
	}
	a.noteNews(update)
	a.epoch = epoch
	if schedule := update.GetSchedule(); schedule != nil || update.GetWhole() {
		a.updateWindows(schedule, update.GetWhole(), model.Time(update.GetTime()))
		a.updateStanding(schedule)
		a.due, a.changed, a.restUntil = true, true, 0
	}
	a.gridTime = model.Time(update.GetTime())
	a.lease.timeline.add(model.Epoch(update.GetEpoch()), a.gridTime)
	// The second case is a step back of logical time.
	if a.wokeAt != 0 && (a.gridTime >= a.wokeAt || a.now() < a.wokeAt) {
		a.wokeAt, a.due = 0, true
	}
	if saved, ok := a.outbox.startSaved(); ok && !a.inCharge && epoch > saved {
		a.stop(&Refused{Holder: a.named})
	}
}

// forgetClosed drops the closed windows that no update can name any more. The further
// the schedule lags the more there are to look through, so this is not done for each update.
func (a *Agent) forgetClosed() {
	if a.lease.lapsedAt != 0 || a.lease.quietAt != 0 {
		return // A lapse's report names them, and one can reach back to when the grid last heard it.
	}
	a.closed = slices.DeleteFunc(a.closed, func(w *window) bool {
		// Updates come in order, and the grid never grants an id twice.
		gone := w.End <= a.gridTime || w.removed
		if gone {
			delete(a.windows, w.id())
		}
		return gone
	})
}

// updateStanding takes in who is in charge, and which devices the grid holds to be down.
func (a *Agent) updateStanding(schedule *journalpb.Schedule) {
	a.named = schedule.GetIncarnation()
	mine := a.named == a.outbox.source
	switch {
	case !mine && a.inCharge:
		a.displace()
		return
	case !mine:
		return
	case !a.inCharge:
		a.trace(a.epoch)
		a.listen()
	}
	a.inCharge, a.applied = true, schedule.GetAppliedSeq()
	if a.heedDrain(schedule.GetDrain()); a.departure.finished() {
		return
	}
	for _, d := range a.devices {
		d.listedDown = false
	}
	var working []*device
	for _, name := range schedule.GetDown() {
		if d := a.byName[name]; d != nil {
			d.listedDown = true
			// The grid took silence for a failure.
			if !d.failed && !d.startedDown && a.settled(d) {
				working = append(working, d)
			}
		}
	}
	a.reportUp(working)
}

// stop gives up every device, and ends the node.
func (a *Agent) stop(cause error) {
	if a.stopped {
		return
	}
	for _, d := range a.devices {
		a.release(a.now(), d)
	}
	a.stopped = true
	a.env.Fail(cause)
}

func (a *Agent) updateWindows(schedule *journalpb.Schedule, whole bool, sealed model.Time) {
	added := make(map[windowID]bool, len(schedule.GetAdded()))
	for _, w := range schedule.GetAdded() {
		added[idOf(w)] = true
	}
	var removed []windowID
	for _, w := range schedule.GetRemoved() {
		removed = append(removed, idOf(w))
	}
	if whole {
		for _, d := range a.devices {
			for _, w := range slices.Concat(d.begun, d.upcoming.Items()) {
				removed = append(removed, w.id())
			}
		}
		for _, w := range a.closed {
			removed = append(removed, w.id())
		}
	}
	for _, id := range removed {
		if w := a.windows[id]; w != nil && !added[id] {
			a.removeWindow(w, sealed)
		}
	}
	for _, w := range schedule.GetAdded() {
		a.addWindow(w)
	}
}

func (a *Agent) addWindow(granted *journalpb.Window) {
	start, end := model.Time(granted.GetStart()), model.Time(granted.GetEnd())
	if known := a.windows[idOf(granted)]; known != nil {
		known.movable = granted.GetMovable()
		a.changeWindow(known, start, end)
		return
	}
	d := a.byName[granted.GetDevice()]
	// An earlier incarnation may have run commands in a window that has begun, and this one may have in a window so old that it
	// is forgotten. With leases the grid rules out the first, and announces a window late if logical time has jumped into it.
	if d == nil || !spreadsSoundly(granted) || !a.lease.inForce && start < a.startedAt() || end <= a.gridTime {
		return
	}
	w := &window{
		Window: Window{
			Device: d.index, Cell: model.CellID(granted.GetCell()), Reservation: granted.GetId(),
			Start: start, End: end, Fence: a.outbox.source,
		},
		until: end, cause: model.Epoch(granted.GetEpoch()), nextCommand: 1, outlets: outletsOf(granted), movable: granted.GetMovable(),
	}
	a.windows[w.id()] = w
	if handed := granted.GetHanded(); handed != nil {
		w.nextCommand, w.Spent = handed.GetNextCommand(), handed.GetSpent()
		w.failed = w.nextCommand > 1 && !handed.GetSucceeded() // The last release does not say, and a command that is passed over can be sent again.
	}
	if w.nextCommand == 0 { // It is closed, and must stay so through further handovers.
		w.begun, w.until, w.outlets, a.closed = true, start, nil, append(a.closed, w)
		return
	}
	d.upcoming.Set(w)
}

// spreadsSoundly is false only for the word of a faulty journal node.
func spreadsSoundly(w *journalpb.Window) bool {
	return w.GetParts() == 0 || w.GetParts() <= model.MaxParts && model.CellID(w.GetCell()).Part() < int(w.GetParts()) && w.GetLanes() > 0
}

func outletsOf(w *journalpb.Window) []outlet {
	holder := model.CellID(w.GetCell())
	if w.GetParts() == 0 {
		return []outlet{{cell: holder, reservation: w.GetId()}}
	}
	outlets := make([]outlet, w.GetParts())
	for part := range outlets {
		outlets[part] = outlet{cell: model.CellOf(holder.Job(), part, int(w.GetLanes())), reservation: model.SharedReservation(holder.Part(), w.GetId())}
	}
	outlets[holder.Part()].reservation = w.GetId()
	return outlets
}

// changeWindow follows a window that has moved earlier. If the news comes after it has begun, only its end can.
func (a *Agent) changeWindow(w *window, start, end model.Time) {
	if w.until = min(w.until, end); w.begun || start >= w.Start {
		return
	}
	d := a.devices[w.Device]
	d.upcoming.Delete(w)
	w.Start, w.End = start, end
	d.upcoming.Set(w)
}

// removeWindow handles a window that was revoked, released or has expired.
func (a *Agent) removeWindow(w *window, sealed model.Time) {
	d := a.devices[w.Device]
	// The grid may yet announce a window that was far, which only a wrong clock could have begun.
	if w.removed = w.Start < model.LeaseEnd(sealed); !w.begun {
		d.upcoming.Delete(w)
		if !a.inCharge || w.Start > sealed {
			a.dropCommands(w)
			delete(a.windows, w.id())
			return
		}
		// By the grid's clock it has begun, so its cell waits for it to close.
		d.begin(w)
		w.until = w.Start
	}
	w.cutShort(a.now())
}

func insertByStart(windows []*window, w *window) []*window {
	at, _ := slices.BinarySearchFunc(windows, w, func(a, b *window) int { return cmp.Compare(a.Start, b.Start) })
	return slices.Insert(windows, at, w)
}

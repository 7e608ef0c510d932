package agent

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/tidwall/btree"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// device is the agent's view of one device.
type device struct {
	index int
	name  string
	// failed is the driver's word, and listedDown the grid's.
	failed, listedDown bool
	// startedDown says that it has not worked since the agent's start, whose gates for it may be missing.
	startedDown bool
	// reported is the Seq of the latest control input about this device, and unsent counts the bulletins that are to follow it.
	reported uint64
	unsent   int

	// Both are in order of start. begun holds the windows that have not
	// been closed: a driver may still be holding their results.
	upcoming *btree.BTreeG[*window]
	begun    []*window
	// fedStart is the start of the latest window that has had a result.
	fedStart model.Time
	// acquired is the window that the driver has open, or will have again when news comes, if any.
	acquired *window
	// active says that it is among the agent's active devices.
	active bool
}

func newDevice(index int, name string) *device {
	earlier := func(a, b *window) bool {
		return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.Cell, b.Cell), cmp.Compare(a.Reservation, b.Reservation)) < 0
	}
	return &device{index: index, name: name, upcoming: btree.NewBTreeGOptions(earlier, btree.Options{NoLocks: true})}
}

// next returns the first window that has not begun, or nil.
func (d *device) next() *window {
	w, _ := d.upcoming.Min()
	return w
}

// window is a Window with its progress.
type window struct {
	Window
	// until is when it really ends, which may be before End.
	until model.Time
	// cause is the causal epoch of its results.
	cause model.Epoch
	// closing says that cause has been raised for the closing item.
	begun, closing bool
	// opened says that the driver has had it, runsFreely that it has had results without a command, and removed that it has left the schedule.
	opened, runsFreely, removed bool
	// movable says that the grid may move it until just before its start, and heldBack that its first command has had to wait for that.
	movable, heldBack bool
	// spent says that a command has ended it early for all later ones, and failed that the latest did not succeed.
	spent, failed bool
	// suspended says that the driver has had to release it for want of news or for a handover, which last happened at suspendedAt.
	suspended   bool
	suspendedAt model.Time

	// No command up to withdrawnThrough is to begin.
	withdrawnThrough uint64

	nextCommand uint64
	queued      map[uint64]*Command // by number
	running     *Command
	// answeredAt is the time of the latest outcome, and refundedTo the end of its latest wait for a departure.
	answeredAt, refundedTo model.Time

	// outlets has one entry for each part of the job if results are spread, and otherwise only the holder's.
	outlets []outlet
	// results counts those in the outlets. unsaved holds the offers that follow the first saved ones.
	results int
	unsaved []offer
	saved   int
}

// offer is a run of a window's results, which may be in several lanes.
type offer struct {
	results int
	// inputs counts those that are not yet saved.
	inputs int
}

// outlet is a window's way to one cell.
type outlet struct {
	cell model.CellID
	// reservation is the id by which that cell knows the window.
	reservation uint64
	// batch holds packed items that are not yet offered.
	batch []byte
	// large says that one of them is.
	large bool
}

// outletFor returns the way of a result. Answers to commands always go to the holder.
func (w *window) outletFor(command, key uint64) *outlet {
	if command != 0 {
		key = uint64(w.Cell.Part())
	}
	return &w.outlets[key%uint64(len(w.outlets))]
}

func (w *window) cutShort(at model.Time) { w.until = min(w.until, at) }

func (w *window) contains(t model.Time) bool { return w.Start <= t && t < w.until }

func (d *device) begin(w *window) {
	w.begun = true
	d.begun = insertByStart(d.begun, w)
}

// settled reports whether the schedule reflects all that the agent has said about a device.
func (a *Agent) settled(d *device) bool {
	return a.inCharge && d.unsent == 0 && a.applied >= d.reported
}

func (a *Agent) runnable(d *device) bool { return a.settled(d) && !d.failed && !d.listedDown }

func (a *Agent) activate(d *device) {
	if !d.active {
		d.active, a.active = true, append(a.active, d)
	}
}

// rests reports whether a device has nothing to do until a command, its driver, the schedule or the edge of a window gives it something.
func (a *Agent) rests(d *device, outOfNews bool) bool {
	w := d.acquired
	if w == nil {
		return len(d.begun) == 0
	}
	return len(d.begun) == 1 && a.runnable(d) && !w.suspended && !outOfNews && w.ready() == nil && !w.holdsItems()
}

func (w *window) holdsItems() bool {
	return slices.ContainsFunc(w.outlets, func(out outlet) bool { return len(out.batch) > 0 })
}

// runDevices brings every device up to the present, and sets the next alarm.
func (a *Agent) runDevices() {
	now := a.now()
	congested := a.outbox.unsavedBytes() > maxUnsavedBytes
	starting := !congested && a.wokeAt == 0 && a.departure == nil && a.current(now)
	if now >= a.restUntil {
		a.restUntil = math.MaxInt64
		for _, d := range a.devices {
			a.activate(d)
		}
	}
	for _, d := range a.active {
		a.switchWindows(now, d)
		if w := d.acquired; w != nil && starting && !a.outbox.backedUp(w) && a.stays(w) {
			a.startCommand(now, w)
		}
	}
	var progress Progress
	if !congested {
		progress = a.driver.Poll(now, reporter{a})
		a.polled, a.delivering = progress.Through, progress.Delivering
	}
	wake, outOfNews := now+model.Time(heartbeatInterval), a.OutOfNews()
	if progress.Next != 0 {
		wake = min(wake, progress.Next)
	}
	a.active = slices.DeleteFunc(a.active, func(d *device) bool {
		a.failSuspended(d.acquired, progress.Through)
		a.offerResults(d, min(progress.Through, now))
		if w := d.acquired; w != nil {
			if a.restUntil = min(a.restUntil, w.until); !w.suspended && (w.running == nil || !outOfNews) {
				a.restUntil = min(a.restUntil, now+model.Time(a.holdLeft()))
			}
			if w.ready() != nil && w.contains(now) && starting && !a.outbox.backedUp(w) && a.stays(w) {
				wake, a.due = now, true
			}
		}
		if w := d.next(); w != nil && a.runnable(d) && a.current(now) {
			a.restUntil = min(a.restUntil, a.prepare(now, w))
		}
		d.active = !a.rests(d, outOfNews)
		return !d.active
	})
	a.wakeAt(now, min(wake, a.restUntil))
}

// switchWindows ends the open window if its time is up, and opens the next.
func (a *Agent) switchWindows(now model.Time, d *device) {
	if w := d.acquired; w != nil && (now >= w.until || !a.runnable(d)) {
		a.release(now, d)
	}
	a.suspendOrResume(now, d.acquired)
	for w := d.next(); w != nil && w.Start <= now && a.runnable(d) && (a.current(now) || a.lease.doubted && w.End <= now); w = d.next() {
		d.upcoming.Delete(w)
		d.begin(w)
		if w.contains(now) {
			// Late news of a move can put it ahead of a window that has already had results.
			if d.begun[len(d.begun)-1] != w {
				a.offerJobsResults(d.begun, w.Cell.Job())
			}
			a.release(now, d)
			d.acquired, w.opened = w, true
			a.driver.Acquire(now, &w.Window)
		}
	}
}

// offerJobsResults offers at once, and in order, all that a job's windows among these hold.
func (a *Agent) offerJobsResults(windows []*window, job model.JobID) {
	for _, w := range windows {
		if w.Cell.Job() == job {
			a.outbox.results(w)
		}
	}
}

func (a *Agent) release(now model.Time, d *device) {
	if w := d.acquired; w != nil {
		d.acquired = nil
		a.refundDeparture(w, now)
		if w.cutShort(now); !w.suspended {
			a.driver.Release(now, &w.Window)
		}
	}
}

// offerResults sends a device's new results to the journal, and closes each
// window whose results are all in.
func (a *Agent) offerResults(d *device, through model.Time) {
	// A cell gets one device's results in order, so its job's later windows wait behind a deferred one.
	var waiting []model.JobID
	defers := func(w *window) bool {
		if slices.Contains(waiting, w.Cell.Job()) {
			return true
		}
		deferred := a.outbox.defers(w)
		if deferred {
			waiting = append(waiting, w.Cell.Job())
		}
		return deferred
	}
	// Later windows have nothing to offer yet. A driver that is behind has many, and
	// looking through them after each poll would put it further behind.
	ripe := sort.Search(len(d.begun), func(i int) bool { return d.begun[i].Start > max(through, d.fedStart) })
	open := slices.DeleteFunc(d.begun[:ripe], func(w *window) bool {
		// A cell must hear why a window was cut short before it hears that it
		// closed, or it would take a failure for the end of its time. So the
		// closing item waits for the grid, and is placed after its decision.
		early := w.until < w.End
		closes := w != d.acquired && w.until <= through && (!early || a.settled(d))
		if defers(w) {
			return false
		}
		if !closes {
			a.outbox.results(w)
			return false
		}
		if early && !w.closing {
			a.outbox.results(w)
			if w.cause, w.closing = max(w.cause, a.epoch), true; defers(w) {
				return false
			}
		}
		for i := range w.outlets {
			out := &w.outlets[i]
			closed := model.Item{Flags: model.FlagClosed, Reservation: out.reservation}
			if since, idle := a.idleToItsEnd(w); idle && out.cell == w.Cell {
				closed.Payload = model.Idleness{Command: w.nextCommand, Since: since}.Pack()
			}
			out.batch = closed.Append(out.batch)
		}
		a.outbox.results(w)
		if !early {
			a.lease.lastEnd = max(a.lease.lastEnd, w.End)
		} else if w.removed {
			a.lease.lastEnd = max(a.lease.lastEnd, a.gridTime)
		}
		w.outlets, w.running = nil, nil
		w.cutShort(w.Start) // it takes nothing more, even if the clock steps back
		a.dropCommands(w)
		a.closed = append(a.closed, w)
		return true
	})
	closed := ripe - len(open)
	copy(d.begun[closed:], open)
	clear(d.begun[:closed])
	d.begun = d.begun[closed:]
}

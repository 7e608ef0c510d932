package grid

import (
	"cmp"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid/spans"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// freeTime is the time on a device that no window holds. Nothing may read calendar or open before a Handover from now:
// there, a grid that was loaded differs from the one that saved it.
type freeTime struct {
	// spare is what was forfeited because of a fault, and calendar all the rest.
	calendar, spare spans.Set
	// open is both together. It is kept only once freed time is shared, and then neither it nor calendar is saved.
	open spans.Set
	// voided is all the time that has been forfeited, whether or not it is held again.
	// Its labels, which name the faults behind it, are overlay.
	voided spans.Set
}

// deriveFreeTime works out the calendar and the open time from the windows and the spare time.
func (d *device) deriveFreeTime(from model.Time) {
	d.calendar, d.open = spans.Set{}, spans.Set{}
	free := func(until model.Time) {
		d.calendar.Add(spans.Span{Start: from, End: until}, 0)
		d.open.Add(spans.Span{Start: from, End: until}, 0)
	}
	for window := range d.held.Overlapping(spans.Always()) {
		free(window.Start)
		from = window.End
	}
	free(never)
	for entry := range d.spare.Overlapping(spans.Always()) {
		d.calendar.Remove(entry.Span)
	}
}

func (f *freeTime) take(s spans.Span, now model.Time) {
	for _, l := range [...]*spans.Set{&f.calendar, &f.spare, &f.open} {
		l.Forget(now + Handover)
		l.Remove(s)
	}
}

// giveBack frees a span. What a fault once freed is spare again, so that its next taker is an heir too.
func (f *freeTime) giveBack(s spans.Span) {
	f.open.Add(s, 0)
	f.calendar.Add(s, 0)
	for entry := range f.voided.Overlapping(s) {
		f.calendar.Remove(entry.Within(s))
		f.spare.Add(entry.Within(s), 0)
	}
}

func (f *freeTime) isPartlySpare(s spans.Span) bool { return f.spare.Next(s.Start) < s.End }

// source returns the set of a device's free time from which a reservation may take its time.
func (g *Grid) source(r *reservation, d *device) *spans.Set {
	switch {
	case g.Rules().SharesFreedTime() && !r.part.job.apart:
		return &d.open
	case r.borrowed && !g.Rules().SharesFreedTime():
		return &d.spare
	}
	return &d.calendar
}

// earliest finds the first window in a set of the device's free time that keeps clear of maintenance.
func (d *device) earliest(job model.JobID, free *spans.Set, from, least, most model.Time) (spans.Span, bool) {
	for {
		window, found := free.Earliest(from, least, most)
		clash := false
		for closed := range d.closedTo(job) {
			if clash = found && window.Overlaps(closed); clash {
				from = closed.End
				break
			}
		}
		if !clash {
			return window, found
		}
	}
}

// earliestUpTo finds the first place for a window of the least length, and lengthens it as far as it can, up to the most.
func (d *device) earliestUpTo(job model.JobID, free *spans.Set, from, least, most model.Time) (spans.Span, bool) {
	window, found := d.earliest(job, free, from, least, least)
	if found {
		window, _ = free.Earliest(window.Start, least, most)
	}
	return d.beforeMaintenance(job, window), found
}

// beforeMaintenance cuts a span short where it first meets maintenance.
func (d *device) beforeMaintenance(job model.JobID, s spans.Span) spans.Span {
	for closed := range d.closedTo(job) {
		if closed.Overlaps(s) {
			s.End = max(s.Start, closed.Start)
		}
	}
	return s
}

// noteLoan makes a reservation's job an heir of the faults that freed the spare time in a span.
func (g *Grid) noteLoan(r *reservation, span spans.Span) {
	d := r.device
	for spare := range d.spare.Overlapping(span) {
		for lent := range d.voided.Overlapping(spare.Within(span)) {
			g.widenScope(lent.Label, r.part.job, d, true)
		}
	}
}

// release frees a window, and refunds it.
func (g *Grid) release(r *reservation) {
	d, freed := r.device, r.After(g.now()+Handover)
	switch {
	case g.Rules().SharesFreedTime():
		d.giveBack(freed)
	case r.borrowed && !r.movable:
		d.spare.Add(freed, 0)
	default: // a movable loan may lie in both sets
		d.calendar.Add(freed, 0)
	}
	if r.kind != turn {
		d.handedBack = handedBack{freed, r.part.cell, g.Epoch()}
	}
	g.refund(r.part.job, r.payment, freed.Length())
	g.recordReservation(reprisev1.ReservationEvent_KIND_RELEASED, r, accepted)
}

// forfeit makes a window spare time, and so its next taker an heir.
func (g *Grid) forfeit(r *reservation) {
	j := r.part.job
	r.fault = cmp.Or(r.fault, j.firstTerminator())
	if g.Rules().SharesFreedTime() {
		g.refundForFault(r)
	} else if !r.borrowed {
		j.prepaid = min(j.prepaid+r.After(g.now()).Length(), Horizon)
	}
	g.noteFreed(j, r.fault, windowBytes, r.End)
	g.makeSpare(r, r.After(g.now()+Handover))
	g.recordReservation(reprisev1.ReservationEvent_KIND_FORFEITED, r, accepted)
}

// makeSpare frees a piece of a window in the name of its fault.
func (g *Grid) makeSpare(r *reservation, freed spans.Span) {
	d := r.device
	g.keepFault(r.fault, r.End)
	g.chargeForfeit(r, freed)
	d.spare.Forget(g.now())
	d.voided.Forget(g.now())
	d.voided.Add(freed, r.fault)
	if g.Rules().SharesFreedTime() {
		d.giveBack(freed)
	} else {
		d.spare.Add(freed, 0)
	}
}

package grid

import (
	"cmp"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid/spans"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// reserve answers a booking or a claim.
func (g *Grid) reserve(in *input, p *part, book *journalpb.Book, claim bool) {
	if book.Queued != nil {
		g.enqueue(in, p, []*journalpb.Book{book})
		return
	}
	if p.uses(book.Id) {
		g.reject(in, reprisev1.Reason_REASON_MALFORMED)
		return
	}
	r := g.draft(p, book, claim)
	var reason reprisev1.Reason
	if book.Resume != nil && g.Rules().FollowsOutages() {
		reason = g.resume(r, book)
	} else {
		reason = g.place(r, book)
	}
	if !claim {
		p.job.refusal = reason
	}
	if reason != accepted {
		g.refuse(r, book, reason)
		return
	}

	// The calendar has decided. Only from here on do faults matter.
	stopped := g.meetOutages(r)
	g.occupy(r)
	if stopped {
		r.delayed = g.Rules().FollowsOutages()
		g.withhold(r, book, false)
	} else {
		g.grant(r)
	}
}

// uses reports whether the part has a window, or a request in the queue, with some id.
func (p *part) uses(id uint64) bool {
	_, held := p.held.Get(id)
	_, queued := p.waiters.Get(id)
	return held || queued
}

// draft returns a reservation that has no device or window yet.
func (g *Grid) draft(p *part, book *journalpb.Book, claim bool) *reservation {
	if stale, waiting := p.withheld.Get(book.Id); waiting {
		stale.void()
	}
	r := &reservation{
		part: p, id: book.Id, borrowed: claim, supervised: book.Supervised,
		movable: book.Movable, spread: book.Spread && len(p.job.parts) > 1, kind: g.kindOf(book),
	}
	if g.Rules().SharesFreedTime() {
		if book.At != 0 && book.Resume == nil {
			p.plan()
		}
		r.borrowed, r.stated, r.awaited = false, book.At != 0 && book.Device != "", book.Awaited && p.mayAwait()
		r.nimble = book.MayAwait && r.kind == nextFree && !r.movable && p.mayAwait()
	}
	return r
}

func (g *Grid) refuse(r *reservation, book *journalpb.Book, reason reprisev1.Reason) {
	g.recordReservationEvent(r.part, &reprisev1.ReservationEvent{
		Kind: reprisev1.ReservationEvent_KIND_REFUSED, Id: r.id, Device: shorten(book.Device, maxName), Borrowed: r.borrowed, Reason: reason,
	})
	g.tellRefused(r.part, r.id, reason)
}

// place finds a reservation its device and window, and pays for it.
func (g *Grid) place(r *reservation, book *journalpb.Book) reprisev1.Reason {
	g.forgiveDelay(book)
	reason := g.search(r, book)
	for reason == accepted && g.givesWay(r) {
		reason = g.search(r, book)
	}
	if reason == accepted && !r.borrowed && !g.charge(r, 0) {
		return reprisev1.Reason_REASON_QUOTA
	}
	return reason
}

// forgiveDelay cuts off the start of a window that was stated in time, and has come too near since. A cell's clock is that of
// its last marker, which in an idle cluster is up to half a second old, and no program can tell.
func (g *Grid) forgiveDelay(book *journalpb.Book) {
	cut := int64(g.now()+Lead) - book.At
	if book.Timely && book.At > 0 && cut > 0 && cut <= int64(model.Lease) && book.Duration-cut >= cmp.Or(book.AtLeast, book.Duration-book.Duration/10) {
		book.At, book.Duration = book.At+cut, book.Duration-cut
	}
}

// check says why no calendar could grant a booking.
func (g *Grid) check(r *reservation, book *journalpb.Book) reprisev1.Reason {
	length, at := model.Time(book.Duration), model.Time(book.At)
	switch least := leastOf(book); {
	case least <= 0 || least > length || at != 0 && r.movable:
		return reprisev1.Reason_REASON_MALFORMED
	case length > MaxWindow || at > g.now()+Horizon || r.part.held.Len()+r.part.waiters.Len() >= MaxHeld || !g.mayHold(r, length) ||
		!g.findRoom(r.part.job.id, r.part.job.account, windowBytes):
		return reprisev1.Reason_REASON_LIMIT
	case at != 0 && at < g.now()+r.lead():
		return reprisev1.Reason_REASON_LATE
	}
	return accepted
}

func leastOf(book *journalpb.Book) model.Time { return model.Time(cmp.Or(book.AtLeast, book.Duration)) }

// search gives a reservation the earliest window that its booking allows.
func (g *Grid) search(r *reservation, book *journalpb.Book) reprisev1.Reason {
	if reason := g.check(r, book); reason != accepted {
		return reason
	}
	at, soonest, candidates := model.Time(book.At), g.now()+r.lead(), g.candidates(book)
	g.choose(r, book, candidates, cmp.Or(at, soonest))
	switch {
	case len(candidates) == 0:
		return reprisev1.Reason_REASON_NO_SUCH_DEVICE
	case r.borrowed && (r.device == nil || at == 0 && r.device.mostlyFree(soonest, r.Span)):
		return reprisev1.Reason_REASON_NO_SPARE_TIME
	case r.device == nil:
		return reprisev1.Reason_REASON_TIME_TAKEN
	}
	return accepted
}

// choose gives a reservation the first of the devices that is free soonest after from, or else none.
func (g *Grid) choose(r *reservation, book *journalpb.Book, devices []*device, from model.Time) {
	r.device = nil
	for _, d := range devices {
		window, found := g.firstWindow(r, book, d, from)
		found = found && window.Start <= cmp.Or(model.Time(book.At), g.now()+Horizon)
		if found && (r.device == nil || window.Start < r.Start) {
			r.device, r.Span = d, window
		}
	}
}

// firstWindow finds the first window that a device has for a booking.
func (g *Grid) firstWindow(r *reservation, book *journalpb.Book, d *device, from model.Time) (spans.Span, bool) {
	window, found := g.firstFree(r, book, d, from)
	further := g.isFurther(r, d)
	if !found || !further && len(d.lines) == 0 {
		return window, found
	}
	switch own, owed := g.ownTime(r, d, window), g.owedToQueue(r, book, d); {
	case own.Length() >= leastOf(book):
		return own, true
	case further:
		return g.furtherWindow(r, book, d, from)
	case owed > 0 && r.kind == nextFree:
		return g.windowAfterGap(r, book, d, from, owed)
	default:
		return window, owed == 0 || !g.crowdsQueue(r, book, d, owed)
	}
}

// firstFree is firstWindow without regard for the queue.
func (g *Grid) firstFree(r *reservation, book *journalpb.Book, d *device, from model.Time) (spans.Span, bool) {
	free, least, most := g.source(r, d), leastOf(book), model.Time(book.Duration)
	if g.Rules().MovesWithNotice() {
		from = max(from, g.now()+g.bookingNotice(r, book, d, least)-least)
	}
	if least == most || !g.Rules().FillsGapsBeforeMaintenance() {
		return d.earliest(r.part.job.id, free, from, least, most)
	}
	return d.earliestUpTo(r.part.job.id, free, from, least, most)
}

// occupy takes a reservation's window from the free time.
func (g *Grid) occupy(r *reservation) {
	d := r.device
	if g.Rules().SharesFreedTime() {
		r.borrowed = d.isPartlySpare(r.Span)
	}
	r.nimble = r.nimble && r.Start >= g.now()+Lead+nimbleGain
	d.booked(g.now())
	g.noteRun(r)
	g.hold(r)
	g.drawFreed(r.part.job)
	if r.borrowed {
		g.noteLoan(r, r.Span)
	}
	if g.Rules().SharesFreedTime() {
		d.take(r.Span, g.now())
		return
	}
	free := g.source(r, d)
	free.Forget(g.now() + Handover)
	free.Remove(r.Span)
}

// mostlyFree reports whether the calendar has one hole for half of a long wait
// for a loan. The loan would then keep a job waiting beside an idle device.
func (d *device) mostlyFree(from model.Time, loan spans.Span) bool {
	const longWait = model.Time(time.Second)
	wait := loan.Start - from
	length := max(loan.Length(), wait/2)
	hole, found := d.earliest(anyJob, &d.calendar, from, length, length)
	return wait > longWait && found && hole.End <= loan.Start
}

// candidates returns the devices that a request allows, in order of name. They may be down.
func (g *Grid) candidates(book *journalpb.Book) []*device {
	if book.Device != "" {
		if d := g.device(book.Device); d != nil && d.suits(book) {
			return []*device{d}
		}
		return nil
	}
	slices.Sort(book.Avoid)
	return slices.DeleteFunc(slices.Clone(g.allDevices()), func(d *device) bool {
		_, avoided := slices.BinarySearch(book.Avoid, d.name)
		return avoided || !d.suits(book)
	})
}

// choices returns the candidates of each of some books.
func (g *Grid) choices(books []*journalpb.Book) (choices [][]*device) {
	for _, book := range books {
		choices = append(choices, g.candidates(book))
	}
	return choices
}

// BooksOf returns the bookings in a request.
func BooksOf(request *journalpb.Request) []*journalpb.Book {
	if book := cmp.Or(request.GetBook(), request.GetClaim()); book != nil {
		return []*journalpb.Book{book}
	}
	return request.GetTogether().GetBooks()
}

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

// shortestRest is the least that is left of a window for it to answer a booking of more.
const shortestRest = model.Time(time.Second)

// keep holds the places of windows that wait for their device, and refunds them meanwhile. A window that
// passes during the outage then costs nothing, and one that is resumed is paid for again.
func (g *Grid) keep(p *part, ids []uint64) {
	for _, id := range ids {
		if r, held := p.held.Get(id); held && !r.kept {
			g.countUse(r)
			r.kept = true
			r.device.relist(r)
			g.refundForFault(r)
			g.recordReservation(reprisev1.ReservationEvent_KIND_KEPT, r, accepted)
		}
	}
}

func (p *part) noteWaits(w *journalpb.Waits) {
	for _, id := range w.GetIds() {
		if r, held := p.held.Get(id); held {
			r.waits = !w.Over
		}
	}
}

// resume places a reservation instead of an earlier one. All that it does not take of that one is forfeited.
func (g *Grid) resume(r *reservation, book *journalpb.Book) reprisev1.Reason {
	old := g.reopen(r.part, book.Resume.Id)
	switch {
	case old == nil && book.Resume.RestOnly:
		return reprisev1.Reason_REASON_LATE
	case old == nil:
		return g.place(r, book)
	}
	freed := old.After(g.now() + Handover)
	reason := g.searchAround(r, old, book)
	if reason == accepted {
		// What an earlier period paid for could not be refunded, and is not charged again.
		paid := min(model.Time(old.charged), freed.Length())
		if book.Resume.RestOnly {
			g.pay(r, paid)
		} else if !g.charge(r, paid) {
			reason = reprisev1.Reason_REASON_QUOTA
		}
		if r.charged == 0 {
			r.payment = payment{charged: int64(paid), chargedSince: old.chargedSince, payer: old.payer}
		}
	}
	if reason == accepted && r.device == old.device {
		r.sure = old.sure && r.Overlaps(old.Span)
		g.makeSpare(old, freed.Within(spans.Span{End: r.Start}))
		freed = freed.After(r.End)
	}
	g.makeSpare(old, freed)
	return reason
}

// reopen takes a window from its part, and frees its time for the booking that resumes it. The caller
// must make spare what that leaves. It returns nil if the part does not hold the window.
func (g *Grid) reopen(p *part, id uint64) *reservation {
	old, held := p.held.Get(id)
	if g.giveUp(p, []uint64{id}, func(*reservation) {}); !held {
		return nil
	}
	old.fault = cmp.Or(old.fault, p.job.firstTerminator())
	g.refundForFault(old)
	g.recordReservation(reprisev1.ReservationEvent_KIND_FORFEITED, old, accepted)
	old.device.giveBack(old.After(g.now() + Handover))
	return old
}

// searchAround is search for a booking that has the first call on what is left of an old window.
func (g *Grid) searchAround(r, old *reservation, book *journalpb.Book) reprisev1.Reason {
	d, rest, length := old.device, old.After(g.soonest(r, old.device)), model.Time(book.Duration)
	allowed := d.suits(book) || !g.Rules().ResumesWithinNeeds() && d.isAskedBy(book)
	takeRest := func() reprisev1.Reason {
		r.device, r.Span = d, rest
		return accepted
	}
	if book.Resume.RestOnly {
		if old.kind != turn {
			r.kind = old.kind
		}
		if r.stated, r.movable, r.awaited, r.nimble = true, false, false, false; d.retired || rest.Length() == 0 {
			return reprisev1.Reason_REASON_LATE
		}
		return takeRest()
	}
	if at := model.Time(book.At); at > 0 && length > 0 && length <= MaxWindow && at <= g.now()+Horizon {
		wanted := spans.Span{Start: at, End: at + length}.After(g.soonest(r, d))
		if wanted.Length() < max(model.Time(book.AtLeast), 1) {
			return reprisev1.Reason_REASON_LATE
		}
		book.At, book.Duration = int64(wanted.Start), int64(wanted.Length())
		allowed, rest = allowed && wanted.Within(rest) == wanted, wanted
		if allowed && old.kind != turn && g.Rules().ResumesInKind() {
			r.kind = old.kind
		}
	} else {
		if g.owedToQueue(r, book, d) > 0 {
			length = min(length, old.Length())
		}
		rest = g.extend(r, d, rest, length)
		allowed = allowed && rest.Length() >= cmp.Or(model.Time(book.AtLeast), min(length, shortestRest))
	}
	if reason := g.check(r, book); reason != accepted {
		return reason
	}
	if reason := g.search(r, book); !allowed {
		return reason
	}
	// Another window will do instead if it is much sooner, or if the cell knows the device to be down and has waited long enough.
	patience := min(max(model.Time(book.Resume.Patience), Near), Horizon)
	if r.device != nil && (r.Start+Near < rest.Start || slices.Contains(book.Avoid, d.name) && r.Start <= max(rest.Start, g.now()+patience)) {
		return accepted
	}
	// No other device has the stated time, so this one is as good as named.
	r.stated = r.stated || book.At != 0 && g.Rules().WeighsDodging()
	return takeRest()
}

// extend brings the rest of a window to a length, as far as the free time behind it allows.
func (g *Grid) extend(r *reservation, d *device, rest spans.Span, length model.Time) spans.Span {
	missing := min(length, MaxWindow) - rest.Length()
	if missing <= 0 || rest.Length() == 0 {
		return spans.Span{Start: rest.Start, End: rest.Start + min(rest.Length(), length)}
	}
	if more, found := g.source(r, d).Earliest(rest.End, 1, missing); found && more.Start == rest.End {
		rest.End = d.beforeMaintenance(r.part.job.id, more).End
	}
	return rest
}

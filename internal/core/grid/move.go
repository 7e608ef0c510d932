package grid

import (
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid/spans"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// These values are part of the semantics.
const (
	// A window moves its own length before its new start, within these bounds. Moving late
	// spares the queue behind it a move for every release. The longest spans two seals of an idle cluster.
	shortestNotice = model.Time(60 * time.Millisecond)
	longestNotice  = model.Time(time.Second) + Handover
	// A gap that is closed opens again behind the window, and so costs a decision for every later one.
	// One under longestLeft is therefore left idle, if such gaps are then at most 1/leftOneIn of the time.
	longestLeft = model.Time(100 * time.Millisecond)
	leftOneIn   = 200

	// nimbleGain is how much sooner a window must start, to move without an offer although it is not movable.
	nimbleGain = model.Time(200 * time.Millisecond)
)

// borrow lets the part's movable windows move into spare time.
func (p *part) borrow() {
	if p.borrows {
		return
	}
	p.borrows = true
	for _, h := range p.devices {
		h.device.lookAt = 0
	}
}

// booked notes that the device is about to get a further window.
func (d *device) booked(now model.Time) {
	if d.lookAt = 0; d.held.Len() == 0 {
		d.left = spans.Span{Start: now, End: now}
	}
}

// closeGaps moves windows into the idle time that is about to come. Like booking,
// it sees only requests and time: a window moves whatever a fault has done to it.
func (g *Grid) closeGaps() {
	for _, d := range g.allDevices() {
		if d.lookAt <= g.now() {
			d.lookAt = g.closeGapsOf(d)
		}
	}
}

// closeGapsOf returns when to look again, unless a request comes first.
func (g *Grid) closeGapsOf(d *device) model.Time {
	for from, again := g.now()+Handover, never; ; {
		idle := d.nextIdle(from)
		r := d.heldFrom(idle)
		if r == nil {
			return again
		}
		if idle > g.now()+longestNotice {
			return min(again, idle-longestNotice)
		}
		gap := g.gapToClose(r, from)
		if g.Rules().SharesFreedTime() && (!r.movable && gap.Length() == 0 || r.kept || r.Start >= g.now()+Near) {
			again = min(again, g.offerGap(d, idle, r))
		} else if gap.Length() > 0 {
			if due := gap.Start - min(max(r.Length(), shortestNotice+g.soonestMove(r)-g.now()-Handover), longestNotice); due > g.now() {
				return min(again, due)
			}
			if d.leaves(gap) {
				return min(again, gap.End-Handover)
			}
			if g.queueGoesFirst(r, gap) {
				return g.now()
			}
			g.move(r, gap.Start)
		}
		from = r.End
	}
}

// gapToClose returns the time, after from, into which a window that is near moves without an offer.
func (g *Grid) gapToClose(r *reservation, from model.Time) spans.Span {
	if r.movable || r.nimble && r.awaited {
		if gap := g.gapBefore(r, max(from, g.soonestMove(r))); r.movable || gap.Length() >= nimbleGain {
			return gap
		}
	}
	return spans.Span{}
}

// soonestMove returns the earliest start that a move may give a window.
func (g *Grid) soonestMove(r *reservation) model.Time {
	lead := r.lead()
	if r.nimble {
		lead = leadOf(r.Length())
	}
	if g.Rules().MovesWithNotice() {
		lead = max(lead, g.moveNotice(r)-r.Length())
	}
	return g.now() + lead
}

// leadOf returns the lead of a window that is wanted whole and at once. A long one can spare the start that an agent loses by hearing late.
func leadOf(length model.Time) model.Time {
	if length >= model.Time(time.Second) {
		return Handover
	}
	return Lead
}

// nextIdle returns the first instant, at or after from, that the calendar or the spare time could hand out.
func (d *device) nextIdle(from model.Time) model.Time {
	return min(d.calendar.Next(from), d.spare.Next(from))
}

func (d *device) heldFrom(from model.Time) *reservation {
	for item := range d.held.From(from) {
		return item.Value
	}
	return nil
}

// gapBefore returns the time, after from, into which a window may move.
func (g *Grid) gapBefore(r *reservation, from model.Time) spans.Span {
	d, gap := r.device, spans.Span{Start: r.Start, End: r.Start}
	if g.Rules().SharesFreedTime() {
		gap.Start = g.source(r, d).Back(r.Start)
	} else {
		for reached := gap.End + 1; gap.Start < reached && gap.Start > from; {
			if reached, gap.Start = gap.Start, d.calendar.Back(gap.Start); r.part.borrows {
				gap.Start = d.spare.Back(gap.Start)
			}
		}
	}
	gap = gap.After(from)
	for closed := range d.closedTo(anyJob) {
		if closed.Overlaps(gap) {
			gap = gap.After(closed.End)
		}
	}
	return gap
}

// leaves reports whether a gap is too small to be worth closing, and if so, remembers it.
func (d *device) leaves(gap spans.Span) bool {
	if d.left.Start <= gap.Start && gap.End <= d.left.End {
		return true
	}
	if gap.Length() >= longestLeft || gap.Length()*leftOneIn > gap.Start-d.left.End {
		return false
	}
	d.left = gap
	return true
}

// move brings a window to an earlier start.
func (g *Grid) move(r *reservation, start model.Time) {
	g.preserve(r.part)
	d, from, to := r.device, r.Start, spans.Span{Start: start, End: start + r.Length()}
	g.noteLoan(r, to)
	if g.Rules().SharesFreedTime() {
		d.giveBack(r.Span)
		d.take(to, g.now())
	} else {
		d.calendar.Add(r.Span, 0)
		d.calendar.Remove(to)
		d.spare.Remove(to)
	}
	g.vacate(r)
	r.unhold()
	if r.status == withheld {
		d.withheld.Delete(r.Start)
		d.withheld.Set(to.Start, r)
	}
	r.Span = to
	g.hold(r)

	g.recordReservation(reprisev1.ReservationEvent_KIND_MOVED, r, accepted)
	if r.status == granted {
		g.announce(r)
		g.tell(&journalpb.Decision{Kind: &journalpb.Decision_Moved{
			Moved: &journalpb.Moved{Id: r.id, Start: int64(r.Start), End: int64(r.End)},
		}}, r.part)
	}
	g.catchUp(r, from)
}

package grid

import (
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid/spans"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// A window that is not near never moves by itself. Booking cannot see that a device is down, so it would
// draw its whole queue into the outage. The grid makes an offer instead, which it withholds while the device
// is down, and the cell's answer is a request like any other.

// These values are part of the semantics.
const (
	// leastGain is how much sooner an offer must be.
	leastGain = model.Time(time.Second)
	// offerWait is how long an offer keeps the queue from its device.
	offerWait = model.Time(time.Second)
)

// eager reports whether a window may be offered an earlier start.
func (r *reservation) eager() bool { return (r.movable || r.awaited) && !r.kept }

func (p *part) mayAwait() bool { return !p.plans && !p.job.apart }

// await notes that a program is waiting for a window.
func (*Grid) await(p *part, id uint64) {
	if r, held := p.held.Get(id); held && p.mayAwait() && !r.stated {
		r.awaited, r.device.lookAt = true, 0
		r.device.relist(r)
	}
}

// plan notes that a part has stated a time. It may have read that from a window, so none but its movable ones moves from now on.
func (p *part) plan() {
	if p.plans {
		return
	}
	p.plans = true
	for _, r := range p.held.All() {
		r.awaited = false
		r.device.relist(r)
	}
}

// item lets a window pass others, if it is eager. One that takes no freed time only ever moves up.
func (r *reservation) item() spans.Item[*reservation] {
	return spans.Item[*reservation]{Span: r.Span, Value: r, Hidden: !r.eager() || r.part.job.apart}
}

// relist follows a change in whether a window is eager.
func (d *device) relist(r *reservation) {
	if d.held.Replace(r.Start, r.item()); !r.eager() {
		d.endOffer(r)
	}
}

func (d *device) endOffer(r *reservation) {
	if d.offered == r {
		d.offered, d.offerWithheld, d.lookAt = nil, false, 0
	}
}

// offerGap offers the idle time from some instant up to a window, and returns when to look again.
// A device has one offer out at a time.
func (g *Grid) offerGap(d *device, idle model.Time, next *reservation) model.Time {
	for from := max(idle, g.now()+Lead); d.offered == nil; {
		first, found := d.earliest(anyJob, &d.open, from, 1, 1)
		switch {
		case !found || first.Start >= next.Start:
			return never
		case first.Start > g.now()+longestNotice:
			return first.Start - longestNotice
		}
		hole := d.beforeMaintenance(anyJob, spans.Span{Start: first.Start, End: next.Start})
		var gap spans.Span
		if next.eager() {
			gap = g.gapBefore(next, hole.Start)
		}
		fitting, fits := d.held.FirstWithLength(max(hole.End, hole.Start+leastGain), 0, hole.Length())
		worthwhile := gap.Length() >= leastGain
		switch due := worthwhile && gap.Start <= g.now()+longestNotice; {
		case due && g.queueGoesFirst(next, gap), !due && fits && g.queueGoesFirst(fitting.Value, hole):
			return g.now()
		case due:
			g.offer(next, gap.Start)
		case fits:
			g.offer(fitting.Value, hole.Start)
		case worthwhile && hole.End == next.Start:
			return gap.Start - longestNotice
		}
		from = hole.End
	}
	return never
}

func (g *Grid) offer(r *reservation, start model.Time) {
	d, to := r.device, spans.Span{Start: start, End: start + r.Length()}
	d.offered, d.offerWithheld = r, true
	if g.Rules().QueuesFairly() {
		d.offerStands = g.now() + offerWait
	}
	g.noteLoan(r, to)
	g.joinFaults(r.part.job, d)
	event := r.event(reprisev1.ReservationEvent_KIND_OFFERED, accepted)
	event.Start, event.End = int64(to.Start), int64(to.End)
	if g.recordReservationEvent(r.part, event); len(d.down) == 0 {
		g.tellOffer(d)
	}
}

func (g *Grid) tellOffer(d *device) {
	d.offerWithheld = false
	g.tell(&journalpb.Decision{Kind: &journalpb.Decision_Offer{Offer: d.offered.id}}, d.offered.part)
}

// advance moves a window whose cell has accepted an offer. By now the time may have gone to another.
func (g *Grid) advance(p *part, id uint64) {
	r, held := p.held.Get(id)
	if !held {
		return
	}
	d, from := r.device, g.soonestMove(r)
	d.endOffer(r)
	start := g.gapBefore(r, from).Start
	if hole, found := d.earliest(anyJob, g.source(r, d), from, r.Length(), r.Length()); found && !p.job.apart {
		start = min(start, hole.Start)
	}
	if r.eager() && start < r.Start && g.mayMove(r) {
		d.lookAt = 0
		g.move(r, start)
	}
}

package grid

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid/spans"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// status is what a reservation's holder has been told. The numbers are stored.
type status uint8

const (
	// voided is a window that its holder may not use: revoked, missed or given up.
	voided status = iota
	granted
	withheld
	// suspended is a revoked window whose holder is to hear of its device's return.
	suspended
)

type reservation struct {
	spans.Span
	part                 *part
	id                   uint64
	device               *device
	borrowed, supervised bool
	movable, spread      bool
	// stated says that its device and start were both given, and awaited that its program is waiting for it.
	stated, awaited bool
	// nimble says that its agent is told that it may move, so that once it is awaited it can do so until its start.
	nimble bool
	kind   kind
	// kept says that its cell holds the place for the device's return.
	kept bool
	// waits says that its cell has not been granted it, by its own word.
	waits bool
	// listed says that it is among its agent's changes of this epoch.
	listed bool
	// unanswered says that its cell has stopped waiting for commands that its agent may have.
	unanswered bool
	// sure says that it cannot have been open in the history that its job has lost.
	sure bool
	// overtaken says that it was due within that history, so the loss alone decides what becomes of its job.
	overtaken bool
	payment

	// The rest is overlay.
	status status
	// epoch is that of the grant.
	epoch model.Epoch
	// fault is the latest that revoked the window or made it wait, unless it then came to no harm.
	fault uint64
	// delayed says that all that fault did was to make it wait from its booking.
	delayed bool
	// asked is the ordinal of its request, if its device then had an outage.
	asked uint64
}

func (r *reservation) window() *journalpb.Window {
	w := &journalpb.Window{
		Cell: uint64(r.part.cell), Id: r.id, Device: r.device.name,
		Start: int64(r.Start), End: int64(r.End), Epoch: uint64(r.epoch),
	}
	if j := r.part.job; r.spread {
		w.Parts, w.Lanes = uint32(len(j.parts)), j.info.Lanes
	}
	return w
}

func (r *reservation) lead() model.Time {
	if r.movable {
		return Handover
	}
	return Lead
}

func (r *reservation) withhold() {
	r.status = withheld
	r.part.withheld.Set(r.id, r)
	r.device.withheld.Set(r.Start, r)
}

func (r *reservation) void() {
	if r.status == withheld {
		r.part.withheld.Delete(r.id)
		r.device.withheld.Delete(r.Start)
	}
	r.status = voided
}

func (g *Grid) grant(r *reservation) {
	r.status, r.epoch = granted, g.Epoch()
	g.announce(r)
	g.recordReservation(reprisev1.ReservationEvent_KIND_GRANTED, r, accepted)
	g.send(r.part, g.encodeGranted(r), false)
	if r.spread {
		g.tellSharers(r, &journalpb.Shared{End: int64(r.End)})
	}
	g.introduce(r)
}

// tellSharers tells the other parts of a job about a window whose results are spread.
// Those of a job that is ending take no results, so they need not know.
func (g *Grid) tellSharers(r *reservation, news *journalpb.Shared) {
	j, holder := r.part.job, r.part.cell.Part()
	if !j.finishing && !j.stopped {
		news.Id, news.Agent = model.SharedReservation(holder, r.id), uint32(r.device.agent.node)
		g.tell(&journalpb.Decision{Kind: &journalpb.Decision_Shared{Shared: news}}, slices.Concat(j.parts[:holder], j.parts[holder+1:])...)
	}
}

// unshare tells the other parts that a granted window is being taken back.
func (g *Grid) unshare(r *reservation, revoked bool) {
	// An agent that is slow to hear of this may yet open a window that is so near.
	const near = model.Time(time.Minute)
	if !r.spread || r.status != granted {
		return
	}
	news := &journalpb.Shared{Revoked: revoked}
	if r.Start < g.now()+near {
		news.End = int64(g.now())
	}
	g.tellSharers(r, news)
}

// takeBack ends the holder's right to a window, and tells the agent if it knew of it.
func (g *Grid) takeBack(r *reservation) {
	known := r.epoch != g.Epoch()
	if g.Rules().LeasesWindows() {
		known = r.Start < g.announced
	}
	if a := r.device.agent; r.status == granted && known {
		a.removed = append(a.removed, windowName{r.part.cell, r.id})
		g.touchAgent(a)
	}
	r.void()
}

// giveUp takes reservations from a part, and hands those still in a calendar to dispose.
func (g *Grid) giveUp(p *part, ids []uint64, dispose func(*reservation)) {
	for _, id := range ids {
		if r, held := p.held.Get(id); held {
			g.countUse(r)
			g.rememberGivenUp(r)
			g.unshare(r, false)
			g.takeBack(r)
			g.castDoubt(r)
			g.vacate(r)
			r.unhold()
			r.device.lookAt = 0
			dispose(r)
		} else if r, waiting := p.withheld.Get(id); waiting {
			r.void()
		}
		if w, queued := p.waiters.Get(id); queued {
			g.withdrawWaiter(w)
		}
	}
}

func (g *Grid) tellRefused(p *part, id uint64, reason reprisev1.Reason) {
	countReason(&g.meters.RefusedBookings, reason)
	g.tell(&journalpb.Decision{Kind: &journalpb.Decision_Refused{Refused: &journalpb.Refused{Id: id, Reason: reason}}}, p)
}

func (g *Grid) recordReservation(kind reprisev1.ReservationEvent_Kind, r *reservation, reason reprisev1.Reason) {
	g.recordReservationEvent(r.part, r.event(kind, reason))
}

func (r *reservation) event(kind reprisev1.ReservationEvent_Kind, reason reprisev1.Reason) *reprisev1.ReservationEvent {
	return &reprisev1.ReservationEvent{
		Kind: kind, Id: r.id, Device: r.device.name, Start: int64(r.Start), End: int64(r.End),
		Borrowed: r.borrowed, Reason: reason, Fault: r.fault,
	}
}

func (g *Grid) recordReservationEvent(p *part, event *reprisev1.ReservationEvent) {
	event.Job, event.Part = uint64(p.cell.Job()), uint32(p.cell.Part())
	g.out.windowRecords = record.AppendReservation(g.out.windowRecords, event)
}

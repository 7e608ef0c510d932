package grid

import (
	"cmp"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid/ledger"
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
)

type reservation struct {
	ledger.Span
	part                 *part
	id                   uint64
	device               *device
	borrowed, supervised bool
	movable, spread      bool
	// charged is what the project paid, in the period that began at chargedSince.
	charged, chargedSince int64

	// The rest is overlay.
	status status
	// epoch is that of the grant.
	epoch model.Epoch
	// fault is the one that voided the window, or that withholds it.
	fault uint64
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

// reserve answers a booking or, if borrowed is set, a claim.
func (g *Grid) reserve(in *input, p *part, book *journalpb.Book, borrowed bool) {
	if _, taken := p.held.Get(book.Id); taken {
		g.reject(in, reprisev1.Reason_REASON_MALFORMED)
		return
	}
	if stale, waiting := p.withheld.Get(book.Id); waiting {
		stale.void()
	}
	r := &reservation{
		part: p, id: book.Id, borrowed: borrowed, supervised: book.Supervised,
		movable: book.Movable, spread: book.Spread && len(p.job.parts) > 1,
	}
	reason := g.place(r, book)
	if !borrowed {
		p.job.refusal = reason
	}
	if reason != accepted {
		g.recordReservationEvent(p, &reprisev1.ReservationEvent{
			Kind: reprisev1.ReservationEvent_KIND_REFUSED, Id: r.id, Device: shorten(book.Device, maxName), Borrowed: borrowed, Reason: reason,
		})
		g.tellRefused(p, r.id, reason)
		return
	}

	// The ledger has decided. Only from here on do faults matter.
	d := r.device
	for _, id := range d.down {
		g.widenScope(id, p.job, d, false)
	}
	if borrowed {
		g.noteLoan(r, r.Span)
	}
	if len(d.down) == 0 {
		g.grant(r)
		return
	}
	r.fault = d.down[0]
	g.keepFault(r.fault, r.End)
	r.withhold()
	g.recordReservation(reprisev1.ReservationEvent_KIND_WAITING, r, accepted)
	g.tell(&journalpb.Decision{Kind: &journalpb.Decision_Waiting{
		Waiting: &journalpb.Waiting{Id: r.id, Device: d.name, Fault: r.fault},
	}}, p)
}

// noteLoan makes a reservation's job an heir of the faults that voided a span.
func (g *Grid) noteLoan(r *reservation, span ledger.Span) {
	for lent := range r.device.voided.Overlapping(span) {
		g.widenScope(lent.Label, r.part.job, r.device, true)
	}
}

// place finds a reservation its device and window, and takes that from the ledger.
func (g *Grid) place(r *reservation, book *journalpb.Book) reprisev1.Reason {
	length, at, soonest := model.Time(book.Duration), model.Time(book.At), g.now()+r.lead()
	least := cmp.Or(model.Time(book.AtLeast), length)
	switch {
	case least <= 0 || least > length || at != 0 && r.movable:
		return reprisev1.Reason_REASON_MALFORMED
	case length > MaxWindow || at > g.now()+Horizon || r.part.held.Len() >= MaxHeld:
		return reprisev1.Reason_REASON_LIMIT
	case at != 0 && at < soonest:
		return reprisev1.Reason_REASON_LATE
	}
	candidates := g.candidates(book)
	for _, d := range candidates {
		window, found := d.earliest(r.borrowed, cmp.Or(at, soonest), least, length)
		found = found && window.Start <= cmp.Or(at, g.now()+Horizon)
		if found && (r.device == nil || window.Start < r.Start) {
			r.device, r.Span = d, window
		}
	}
	switch {
	case len(candidates) == 0:
		return reprisev1.Reason_REASON_NO_SUCH_DEVICE
	case r.borrowed && (r.device == nil || at == 0 && r.device.mostlyFree(soonest, r.Span)):
		return reprisev1.Reason_REASON_NO_SPARE_TIME
	case r.device == nil:
		return reprisev1.Reason_REASON_TIME_TAKEN
	case !r.borrowed && !g.charge(r):
		return reprisev1.Reason_REASON_QUOTA
	}
	free := r.device.ledger(r.borrowed)
	free.Forget(g.now() + Handover)
	free.Remove(r.Span)
	r.device.queued(g.now())
	g.hold(r)
	return accepted
}

// mostlyFree reports whether the calendar has one hole for half of a long wait
// for a loan. The loan would then keep a job waiting beside an idle device.
func (d *device) mostlyFree(from model.Time, loan ledger.Span) bool {
	const longWait = model.Time(time.Second)
	wait := loan.Start - from
	length := max(loan.Length(), wait/2)
	hole, found := d.earliest(false, from, length, length)
	return wait > longWait && found && hole.End <= loan.Start
}

// candidates returns the devices that a request allows, in order of name. They may be down.
func (g *Grid) candidates(book *journalpb.Book) []*device {
	if book.Device != "" {
		if d := g.device(book.Device); d != nil {
			return []*device{d}
		}
		return nil
	}
	slices.Sort(book.Avoid)
	return slices.DeleteFunc(g.devices.Values(), func(d *device) bool {
		_, avoided := slices.BinarySearch(book.Avoid, d.name)
		return avoided || d.retired || d.domain != book.Domain
	})
}

func (g *Grid) grant(r *reservation) {
	d := r.device
	r.status, r.epoch, r.fault = granted, g.Epoch(), 0
	d.agent.added = append(d.agent.added, r)
	g.touchAgent(d.agent)
	g.recordReservation(reprisev1.ReservationEvent_KIND_GRANTED, r, accepted)
	g.out.granted = journalpb.Granted{
		Id: r.id, Device: d.name, Domain: d.domain, Agent: uint32(d.agent.node),
		Start: int64(r.Start), End: int64(r.End), Borrowed: r.borrowed,
	}
	g.send(r.part, g.encode(grantedField, &g.out.granted), false)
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
	if a := r.device.agent; r.status == granted && r.epoch != g.Epoch() {
		a.removed = append(a.removed, windowName{r.part.cell, r.id})
		g.touchAgent(a)
	}
	r.void()
}

// giveUp takes reservations from a part, and hands those still in a ledger to dispose.
func (g *Grid) giveUp(p *part, set *journalpb.ReservationSet, dispose func(*reservation)) {
	ids := set.Ids
	if set.All {
		ids = slices.Concat(p.held.Keys(), p.withheld.Keys())
	}
	for _, id := range ids {
		if r, held := p.held.Get(id); held {
			g.unshare(r, false)
			g.takeBack(r)
			g.unhold(r)
			r.device.lookAt = 0
			dispose(r)
		} else if r, waiting := p.withheld.Get(id); waiting {
			r.void()
		}
	}
}

// release returns a window to the ledger that it came from. A movable one may
// lie in both, and goes to the calendar.
func (g *Grid) release(r *reservation) {
	freed := r.After(g.now() + Handover)
	r.device.ledger(r.borrowed && !r.movable).Add(freed, 0)
	g.refund(r, freed.Length())
	g.recordReservation(reprisev1.ReservationEvent_KIND_RELEASED, r, accepted)
}

// forfeit makes a window spare time. The calendar never has it back, or a fault
// would move the bookings of jobs outside its scope.
func (g *Grid) forfeit(r *reservation) {
	d, j, freed := r.device, r.part.job, r.After(g.now()+Handover)
	d.spare.Forget(g.now())
	d.spare.Add(freed, 0)
	if !r.borrowed {
		j.prepaid = min(j.prepaid+r.After(g.now()).Length(), Horizon)
	}
	r.fault = cmp.Or(r.fault, j.firstTerminator())
	g.keepFault(r.fault, r.End)
	d.voided.Forget(g.now())
	d.voided.Add(freed, r.fault)
	g.recordReservation(reprisev1.ReservationEvent_KIND_FORFEITED, r, accepted)
}

func (g *Grid) tellRefused(p *part, id uint64, reason reprisev1.Reason) {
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

package grid

import (
	"cmp"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid/spans"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// A request in the queue gets its window, a turn, only when a device is about to be free. So it never waits beside one that could run it.

// These values are part of the semantics.
const (
	// A turn is granted at most turnNotice before it starts.
	turnNotice = 2 * Lead
	// turnsPerEpoch keeps a crowd of free devices from holding up an epoch.
	turnsPerEpoch = 128
)

// openings are the holes with which a device's free time is about to begin, as of this epoch's latest look.
type openings struct{ open, calendar spans.Span }

// serveQueue gives the devices that are about to be free to the first requests that fit.
func (g *Grid) serveQueue() {
	g.followMembers()
	if g.lines.Len() == 0 || g.seal.Doubted { // Agents open no window while time is in doubt.
		return
	}
	g.pursueEarmarks()
	for _, d := range g.allDevices() {
		g.findOpenings(d)
	}
	lines := slices.DeleteFunc(g.lines.Values(), func(l *line) bool { return !l.hasOpening() })
	g.earmarkJointRequests(lines)
	for range turnsPerEpoch {
		var best *waiter
		lines = slices.DeleteFunc(lines, func(l *line) bool {
			w := g.first(l, g.room(l), anyWaiter)
			if w != nil && (best == nil || w.Before(&best.Request)) {
				best = w
			}
			return w == nil
		})
		if best == nil {
			break
		}
		if !g.savesQuotaFrom(best) {
			g.serve(best, g.fit(best), false)
		}
	}
	g.stopSuspects()
}

func (g *Grid) findOpenings(d *device) {
	d.openings = openings{}
	if len(d.lines) > 0 && g.comesFree(d) && !g.dodged(d) && !g.drains(d.agent) && (d.offered == nil || d.offerStands <= g.now()) {
		d.openings = openings{g.firstHole(d, &d.open), g.firstHole(d, &d.calendar)}
	}
}

func (g *Grid) comesFree(d *device) bool { return d.open.Next(g.now()+Lead) <= g.now()+turnNotice }

func (g *Grid) firstHole(d *device, free *spans.Set) spans.Span {
	if hole, found := d.earliestUpTo(anyJob, free, g.now()+Lead, 1, MaxWindow+turnNotice); found && hole.Start <= g.now()+turnNotice {
		return hole
	}
	return spans.Span{}
}

func (l *line) hasOpening() bool {
	for d := range l.devices {
		if d.openings.open.Length() > 0 {
			return true
		}
	}
	return false
}

// opening returns the time that a line could now have on a device. The windows of a joint request start together.
func (g *Grid) opening(l *line, d *device) spans.Span {
	hole := d.openings.open
	if l.apart {
		hole = d.openings.calendar
	}
	if l.joint() {
		return hole.After(g.now() + turnNotice)
	}
	return hole
}

// room returns the longest turn that a line could have now.
func (g *Grid) room(l *line) model.Time {
	length := func(d *device) model.Time { return g.opening(l, d).Length() }
	devices := l.assign(func(d *device) bool { return length(d) > 0 }, func(a, b *device) bool { return length(a) > length(b) })
	if devices == nil {
		return 0
	}
	return length(slices.MinFunc(devices, func(a, b *device) int { return cmp.Compare(length(a), length(b)) }))
}

// fit returns the windows for a request that its line has room for. Of the devices that give it the most, it takes those that others can best spare.
func (g *Grid) fit(w *waiter) []*reservation {
	l, group := w.line, g.draftTurn(w)
	devices := l.assign(func(d *device) bool { return g.opening(l, d).Length() >= w.Least }, func(a, b *device) bool {
		x, y := g.opening(l, a), g.opening(l, b)
		return cmp.Or(
			cmp.Compare(min(y.Length(), w.Length), min(x.Length(), w.Length)), cmp.Compare(x.Length(), y.Length()),
			cmp.Compare(len(a.lines), len(b.lines)), cmp.Compare(x.Start, y.Start),
		) < 0
	})
	for i, r := range group {
		hole := g.opening(l, devices[i])
		r.device, r.Span = devices[i], spans.Span{Start: hole.Start, End: hole.Start + min(hole.Length(), w.Length)}
		if !l.joint() {
			r.Span, _ = r.device.earliest(anyJob, g.source(r, r.device), g.now()+leadOf(r.Length()), r.Length(), r.Length())
		}
	}
	return group
}

// draftTurn returns a request's reservations, which have no devices or times yet.
func (g *Grid) draftTurn(w *waiter) []*reservation {
	g.preserve(w.part)
	group := make([]*reservation, len(w.books))
	for i, book := range w.books {
		group[i] = g.draft(w.part, book, false)
	}
	return group
}

// serve grants a request its windows, cut to what its quota has left.
func (g *Grid) serve(w *waiter, group []*reservation, earmarked bool) {
	j, user := w.part.job, w.User()
	for _, r := range group {
		r.End, r.payment = r.Start+min(r.Length(), g.quotaFor(w)), j.payment(0, 0)
	}
	event := withWindows(g.rankedEvent(reprisev1.QueueEvent_KIND_SERVED, w), group)
	event.Earmarked = earmarked
	g.recordQueue(w.part, event)
	g.meters.waited(max(g.now()-w.Since, 0))
	g.removeWaiter(w)
	g.grantTogether(group, w.books, false)
	for _, r := range group {
		g.order.Charge(user, r.Length(), r.Start)
		g.findOpenings(r.device)
	}
	if j.loss != 0 {
		g.out.suspects = append(g.out.suspects, suspect{job: j})
	}
}

// queueGoesFirst reports whether a gap is left to a request in the queue, though a booked window could move into it.
func (g *Grid) queueGoesFirst(r *reservation, gap spans.Span) bool {
	d := r.device
	if len(d.lines) == 0 || g.dodged(d) {
		return false
	}
	w := g.firstFor(d, func(l *line) model.Time {
		if l.joint() || l.apart && d.isPartlySpare(gap) {
			return 0
		}
		return gap.After(g.now() + Lead).Length()
	})
	j := r.part.job
	besides := max(d.bookedBy(j.account)-r.Length(), 0)
	return w != nil && cmp.Or(g.order.Against(&w.Request, g.userOf(j), besides), cmp.Compare(w.Cell, r.part.cell)) < 0
}

package grid

import (
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid/spans"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// A request could wait for ever if bookings always took a device's next free time, or if it needs several devices that never come
// free together. In those two cases the time is earmarked for it. It stays in the queue, and may be served sooner or elsewhere.

// earmarksPerEpoch bounds the searches for joint requests. It is part of the semantics.
const earmarksPerEpoch = 16

// earmark is time that is closed to all but one request. A device has at most one.
type earmark struct {
	spans.Span
	grid    *Grid
	waiter  *waiter
	devices []*device
}

func (e *earmark) set() {
	e.grid.preserve(e.waiter.part)
	e.waiter.earmark = e
	e.show(e)
}

// show changes what its devices have as their earmark.
func (e *earmark) show(shown *earmark) {
	for _, d := range e.devices {
		d.earmark = shown
	}
}

func (e *earmark) drop() {
	e.grid.preserve(e.waiter.part)
	e.waiter.earmark = nil
	for _, d := range e.devices {
		d.earmark, d.lookAt = nil, 0
	}
}

// plan returns the earliest windows that some devices have for a request, or nil.
func (g *Grid) plan(w *waiter, choices [][]*device) []*reservation {
	if group := g.draftTurn(w); g.searchAmong(group, w.books, choices) == accepted {
		return group
	}
	return nil
}

func anyLength(*line) model.Time { return never }

// earmarkable returns the devices of a request on which no other comes before it.
func (g *Grid) earmarkable(w *waiter) [][]*device {
	return w.line.among(func(d *device) bool { return d.earmark == nil && !g.dodged(d) && g.firstFor(d, anyLength) == w })
}

func (g *Grid) earmark(w *waiter, group []*reservation) {
	e := &earmark{Span: group[0].Span, grid: g, waiter: w}
	for _, r := range group {
		e.devices = append(e.devices, r.device)
	}
	e.set()
	g.recordQueue(w.part, withWindows(&reprisev1.QueueEvent{Kind: reprisev1.QueueEvent_KIND_EARMARKED, Id: w.ID}, group))
}

// givesWay reports whether the time that a booking has found is now earmarked for a request that it may not pass. The booking must then search again.
func (g *Grid) givesWay(r *reservation) bool {
	d := r.device
	if len(d.lines) == 0 || d.earmark != nil || g.dodged(d) || g.ownTime(r, d, r.Span) == r.Span {
		return false
	}
	w := g.firstFor(d, anyLength)
	if w == nil || g.mayPass(r, w) {
		return false
	}
	choices := [][]*device{{d}}
	if w.line.joint() {
		choices = g.earmarkable(w)
	}
	group := g.plan(w, choices)
	clashes := slices.ContainsFunc(group, func(o *reservation) bool { return o.device == d && o.Overlaps(r.Span) })
	if clashes {
		g.earmark(w, group)
	}
	return clashes
}

// mayPass reports whether a booker has the better right to some time. Stated times need cost no use to leave no hole, so none passes an overdue request.
func (g *Grid) mayPass(r *reservation, w *waiter) bool {
	j := r.part.job
	held := r.device.bookedBy(j.account)
	if r.kind == statedTime && g.Rules().CountsSpoiltHoles() {
		held += min(w.Least, leastOverdue)
	}
	return (r.kind != statedTime || !g.overdue(w)) && g.order.Against(&w.Request, g.userOf(j), held) > 0
}

// earmarkJointRequests is for the lines that have a free device, which other requests are about to take. They take turns to come first.
func (g *Grid) earmarkJointRequests(lines []*line) {
	searches := 0
	for i := range lines {
		l := lines[(uint64(i)+uint64(g.Epoch()))%uint64(len(lines))]
		if !l.joint() || searches == earmarksPerEpoch {
			continue
		}
		w := g.first(l, never, anyWaiter)
		if w == nil || w.earmark != nil || w.Least <= g.room(l) {
			continue
		}
		searches++
		g.earmarkEarliest(w)
	}
}

// earmarkEarliest reports whether it has found a request some time, on devices for which it is the first.
func (g *Grid) earmarkEarliest(w *waiter) bool {
	group := g.plan(w, g.earmarkable(w))
	if group == nil {
		return false
	}
	g.earmark(w, group)
	for _, r := range group {
		g.findOpenings(r.device)
	}
	return true
}

func (g *Grid) pursueEarmarks() {
	for _, d := range g.allDevices() {
		if e := d.earmark; e != nil && e.devices[0] == d && (e.Start <= g.now()+longestNotice || slices.ContainsFunc(e.devices, g.comesFree)) {
			e.pursue()
		}
	}
}

// pursue serves the earmark's request if its time is near, and otherwise moves it to the earliest that its devices now have.
// It is served well ahead, since after one long epoch it might not fit any more.
func (e *earmark) pursue() {
	g, w := e.grid, e.waiter
	dodged := slices.ContainsFunc(e.devices, g.dodged)
	if dodged && e.Start > g.now()+longestDodge && !w.line.joint() && len(w.line.choices[0]) == 1 {
		return // Its only device may be back by then, and may have no other such hole for weeks.
	}
	choices := slices.Collect(slices.Chunk(e.devices, 1))
	e.show(nil)
	var group []*reservation
	if g.affordsTurn(w) && !dodged {
		group = g.plan(w, choices)
	}
	switch {
	case group == nil:
		e.drop()
	case group[0].Start <= g.now()+longestNotice:
		e.drop()
		if elder := waiterOf(w.Elder()); elder != w && g.affordsTurn(elder) {
			planned := group
			w, group = elder, g.draftTurn(elder)
			for i, r := range group {
				r.device, r.Span = planned[i].device, planned[i].Span
			}
		}
		g.serve(w, group, true)
	case group[0].Start < e.Start || e.Start < g.now()+Lead:
		e.drop()
		g.earmark(w, group)
	default:
		e.show(e)
	}
}

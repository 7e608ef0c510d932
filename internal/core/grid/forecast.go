package grid

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/queue"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// maxRivals is the most lines that are looked through for what is ahead of a request. It is part of the semantics.
const maxRivals = 64

// rivals returns the line itself, and others that want any of its devices.
func (l *line) rivals() []*queue.Line {
	rivals := []*queue.Line{&l.Line}
	var last []*line
	for d := range l.devices {
		if slices.Equal(d.lines, last) {
			continue
		}
		last = d.lines
		for _, other := range d.lines {
			if len(rivals) == maxRivals {
				return rivals
			}
			if !slices.Contains(rivals, &other.Line) {
				rivals = append(rivals, &other.Line)
			}
		}
	}
	return rivals
}

// ahead counts the requests that are expected to start before one, and returns the device time that they are likely to take.
func (g *Grid) ahead(w *waiter) (*reprisev1.QueueAhead, model.Time) {
	a := g.order.Ahead(&w.Request, w.line.rivals())
	if g.Rules().ForetellsExpress() {
		a.OtherProjects += a.Express
	}
	return &reprisev1.QueueAhead{OtherProjects: uint32(a.OtherProjects), SameProject: uint32(a.SameProject), Own: uint32(a.Own)}, a.Work
}

// firstWaiter returns the job's request that is first in the queue, or nil. It looks only at each part's oldest.
func (j *job) firstWaiter() (first *waiter) {
	for _, p := range j.parts {
		for _, id := range p.firstWaiterIDs(maxDescribed) {
			if w, _ := p.waiters.Get(id); first == nil || w.Before(&first.Request) {
				first = w
			}
		}
	}
	return first
}

// forecast says where a request stands, as fields and in words.
func (g *Grid) forecast(w *waiter) (*reprisev1.QueuePlace, string) {
	up := func(d *device) bool { return len(d.down) == 0 }
	ahead, work := g.ahead(w)
	place := &reprisev1.QueuePlace{
		Place: 1 + ahead.OtherProjects + ahead.SameProject + ahead.Own, Since: timestamp(w.Since), Ahead: ahead,
		AtQuota: !g.affordsTurn(w), DevicesDown: w.line.assign(up, nil) == nil,
	}
	if place.AtQuota {
		return place, describeQuota(w.part.job)
	}
	for d := range w.line.devices {
		if place.DevicesDown && !up(d) {
			return place, g.describeOutage(d, d.down[0])
		}
	}
	start := g.now()
	for _, choice := range w.line.among(up) {
		free := g.now() + Horizon
		for _, d := range choice {
			free = min(free, g.likelyFree(d, w.Least))
		}
		start = max(start, free+work/model.Time(len(choice)))
	}
	if w.earmark != nil {
		start = min(start, w.earmark.Start)
	}
	place.LikelyStart = timestamp(start)
	return place, fmt.Sprintf("its turn on %s, number %d in the queue", describeWants(w.books), place.Place)
}

// likelyFree returns when a device will have a hole of some length, if the holder of its present turn keeps to their habit.
func (g *Grid) likelyFree(d *device, length model.Time) model.Time {
	hole, found := d.earliest(anyJob, &d.open, g.now()+Lead, length, length)
	if !found {
		return never
	}
	if r := d.firstHeld(); r != nil && r.kind == turn {
		if end := max(r.Start+g.payingUser(r).Expected(r.Length()), g.now()); r.End == hole.Start || r.End-end >= length {
			return min(end, hole.Start)
		}
	}
	return hole.Start
}

func describeWants(books []*journalpb.Book) string {
	var names []string
	for _, book := range books {
		unnamed := "a quantum device"
		if book.Domain == reprisev1.Domain_DOMAIN_ANALOG {
			unnamed = "an analog device"
		}
		names = append(names, cmp.Or(book.Device, unnamed))
	}
	return strings.Join(names, " and ")
}

// Queued yields the job of each request in the queue, and what it wants.
func (g *Grid) Queued(yield func(model.JobID, []*reprisev1.QueueEvent_Want) bool) {
	for _, l := range g.lines.Values() {
		wants := wantsOf(l.books)
		for _, w := range l.waiters() {
			if !yield(w.Cell.Job(), wants) {
				return
			}
		}
	}
}

package grid

import (
	"errors"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// saveQueue adds all of the queue but its requests, which are saved with their parts.
func (g *Grid) saveQueue(state *journalpb.GridState) {
	state.Allotments, state.Uses = g.allotments.Values(), g.order.Save()
	for _, d := range g.allDevices() {
		d.spacing.runs.Scan(func(owner string, r run) bool {
			state.Runs = append(state.Runs, &journalpb.GridRun{Owner: owner, Device: d.name, Length: int64(r.length), End: int64(r.end)})
			return true
		})
	}
}

// loadQueue comes after the devices, and before the jobs.
func (g *Grid) loadQueue(state *journalpb.GridState) error {
	g.order.Advance(g.now())
	for _, a := range state.Allotments {
		if g.setAllotment(a, 0) != accepted {
			return errors.New("an allotment is malformed")
		}
	}
	if !g.order.Load(state.Uses) {
		return errors.New("a recent use is out of range")
	}
	for _, r := range state.Runs {
		d := g.deviceByName[r.Device]
		if d == nil {
			return errors.New("a run of windows has an unknown device")
		}
		d.bookedBy(nil) // A run ends with its owner's last window, so those must be counted.
		d.spacing.runs.Set(r.Owner, run{model.Time(r.Length), model.Time(r.End)})
	}
	return nil
}

func (p *part) saveWaiters() (all []*journalpb.GridWaiter) {
	p.waiters.Scan(func(id uint64, w *waiter) bool {
		if id != w.ID {
			return true
		}
		saved := &journalpb.GridWaiter{Books: w.books}
		if e := w.earmark; e != nil {
			saved.Start, saved.End = int64(e.Start), int64(e.End)
			for _, d := range e.devices {
				saved.Earmarked = append(saved.Earmarked, d.name)
			}
		}
		all = append(all, saved)
		return true
	})
	return all
}

func (g *Grid) loadWaiter(p *part, saved *journalpb.GridWaiter) error {
	books := saved.Books
	if !wellFormed(p, books) || !mayWait(books) {
		return errors.New("a request in the queue is malformed")
	}
	l := g.lineFor(books, p.job.apart)
	if l.Len() == 0 && !l.servable() {
		return errors.New("a request in the queue has no device")
	}
	w := g.addWaiter(p, books, l)
	if len(saved.Earmarked) == 0 {
		return nil
	}
	e := &earmark{Span: spanBetween(saved.Start, saved.End), grid: g, waiter: w}
	for _, name := range saved.Earmarked {
		if d := g.device(name); d != nil && d.earmark == nil {
			e.devices = append(e.devices, d)
		}
	}
	if len(e.devices) != len(books) {
		return errors.New("an earmark has the wrong devices")
	}
	e.set()
	return nil
}

package grid

import (
	"cmp"
	"time"

	"github.com/tidwall/btree"

	"github.com/reprise-grid/reprise/internal/core/grid/spans"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// A booking is granted at once, so without these rules anyone could book ahead of the whole queue.

// These values are part of the semantics.
const (
	// An owner who holds firstMinute on a device gets further windows there in runs no longer than that, or singly, with a gap before each.
	firstMinute = model.Time(time.Minute)
	// gapSlack lets many turns that ask for the window's length, and use little of it, fit one gap.
	gapSlack = model.Time(time.Minute)
	// DefaultStated is how much an owner may hold at stated times, unless an allotment says otherwise.
	DefaultStated = model.Time(24 * time.Hour)
)

// kind is how a window was asked for. The numbers are stored.
type kind uint8

const (
	// beforeQueue is any window that earlier rules granted.
	beforeQueue kind = iota
	nextFree
	statedTime
	turn
)

func (g *Grid) kindOf(book *journalpb.Book) kind {
	switch {
	case !g.Rules().QueuesFairly():
		return beforeQueue
	case book.Queued != nil:
		return turn
	case book.At != 0:
		return statedTime
	}
	return nextFree
}

// spacing is what owners have booked of a device's next free time. It is blind state.
type spacing struct {
	// booked is nil until bookedBy is first called. Most devices never need it.
	booked map[*account]model.Time
	// runs has, by owner, what those who are past their first minute have booked since their last gap.
	runs btree.Map[string, run]
}

type run struct{ length, end model.Time }

// bookedBy returns the length of the windows that an owner has booked of a device's next free time.
func (d *device) bookedBy(a *account) model.Time {
	if d.spacing.booked == nil {
		d.spacing.booked = map[*account]model.Time{}
		for item := range d.held.From(0) {
			if r := item.Value; r.kind == nextFree {
				r.tally(1)
			}
		}
	}
	return d.spacing.booked[a]
}

// tally counts a window in with 1, or out with -1.
func (r *reservation) tally(sign model.Time) {
	a, s := r.part.job.account, &r.device.spacing
	if r.kind == statedTime {
		a.stated += sign * r.Length()
	}
	if r.kind != nextFree || s.booked == nil {
		return
	}
	if s.booked[a] += sign * r.Length(); sign < 0 && s.booked[a] == 0 {
		if delete(s.booked, a); s.runs.Len() > 0 {
			s.runs.Delete(r.part.job.info.Owner)
		}
	}
}

// isFurther reports whether a new window's owner has a minute or more still to come on a device.
func (g *Grid) isFurther(r *reservation, d *device) bool {
	if r.kind != nextFree || d.held.End() < g.now()+firstMinute {
		return false
	}
	a := r.part.job.account
	booked := d.bookedBy(a)
	if open := d.firstHeld(); booked >= firstMinute && open.kind == nextFree && open.part.job.account == a {
		booked -= max(g.now()-open.Start, 0)
	}
	return booked >= firstMinute
}

// furtherWindow is firstWindow for an owner who is past their first minute.
func (g *Grid) furtherWindow(r *reservation, book *journalpb.Book, d *device, from model.Time) (spans.Span, bool) {
	j, free, least, most := r.part.job, g.source(r, d), leastOf(book), model.Time(book.Duration)
	if last, begun := d.spacing.runs.Get(j.info.Owner); begun && last.length+most <= firstMinute && last.end >= from {
		if window, found := d.earliestUpTo(j.id, free, last.end, least, most); found && window.Start == last.end {
			return window, true
		}
	}
	gap := max(most, firstMinute) + gapSlack
	if g.Rules().WeighsGaps() {
		gap = max(gap, g.owedToQueue(r, book, d))
	}
	return g.windowAfterGap(r, book, d, from, gap)
}

func (g *Grid) windowAfterGap(r *reservation, book *journalpb.Book, d *device, from, gap model.Time) (spans.Span, bool) {
	known := g.now()
	if g.Rules().LoadsExactly() {
		known += Handover
	}
	window, found := d.earliestUpTo(r.part.job.id, g.source(r, d), max(from-gap, known), gap+leastOf(book), gap+model.Time(book.Duration))
	return window.After(window.Start + gap), found
}

// noteRun comes before a new window is held.
func (g *Grid) noteRun(r *reservation) {
	if !g.isFurther(r, r.device) {
		return
	}
	runs, owner := &r.device.spacing.runs, r.part.job.info.Owner
	last, _ := runs.Get(owner)
	if last.end != r.Start {
		last.length = 0
	}
	runs.Set(owner, run{last.length + r.Length(), r.End})
}

// mayHold reports whether a window's owner may hold so much more of its kind.
func (g *Grid) mayHold(r *reservation, more model.Time) bool {
	if r.kind != statedTime {
		return true
	}
	allotment, _ := g.allotments.Get(r.part.job.info.Owner)
	return r.part.job.account.stated+more <= cmp.Or(model.Time(allotment.GetStated()), DefaultStated)
}

package grid

import (
	"github.com/reprise-grid/reprise/internal/core/grid/spans"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Spacing goes by what an owner holds. Whoever books each window just as the last one ends holds little, and would let only
// one earmarked request in between. So a booking also leaves a gap if it passes a backlog that has a better right to the device.

// statedNotice is how far ahead a stated time passes no backlog. It is part of the semantics.
const statedNotice = 2 * DefaultStated

// debt keeps the latest answer of owedToQueue, for which a joint booking asks many times.
type debt struct {
	of  *reservation
	gap model.Time
}

// owedToQueue returns the gap that a new booking must leave to the requests that wait for a device, or 0.
func (g *Grid) owedToQueue(r *reservation, book *journalpb.Book, d *device) model.Time {
	if len(d.lines) == 0 || r.kind == turn || book.Resume != nil && book.At != 0 || model.Time(book.At) >= g.now()+statedNotice {
		return 0
	}
	if d.debt.of != r {
		d.debt = debt{r, g.gapForBacklog(r, d, model.Time(book.Duration))}
	}
	return d.debt.gap
}

func (g *Grid) gapForBacklog(r *reservation, d *device, length model.Time) model.Time {
	j := r.part.job
	user, held := g.userOf(j), d.bookedBy(j.account)
	if r.kind == statedTime {
		held += j.account.stated
	}
	if lone := len(d.lines) == 1 && d.lines[0].Len() == 1; lone || g.dodged(d) || g.order.StaysFresh(user, held+length) {
		return 0
	}
	w := g.firstFor(d, anyLength)
	if w == nil || g.order.Against(&w.Request, user, held) >= 0 {
		return 0
	}
	times := w.Outweighs(user)
	for _, l := range d.lines {
		if g.Rules().CountsRivals() {
			times = max(times, g.order.Rivals(&l.Line, user, held)/float64(len(l.choices[0])))
		}
	}
	if times > 1 && g.Rules().WeighsGaps() {
		length = model.Time(min(float64(max(length, firstMinute))*times, float64(Horizon)))
	}
	var work model.Time
	for _, l := range d.lines {
		work = min(work+l.Work()/model.Time(len(l.choices[0])), length)
	}
	return work + gapSlack
}

// crowdsQueue reports whether a stated time is within some gap of the present, or of another window that its owner has booked on the device.
func (g *Grid) crowdsQueue(r *reservation, book *journalpb.Book, d *device, gap model.Time) bool {
	near := spans.Span{Start: model.Time(book.At) - gap, End: model.Time(book.At+book.Duration) + gap}
	if near.Start < g.now() {
		return true
	}
	for item := range d.held.Overlapping(near) {
		if other := item.Value; other.kind != turn && other.part.job.account == r.part.job.account {
			return true
		}
	}
	return false
}

// handedBack is the booked window that was last released on a device. It counts only in that epoch, so it is never saved.
type handedBack struct {
	spans.Span
	by    model.CellID
	epoch model.Epoch
}

// ownTime returns as much of a window, from its start, as its part has only just released. To exchange a window passes nobody.
func (g *Grid) ownTime(r *reservation, d *device, window spans.Span) spans.Span {
	if h := d.handedBack; h.epoch == g.Epoch() && h.by == r.part.cell && r.kind != turn && window.Start >= h.Start {
		return window.Within(h.Span)
	}
	return spans.Span{}
}

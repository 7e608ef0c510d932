package grid

import (
	"cmp"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// maxLookups is how many holes a joint booking tries before it goes to the back of its devices' queues.
// Calendars whose holes never coincide would otherwise cost time in proportion to their length.
const maxLookups = 1 << 14

// Every joint booking gets freeRounds of tries on each of its devices. Past those, its owner has one lookup for each
// lookupTime, about a tenth of the grid's time, and can save them up for lookupBurst. These values are part of the semantics.
const (
	freeRounds  = 4
	lookupTime  = model.Time(time.Microsecond)
	lookupBurst = model.Time(250 * time.Millisecond)
)

// mayLookFurther charges an owner for a round of lookups, and reports whether there can be another.
func (g *Grid) mayLookFurther(a *account, round, lookups int) bool {
	if round < freeRounds || !g.Rules().PacesSearches() {
		return true
	}
	if a.lookedUntil >= g.now()+lookupBurst {
		return false
	}
	a.lookedUntil = max(a.lookedUntil, g.now()) + model.Time(lookups)*lookupTime
	return true
}

// reserveTogether books different devices for the same time. A refusal names the first booking, and
// stands for all. If a fault stops any window, none is granted, and the cell hears only of that one.
func (g *Grid) reserveTogether(in *input, p *part, books []*journalpb.Book) {
	if slices.ContainsFunc(books, func(b *journalpb.Book) bool { return b.Queued != nil }) {
		g.enqueue(in, p, books)
		return
	}
	if !wellFormed(p, books) {
		g.reject(in, reprisev1.Reason_REASON_MALFORMED)
		return
	}
	if books[0].Resume == nil {
		g.forgiveDelay(books[0])
	}
	// A job that takes no freed time could not have its windows again, once it had forfeited them.
	holds := books[0].At != 0 && p.job.apart && g.Rules().WeighsDodging()
	group, earlier := make([]*reservation, len(books)), g.reopenTogether(p, books)
	for i, book := range books {
		book.Duration, book.At, book.AtLeast, book.Movable, book.Awaited, book.MayAwait = books[0].Duration, books[0].At, 0, false, false, false
		group[i] = g.draft(p, book, false)
		group[i].stated = group[i].stated || holds
	}
	reason := g.searchTogether(group, books)
	for reason == accepted && len(earlier) == 0 && slices.ContainsFunc(group, g.givesWay) {
		reason = g.searchTogether(group, books)
	}
	if noOther := reason == reprisev1.Reason_REASON_TIME_TAKEN || reason == reprisev1.Reason_REASON_NO_SUCH_DEVICE; noOther && g.retake(group, earlier, books) {
		reason = accepted
	}
	if reason == accepted && !g.affords(group[0], group[0].Length()*model.Time(len(group))) {
		reason = reprisev1.Reason_REASON_QUOTA
	}
	for _, old := range earlier {
		retaken := func(r *reservation) bool { return r.device == old.device && r.Span == old.Span }
		if reason != accepted || !slices.ContainsFunc(group, retaken) {
			g.makeSpare(old, old.After(g.now()+Handover))
		}
	}
	if p.job.refusal = reason; reason != accepted {
		g.refuse(group[0], books[0], reason)
		return
	}
	g.grantTogether(group, books, holds)
}

// grantTogether pays for windows that have been placed, and grants all or none.
func (g *Grid) grantTogether(group []*reservation, books []*journalpb.Book, holds bool) {
	stopped := -1
	for i, r := range group {
		if g.pay(r, 0); g.meetOutages(r) && stopped < 0 {
			stopped = i
		}
		g.occupy(r)
	}
	for i, r := range group {
		switch {
		case stopped < 0:
			g.grant(r)
		case i == stopped:
			g.withhold(r, books[i], holds)
		default:
			r.fault = group[stopped].fault
			g.recordReservation(reprisev1.ReservationEvent_KIND_WAITING, r, accepted) // It holds its time, so others must be able to see why.
		}
	}
}

// reopenTogether returns the windows that a joint booking resumes, as far as they are held.
func (g *Grid) reopenTogether(p *part, books []*journalpb.Book) (earlier []*reservation) {
	for _, book := range books {
		if book.Resume == nil || !g.Rules().WeighsDodging() {
			continue
		}
		if old := g.reopen(p, book.Resume.Id); old != nil {
			earlier = append(earlier, old)
		}
	}
	return earlier
}

// retake gives a joint booking for which no other devices are free all the windows that it had, and reports whether it could.
func (g *Grid) retake(group, earlier []*reservation, books []*journalpb.Book) bool {
	wanted := spanBetween(books[0].At, books[0].At+books[0].Duration)
	gone := func(old *reservation) bool {
		return old.Span != wanted || old.device.retired || old.Start < g.soonest(group[0], old.device)
	}
	if len(earlier) < len(group) || slices.ContainsFunc(earlier, gone) {
		return false
	}
	for i, book := range books {
		if g.Rules().ResumesWithinNeeds() && !earlier[i].device.suits(book) {
			return false
		}
	}
	for i, r := range group {
		r.device, r.Span = earlier[i].device, wanted
	}
	return true
}

func wellFormed(p *part, books []*journalpb.Book) bool {
	if len(books) == 0 || len(books) > model.MaxTogether {
		return false
	}
	for i, book := range books {
		if p.uses(book.Id) || slices.ContainsFunc(books[:i], func(other *journalpb.Book) bool { return other.Id == book.Id }) {
			return false
		}
	}
	return true
}

// searchTogether gives each reservation a device of its own, and all of them the earliest window that is free on each.
func (g *Grid) searchTogether(group []*reservation, books []*journalpb.Book) reprisev1.Reason {
	if reason := g.check(group[0], books[0]); reason != accepted {
		return reason
	}
	if !g.mayHold(group[0], model.Time(books[0].Duration)*model.Time(len(books))) {
		return reprisev1.Reason_REASON_LIMIT
	}
	return g.searchAmong(group, books, g.choices(books))
}

// namedFirst returns the order in which books choose their devices. Those that name one have no other choice.
func namedFirst(books []*journalpb.Book) []int {
	order := make([]int, 0, len(books))
	for _, named := range [...]bool{true, false} {
		for i, book := range books {
			if book.Device != "" == named {
				order = append(order, i)
			}
		}
	}
	return order
}

// searchAmong is searchTogether with given candidates for each book.
func (g *Grid) searchAmong(group []*reservation, books []*journalpb.Book, candidates [][]*device) reprisev1.Reason {
	order := namedFirst(books)
	from := cmp.Or(model.Time(books[0].At), g.now()+Lead)
	for lookups, round := 0, 1; ; round++ {
		var chosen []*device
		latest, before := from, lookups
		for _, i := range order {
			free := slices.DeleteFunc(slices.Clone(candidates[i]), func(d *device) bool { return slices.Contains(chosen, d) })
			if len(free) == 0 {
				return reprisev1.Reason_REASON_NO_SUCH_DEVICE
			}
			r := group[i]
			if g.choose(r, books[i], free, from); r.device == nil {
				return reprisev1.Reason_REASON_TIME_TAKEN
			}
			chosen, latest, lookups = append(chosen, r.device), max(latest, r.Start), lookups+len(free)
		}
		if latest == from {
			return accepted
		}
		if from = latest; lookups >= maxLookups || !g.mayLookFurther(group[0].part.job.account, round, lookups-before) {
			for _, d := range chosen {
				from = max(from, d.held.End())
			}
		}
	}
}

package cell

import (
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/vm"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// party names the reservations of one call that books several devices, until that call returns. Their handles follow each other.
type party struct {
	first uint64
	size  int
}

// partyOf returns the reservations that are asked for along with one, itself included.
func (c *Cell) partyOf(r *reservation) (members []*reservation) {
	if r.party.size == 0 {
		return []*reservation{r}
	}
	for i := range uint64(r.party.size) {
		if member := c.reservations.get(r.party.first + i); member != nil {
			members = append(members, member)
		}
	}
	return members
}

// resumesTogether reports whether each request of a party has the first call on the windows of the one before.
func (c *Cell) resumesTogether(r *reservation) bool {
	return r.party.size > 0 && r.want.at != 0 && c.rules.WeighsDodging()
}

func (c *Cell) forfeitOthers(r *reservation) {
	for _, other := range c.partyOf(r) {
		if other != r {
			c.forfeit(other.id)
		}
	}
}

// askTogether makes a party's request, in place of the earlier ones if those are given.
func (c *Cell) askTogether(members []*reservation, earlier []uint64) {
	together := new(journalpb.Together)
	for _, r := range members {
		if r.state == drafted {
			c.pinToLent(r, members)
		}
		r.state = booking
		together.Books = append(together.Books, c.bookOf(r))
	}
	for i, id := range earlier {
		together.Books[i].Resume = &journalpb.Resume{Id: id}
	}
	c.tell(&journalpb.Request{Kind: &journalpb.Request_Together{Together: together}})
}

// bookingValue returns what the call that made a reservation returns.
func (c *Cell) bookingValue(r *reservation, reason reprisev1.Reason) vm.Value {
	if r.party.size == 0 {
		return c.reservationValue(r, reason)
	}
	var values []vm.Value
	for _, member := range c.partyOf(r) {
		values = append(values, c.reservationValue(member, reason))
	}
	return c.m.Tuple(values...)
}

// answerParty ends the call once all its windows are granted, or one has failed and so the others are given up.
func (c *Cell) answerParty(r *reservation, reason reprisev1.Reason) {
	members := c.partyOf(r)
	if reason == noReason && slices.ContainsFunc(members, (*reservation).pending) {
		return
	}
	if p := c.waiter(r.holder, waitBooking, r.party.first); p != nil {
		p.answer = c.bookingValue(r, reason)
		c.makeReady(p)
	}
	for _, member := range members {
		member.party, member.stalled = party{}, false
	}
	for _, member := range members {
		if reason != noReason {
			c.release(member)
		}
	}
}

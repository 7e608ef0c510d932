package cell

import (
	"cmp"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// turn is what a reservation has if it is asked of the queue.
type turn struct {
	priority       int32
	deadline, idle model.Time
	// since is its age in the queue.
	since model.Time
	// call has the handles of all that were asked for with it, for as long as it lasts.
	call party
	// restsFrom is its start or its latest outcome, and pausesAt when that is to be reported as a pause, or 0.
	restsFrom, pausesAt model.Time
}

// queues reports whether the reservation's requests go to the queue. The rest of a revoked turn is resumed like any other window.
func (r *reservation) queues() bool { return r.turn != nil && !r.restOnly() }

func (t *turn) queued() *journalpb.Queued {
	return &journalpb.Queued{Priority: t.priority, Deadline: int64(t.deadline), Since: int64(t.since), FirstId: t.call.first}
}

// dodgeTurn gives back a turn that has landed on a device that is down, and goes back to the same place in the queue.
func (c *Cell) dodgeTurn(r *reservation, notice *journalpb.Waiting) {
	dodge := &journalpb.Dodge{Ids: c.partyIDs(r), Devices: append([]string{notice.Device}, notice.AlsoDown...)}
	c.logReservation(reprisev1.ReservationEvent_KIND_RELEASED, r, noReason, notice.Fault)
	c.tell(&journalpb.Request{Kind: &journalpb.Request_Dodge{Dodge: dodge}})
	c.askAgain(r, false)
}

// rest notes from when a reservation has nothing to run. If it is a turn on a device, it may stay so only for a while.
func (c *Cell) rest(r *reservation, from model.Time) {
	if r.turn != nil && r.state == granted && r.window.agent != lender {
		r.turn.restsFrom, r.turn.pausesAt = max(from, r.window.start), 0
		c.watchTurn(r, r.turn.restsFrom)
	}
}

// watchTurn sets the window's timer for the first of its end, its pause, and the end of its rest.
func (c *Cell) watchTurn(r *reservation, restsFrom model.Time) {
	at := min(r.window.end, restsFrom+r.turn.idle)
	c.timers.set(r, max(min(at, cmp.Or(r.turn.pausesAt, at)), c.now))
}

func (r *reservation) busy() bool { return len(r.commands) > 0 || r.busySince != 0 }

// checkTurn follows that timer, and gives the turn back to the queue if it and all that came with it have rested for too long.
func (c *Cell) checkTurn(r *reservation) {
	t := r.turn
	if t.pausesAt != 0 && t.pausesAt <= c.now {
		t.pausesAt = 0
		c.reportPause(r)
	}
	restsFrom := t.restsFrom
	for i := range uint64(t.call.size) {
		if other := c.reservations.get(t.call.first + i); other != nil && other.state == granted && other.turn != nil {
			if restsFrom = max(restsFrom, other.turn.restsFrom); other.busy() {
				restsFrom = c.now
			}
		}
	}
	switch {
	case r.busy():
		c.timers.set(r, r.window.end)
	case c.now < restsFrom+t.idle:
		c.watchTurn(r, restsFrom)
	default:
		c.giveBack(r, reprisev1.Reason_REASON_TIMEOUT, reprisev1.Reason_REASON_WINDOW_ENDED)
	}
}

// wakeWatchers ends each refresh that waits for a reservation.
func (c *Cell) wakeWatchers(r *reservation, reason reprisev1.Reason) {
	for _, pid := range r.watchers {
		if p := c.waiter(pid, waitBooking, r.handle); p != nil {
			p.answer = c.reservationValue(r, reason)
			c.makeReady(p)
		}
	}
	r.watchers = nil
}

// walkQueueing covers what a reservation has only in a language with the queue.
func (r *reservation) walkQueueing(k *codec) {
	numberList(k, &r.watchers)
	optional(k, &r.want.needs, func(needs *reprisev1.Needs) {
		numbers(k, &needs.Qubits)
		list(k, &needs.Gates, k.name)
		list(k, &needs.Providers, k.name)
	})
	optional(k, &r.turn, func(t *turn) {
		numbers(k, &t.priority)
		numbers(k, &t.deadline, &t.since, &t.restsFrom, &t.pausesAt)
		bounded(k, &t.idle, 1, maxIdle)
		bounded(k, &t.call.first, 0, r.handle)
		bounded(k, &t.call.size, 1, model.MaxTogether)
	})
}

package cell

import (
	"cmp"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// A fault that revokes a window may leave its place to the holder. The program hears of the revocation either
// way. What is left then comes back with the device: under the old handle, or as the answer to a new booking.

// loss is what has become of a revoked window whose place was kept. The numbers are saved.
type loss uint8

const (
	notLost  loss = iota
	kept          // the device is still down
	returned      // asked for or granted again, unknown to the program
	leaving       // given up, but a booking in this epoch can still have it
	reused        // returned, and the program has run a command in it
	parked        // it does not come back, but a booking can have it until its end
)

// maxLostTried bounds the search for the window that a booking replaces.
const maxLostTried = 64

// replaceable reports whether a new booking may take the reservation's place.
func (r *reservation) replaceable() bool { return r.loss != notLost && r.loss != reused }

// onlyPlace reports whether all that is left of it is its place in the calendar.
func (r *reservation) onlyPlace() bool {
	return r.loss == kept || r.loss == leaving || r.loss == parked
}

// restOnly reports whether its requests ask for what is left of its own window, and nothing else.
func (r *reservation) restOnly() bool { return r.loss == returned || r.loss == reused }

// setLoss keeps the list of replaceable reservations in step.
func (c *Cell) setLoss(r *reservation, to loss) {
	if r.replaceable() {
		c.lost.Delete(r.lostAt)
	}
	if r.loss, r.lostAt = to, 0; !r.replaceable() {
		return
	}
	r.lostAt = r.window.start
	for _, taken := c.lost.Get(r.lostAt); taken; _, taken = c.lost.Get(r.lostAt) {
		r.lostAt++
	}
	c.lost.Set(r.lostAt, r)
}

// keepPlaces marks the revoked windows that are to come back, and returns their ids and all the others.
func (c *Cell) keepPlaces(fault *journalpb.FaultNotice) (keep, forfeit []uint64) {
	offered := fault.Kept
	for _, id := range fault.Revoked {
		r, comesBack := c.current(id), len(offered) > 0 && offered[0] == id
		if comesBack {
			offered = offered[1:]
		}
		if comesBack && r != nil && r.state == granted && r.party.size == 0 && !c.awaitsAgent(r, fault) {
			c.setLoss(r, kept)
			keep = append(keep, id)
			continue
		}
		if r != nil {
			c.setLoss(r, notLost)
		}
		forfeit = append(forfeit, id)
	}
	return keep, forfeit
}

// redeem asks for the time that windows have lost to a fault so far.
func (c *Cell) redeem(lost *journalpb.Lost, ids []uint64) {
	if lost != nil && (len(ids) > 0 || lost.AllAfter != 0) {
		if lost.AllAfter == 0 {
			lost.Ids = ids
		}
		c.tell(&journalpb.Request{Kind: &journalpb.Request_Lost{Lost: lost}})
	}
}

func (c *Cell) keep(ids ...uint64) {
	if len(ids) > 0 {
		c.tell(&journalpb.Request{Kind: &journalpb.Request_Keep{Keep: &journalpb.ReservationSet{Ids: ids}}})
	}
}

// deviceReturned asks again for a window whose place was kept.
func (c *Cell) deviceReturned(id uint64) {
	switch r := c.current(id); {
	case r == nil || c.phase != accepting:
	case r.loss == kept:
		if r.window.start < c.now+commandGrace {
			c.rememberRevoked(r)
		}
		c.setLoss(r, returned)
		r.dispatched = 0
		c.askAgain(r, false)
	case r.stalled:
		c.retry(r)
	case r.pending():
		c.askInstead(r, false, &journalpb.Resume{Id: r.id, RestOnly: r.restOnly()})
	}
}

// rememberRevoked lets results that are under way be rejected for the right reason, once the reservation has a new id.
func (c *Cell) rememberRevoked(r *reservation) {
	c.share(&journalpb.Shared{Id: r.id, Agent: uint32(r.window.agent), End: int64(c.now), Revoked: true})
}

// releaseLost follows a program's release of a replaceable window.
func (c *Cell) releaseLost(r *reservation) {
	switch {
	case c.m.Rules().FollowsOutages() || !c.rules.ParksEldersWindows():
		c.leave(r)
	case r.loss == kept:
		c.setLoss(r, parked)
	case r.loss == returned:
		c.letGo(r)
		c.keep(r.id)
		c.setLoss(r, parked)
		c.timers.set(r, max(r.window.end, c.now))
	}
}

// leave gives up a replaceable window at the next marker.
func (c *Cell) leave(r *reservation) {
	c.setLoss(r, leaving)
	c.letGo(r)
	c.timers.set(r, c.now)
}

// abandonPlace forgets that a window was to come back. The caller tells the grid.
func (c *Cell) abandonPlace(r *reservation) {
	c.setLoss(r, notLost)
	c.letGo(r)
	c.timers.set(r, c.now+reservationGrace)
}

// letGo stops holding a window that has come back. If the log shows its grant, it must show this too:
// as after any release, results that are under way are delivered, whatever the grid revokes meanwhile.
func (c *Cell) letGo(r *reservation) {
	c.endPause(r)
	if r.state == granted {
		c.logReservation(reprisev1.ReservationEvent_KIND_RELEASED, r, noReason, 0)
	}
	if r.held() {
		r.state = over
	}
}

// inheritPlace returns how a new booking resumes a window that its process has lost, or nil.
func (c *Cell) inheritPlace(r *reservation) *journalpb.Resume {
	old := c.replacedBy(r)
	if old == nil {
		return nil
	}
	c.abandonPlace(old)
	if r.turn != nil && old.turn != nil {
		r.turn.since = old.turn.since
	}
	if r.turn != nil || r.want.device == "" && slices.Contains(r.want.avoid, old.window.device) {
		c.forfeit(old.id)
		return nil
	}
	r.takesRest = true
	return &journalpb.Resume{Id: old.id}
}

// replacedBy returns the lost window that a booking asks for again. One for a stated time must overlap it.
// One for the next free time leaves alone a window at a stated time that is still to come.
func (c *Cell) replacedBy(r *reservation) (found *reservation) {
	w, tried := &r.want, 0
	visit := func(_ model.Time, old *reservation) bool {
		c.spend(fuelVisit)
		sameTime := old.want.at == 0 || old.want.at <= c.now
		if w.at != 0 {
			sameTime = w.at < old.window.end && old.window.start < w.at+w.duration
		}
		sameDevice := w.device == old.window.device || w.device == "" && w.domain == old.window.domain
		if sameTime && sameDevice && (old.holder == r.holder || c.processes.get(old.holder) == nil) {
			found = old
		}
		tried++
		return found == nil && tried < maxLostTried
	}
	if w.at != 0 {
		c.lost.Descend(w.at+w.duration+maxLostTried, visit)
	} else {
		c.lost.Scan(visit)
	}
	return found
}

// resumption returns how a reservation's next request takes the place of its last, or nil if it needs none.
func (c *Cell) resumption(r *reservation) *journalpb.Resume {
	if !r.takesRest && !r.restOnly() {
		return nil
	}
	return &journalpb.Resume{Id: r.id, RestOnly: r.restOnly(), Patience: int64(c.now - cmp.Or(r.waitingSince, c.now))}
}

// restRefused ends a returned window of which nothing is left. Its holder has had its window message.
func (c *Cell) restRefused(r *reservation) {
	c.failCommands(r, reprisev1.Reason_REASON_RESERVATION_REVOKED)
	r.state = revoked
	c.abandonPlace(r)
}

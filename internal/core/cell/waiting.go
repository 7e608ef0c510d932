package cell

import (
	"cmp"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// waiting handles a request that landed on a device that is down. If any device
// of a domain would do, it tries the others.
func (c *Cell) waiting(notice *journalpb.Waiting) {
	r := c.current(notice.Id)
	if notice.Paid && c.rules.RefundsFromTheFault() {
		ids := []uint64{notice.Id}
		if r != nil && r.party.size > 0 { // none of them is granted
			ids = c.partyIDs(r)
		}
		c.redeem(&journalpb.Lost{Fault: notice.Fault}, ids)
	}
	if r == nil || !r.pending() {
		return
	}
	r.window.device = notice.Device
	c.logReservation(reprisev1.ReservationEvent_KIND_WAITING, r, noReason, notice.Fault)
	if r.queues() {
		c.dodgeTurn(r, notice)
		return
	}
	if !notice.HoldTogether {
		c.forfeitOthers(r)
	}
	w, follows := &r.want, c.rules.FollowsOutages()
	anyDevice := w.device == "" && !r.restOnly()
	if follows && anyDevice {
		r.waitingSince = cmp.Or(r.waitingSince, c.now)
	}
	// A request that keeps its place comes back to that device if no other is free soon enough.
	if anyDevice && !w.patient && len(w.avoid) < maxAvoided && (!c.dodgesInPlace(r) || !slices.Contains(w.avoid, notice.Device)) {
		c.dodge(r, notice)
		return
	}
	if !follows {
		if w.movable && r.state == booking {
			// The job is in the fault's scope now, and the time before its window may be voided.
			c.tell(&journalpb.Request{Kind: &journalpb.Request_Borrow{Borrow: true}})
		}
		return
	}
	r.stalled = r.party.size > 0
	for _, member := range c.partyOf(r) {
		switch {
		case member != r && !notice.HoldTogether:
		case notice.Paid:
			c.keep(member.id)
			r.refunded = c.rules.PaysForKeptWindows()
		default:
			c.tellWait(member, false)
		}
	}
	if anyDevice && w.at == 0 { // another device may come back first
		c.timers.set(r, c.nextLook(r.waitingSince))
	}
}

// nextLook returns when a request that has waited since some time asks again. The waits double, and so would
// each answer's delay, but for set times that no look passes.
func (c *Cell) nextLook(since model.Time) model.Time {
	waited := c.now - since
	due := waited + min(max(waited, firstRetry), lastRetry)
	for set := lastRetry; set > waited && set >= firstSetLook && c.rules.LooksAtSetTimes(); set /= 2 {
		due = min(due, set)
	}
	return since + due
}

const firstSetLook = lastRetry / 16

func (c *Cell) tellWait(r *reservation, over bool) {
	if c.rules.TellsUnpaidWaits() {
		c.tell(&journalpb.Request{Kind: &journalpb.Request_Waits{Waits: &journalpb.Waits{Ids: []uint64{r.id}, Over: over}}})
	}
}

func (c *Cell) partyIDs(r *reservation) (ids []uint64) {
	for _, member := range c.partyOf(r) {
		ids = append(ids, member.id)
	}
	return ids
}

// dodgesInPlace reports whether a request keeps its window while it tries other devices.
func (c *Cell) dodgesInPlace(r *reservation) bool {
	return r.takesRest || r.want.at != 0 && c.rules.WeighsDodging()
}

func (c *Cell) dodge(r *reservation, notice *journalpb.Waiting) {
	if !c.dodgesInPlace(r) {
		c.logReservation(reprisev1.ReservationEvent_KIND_FORFEITED, r, noReason, notice.Fault)
		c.forfeit(r.id)
	}
	down := append([]string{notice.Device}, notice.AlsoDown...)
	down = down[:min(len(down), maxAvoided-len(r.want.avoid))]
	for _, member := range c.partyOf(r) {
		member.want.avoid = append(member.want.avoid, down...)
		member.want.dodged += len(down)
	}
	if c.dodgesInPlace(r) && !r.takesRest && r.party.size == 0 {
		c.askInstead(r, false, &journalpb.Resume{Id: r.id})
	} else {
		c.askAgain(r, false)
	}
}

// dodgedInVain reports whether a refusal may not have come if the request had not avoided devices that are down.
func (c *Cell) dodgedInVain(r *reservation, reason reprisev1.Reason) bool {
	return r.want.dodged > 0 && (reason == reprisev1.Reason_REASON_NO_SUCH_DEVICE || reason == reprisev1.Reason_REASON_TIME_TAKEN && c.rules.WeighsDodging())
}

// declines reports whether it has asked again instead of taking a window that has been granted.
func (c *Cell) declines(r *reservation, g *journalpb.Granted) bool {
	switch {
	case r.stalled:
		c.retry(r)
	case r.refunded:
		c.deviceReturned(r.id)
	case c.dodgedTooFar(r, model.Time(g.Start)):
		c.tell(&journalpb.Request{Kind: &journalpb.Request_Release{Release: &journalpb.ReservationSet{Ids: c.partyIDs(r)}}})
		c.stopDodging(r, true)
		c.askAgain(r, false)
	default:
		return false
	}
	return true
}

// dodgedTooFar reports whether a device that is down may well be back long before a window on another. The longer it stays down, the less so.
func (c *Cell) dodgedTooFar(r *reservation, start model.Time) bool {
	if r.want.dodged == 0 || r.want.at != 0 || r.takesRest || r.restOnly() || r.waitingSince == 0 || !c.rules.WeighsDodging() {
		return false
	}
	return start > c.now+max(soonEnough, dodgeFactor*(c.now-r.waitingSince))
}

// stopDodging lets a request have the devices again that were found to be down.
func (c *Cell) stopDodging(r *reservation, patient bool) {
	for _, member := range c.partyOf(r) {
		w := &member.want
		w.avoid, w.dodged, w.patient = w.avoid[:len(w.avoid)-w.dodged], 0, patient
	}
}

// retry starts afresh with a request that has waited for a device.
func (c *Cell) retry(r *reservation) {
	if c.resumption(r) == nil && !c.resumesTogether(r) {
		c.forfeit(r.id)
	}
	c.stopDodging(r, false)
	c.askAgain(r, false)
}

// mayAdvance reports whether a window that is not movable may be brought forward while its program waits for it.
func (c *Cell) mayAdvance(r *reservation) bool {
	return c.rules.SharesFreedTime() && r.want.at == 0 && !r.want.movable && !r.pinned && !r.restOnly()
}

// await tells the grid that the program is waiting for a window, unless that is about to open.
func (c *Cell) await(r *reservation) {
	worth := worthAwaiting
	if c.rules.MovesUpSooner() {
		worth = worthMovingUp
	}
	if c.mayAdvance(r) && !r.awaited && (r.pending() || r.window.start > c.now+worth) {
		r.awaited = true
		c.tell(&journalpb.Request{Kind: &journalpb.Request_Await{Await: r.id}})
	}
}

// survey names the awaited windows that were booked before the grid wanted to know.
func (c *Cell) survey() {
	var waitedFor []*reservation
	for r := range c.holdings {
		if r.want.at != 0 {
			return // it may have been read from one of the others
		}
		if len(r.commands) > 0 || !r.blocking {
			waitedFor = append(waitedFor, r)
		}
	}
	for _, r := range waitedFor {
		c.await(r)
	}
}

// accept answers an offer. Being a request, it moves the window whatever a fault would have withheld.
func (c *Cell) accept(id uint64) {
	c.tell(&journalpb.Request{Kind: &journalpb.Request_Advance{Advance: id}})
}

package cell

import (
	"cmp"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/vm"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// reservationState is how far a reservation has come. The numbers are saved.
type reservationState uint8

const (
	drafted reservationState = iota // the step that books it has not ended
	claiming
	booking
	granted
	over // ended or released; results that are under way are still delivered
	revoked
)

// reservation is one call of book. It may take several requests to the grid,
// each with a new id, and is in the table under both id and handle.
type reservation struct {
	id     uint64
	handle uint64 // the id that the program knows
	state  reservationState
	want   wish
	window window
	timer

	holder     uint64
	supervisor int
	blocking   bool
	receivers  []uint64

	commands   []*command // without an outcome, oldest first
	dispatched uint64
	// failed says that the last command before the open ones did.
	failed bool
	// settings are the latest that its device has reported, or the zero value.
	settings vm.Value
	// noted is its device, once that is among the cell's uses with those settings. It only spares each result a look, and is not saved.
	noted string
	// busySince is the time since when it has always had a command at its agent, or has had results without one, or 0.
	busySince model.Time
	// paused says that the grid has been told of a pause, and not yet of its end.
	paused bool
	// turn is set if it is asked of the queue.
	turn *turn
	// watchers are the processes that wait in refresh for its answer.
	watchers []uint64

	standing
}

// standing is what a reservation has beyond the first rules, under which it is zero.
type standing struct {
	// pinned says that the window must never move, and awaited that the grid may bring it forward.
	pinned, awaited bool
	// takesRest says that it replaces a revoked window, and so is content with what is left of that.
	takesRest bool
	loss      loss
	// lostAt is its key among the replaceable reservations: about the start of its window.
	lostAt model.Time
	// waitingSince is when it first met a device that was down.
	waitingSince model.Time
	party        party
	// stalled says that it waits for its device, and that the rest of its party has given up their places.
	stalled bool
	// refunded says that its latest request waits for its device, and that the grid has been asked to refund it meanwhile.
	refunded bool
}

// wish is what a program asked for.
type wish struct {
	device   string
	domain   reprisev1.Domain
	duration model.Time
	atLeast  model.Time // or 0 for the whole duration
	at       model.Time
	avoid    []string
	needs    *reprisev1.Needs
	// movable and spread are as in a journalpb.Book.
	movable, spread bool
	// dodged counts the devices at the end of avoid that were found to be down.
	dodged int
	// patient says that no other device would do, so the request waits.
	patient bool
}

type window struct {
	device     string
	domain     reprisev1.Domain
	agent      model.NodeID
	start, end model.Time
	borrowed   bool
}

// credit is a job's standing to claim voided time on one device, or in one domain.
type credit struct {
	target  string
	windows int  // lost to faults, and not yet claimed
	refused bool // which ends an heir's standing
}

func (r *reservation) device() string { return cmp.Or(r.window.device, r.want.device) }
func (r *reservation) pending() bool  { return r.state == claiming || r.state == booking }
func (r *reservation) held() bool     { return r.pending() || r.state == granted }

func (r *reservation) bytes() int64 {
	size := reservationBytes + len(r.want.device) + 8*(len(r.receivers)+len(r.watchers))
	for _, names := range [...][]string{r.want.avoid, r.want.needs.GetGates(), r.want.needs.GetProviders()} {
		for _, name := range names {
			size += 16 + len(name)
		}
	}
	if r.turn != nil {
		size += entryBytes
	}
	return int64(size)
}

func (r *reservation) count(census *vm.Census) {
	census.Bytes(r.bytes())
	countSettings(census, r.settings)
	for _, cmd := range r.commands {
		census.Bytes(cmd.bytes())
		countSettings(census, cmd.laterSettings)
	}
}

// holdings yields the reservations that the grid holds or has been asked for.
func (c *Cell) holdings(yield func(*reservation) bool) {
	c.spend(int64(c.reservations.len()) * fuelVisit)
	for id, r := range c.reservations.entries {
		if id == r.id && r.held() && !yield(r) {
			return
		}
	}
}

// current returns the reservation whose latest request has that id, or nil.
func (c *Cell) current(id uint64) *reservation {
	if r := c.reservations.get(id); r != nil && r.id == id {
		return r
	}
	return nil
}

func (w *wish) target() string { return cmp.Or(w.device, domainNames[w.domain]) }

func (c *Cell) creditIndex(target string) int {
	return slices.IndexFunc(c.credits, func(cr credit) bool { return cr.target == target })
}

func (c *Cell) creditFor(target string) *credit {
	i := c.creditIndex(target)
	if i < 0 {
		i = len(c.credits)
		c.credits = append(c.credits, credit{target: target})
	}
	return &c.credits[i]
}

// earnCredit lets the job claim one more window, under rules that have claims.
func (c *Cell) earnCredit(target string) {
	if !c.rules.SharesFreedTime() {
		c.creditFor(target).windows++
	}
}

// spendCredit reports whether a request should be a claim.
func (c *Cell) spendCredit(w *wish) bool {
	if c.rules.SharesFreedTime() {
		return false
	}
	i := c.creditIndex(w.target())
	if i >= 0 && c.credits[i].windows > 0 {
		c.credits[i].windows--
		return true
	}
	return c.spareTime || c.heir && (i < 0 || !c.credits[i].refused)
}

// request makes a drafted reservation's first request.
func (c *Cell) request(r *reservation) {
	switch {
	case r == nil:
	case c.phase == accepting && r.party.size == 0 && c.standIn(r):
	case c.phase == accepting && r.party.size == 0:
		r.awaited = !r.blocking && c.mayAdvance(r) // its program never sees the times
		c.ask(r, c.spendCredit(&r.want), c.inheritPlace(r))
	case c.phase == accepting && r.party.first == r.handle:
		c.askTogether(c.partyOf(r), nil)
	case c.phase != accepting:
		c.logReservation(reprisev1.ReservationEvent_KIND_REFUSED, r, reprisev1.Reason_REASON_JOB_ENDED, 0)
		if p := c.waiter(r.holder, waitBooking, r.handle); p != nil {
			// It hears at the next marker, so that a loop which tries again lets the job drain.
			p.answer, p.at = c.bookingValue(r, reprisev1.Reason_REASON_JOB_ENDED), c.now
		}
		c.forget(r)
	}
}

func (c *Cell) bookOf(r *reservation) *journalpb.Book {
	book := &journalpb.Book{
		Id: r.id, Device: r.want.device, Domain: r.want.domain, Avoid: slices.Clone(r.want.avoid),
		Duration: int64(r.want.duration), AtLeast: int64(r.want.atLeast), At: int64(r.want.at), Supervised: r.supervisor != 0,
		Movable: r.want.movable, Spread: r.want.spread, Awaited: r.awaited, Needs: r.want.needs,
		Timely: r.want.at >= c.now+model.Lead && c.rules.ForgivesStaleClocks(),
	}
	if r.queues() {
		book.Queued = r.turn.queued()
	}
	return book
}

func (c *Cell) ask(r *reservation, claim bool, resume *journalpb.Resume) {
	book := c.bookOf(r)
	book.MayAwait = c.mayAdvance(r) && c.rules.MovesUpSooner()
	if book.Resume = resume; r.restOnly() {
		book.Device, book.At = r.window.device, 0
	} else if resume != nil && !r.takesRest {
		book.AtLeast = cmp.Or(book.AtLeast, book.Duration)
	}
	if claim {
		r.state = claiming
		c.tell(&journalpb.Request{Kind: &journalpb.Request_Claim{Claim: book}})
	} else {
		r.state = booking
		c.tell(&journalpb.Request{Kind: &journalpb.Request_Book{Book: book}})
	}
}

// askAgain makes another request for the same reservation, or for all of its party.
func (c *Cell) askAgain(r *reservation, claim bool) {
	if r.party.size == 0 {
		c.askInstead(r, claim, c.resumption(r))
		return
	}
	members := c.partyOf(r)
	var earlier []uint64
	for _, member := range members {
		if c.resumesTogether(r) {
			earlier = append(earlier, member.id)
		}
		c.renumber(member)
	}
	c.askTogether(members, earlier)
}

func (c *Cell) askInstead(r *reservation, claim bool, resume *journalpb.Resume) {
	c.renumber(r)
	c.ask(r, claim, resume)
}

// renumber gives a reservation the id of its next request.
func (c *Cell) renumber(r *reservation) {
	c.lastReservation++
	wasStandIn := len(r.commands) > 0 && c.rules.BorrowsOutcomes()
	p := c.waiter(r.holder, waitBooking, r.handle)
	if seen := wasStandIn || p == nil && c.rules.KeepsSeenHandles(); r.blocking && !r.restOnly() && r.party.size == 0 && !seen {
		if p != nil {
			p.awaited = c.lastReservation
		}
		r.handle = c.lastReservation
	}
	if r.id != r.handle {
		c.reservations.remove(r.id)
	}
	if r.id, r.stalled, r.refunded = c.lastReservation, false, false; !r.restOnly() {
		r.window = window{}
	}
	c.timers.cancel(&r.timer)
	c.reservations.add(r.id, r)
}

func (c *Cell) granted(g *journalpb.Granted) {
	c.agents.add(model.NodeID(g.Agent))
	r := c.current(g.Id)
	if r == nil || !r.pending() || c.declines(r, g) {
		return
	}
	if r.window.device != "" { // It may have waited for that.
		c.tellWait(r, true)
	}
	r.state, r.waitingSince = granted, 0
	r.window = window{
		device: g.Device, domain: g.Domain, agent: model.NodeID(g.Agent),
		start: model.Time(g.Start), end: model.Time(g.End), borrowed: g.Borrowed,
	}
	c.logReservation(reprisev1.ReservationEvent_KIND_GRANTED, r, noReason, 0)
	c.timers.set(r, max(r.window.end, c.now))
	c.rest(r, c.now)
	c.answerBooking(r, noReason)
	c.dispatchHeld(r)
}

func (c *Cell) moved(m *journalpb.Moved) {
	r := c.current(m.Id)
	if r == nil || r.state != granted {
		return
	}
	wasNear, due := c.near(r), model.Time(m.End)
	if r.at < r.window.end { // An outcome has come before this word, and the timer watches for a pause.
		due = min(due, r.at)
	}
	if r.window.start, r.window.end = model.Time(m.Start), model.Time(m.End); !wasNear {
		c.refillFlight(r, 0)
	}
	c.logReservation(reprisev1.ReservationEvent_KIND_MOVED, r, noReason, 0)
	c.timers.set(r, max(due, c.now))
}

func (c *Cell) answerBooking(r *reservation, reason reprisev1.Reason) {
	if r.party.size > 0 {
		c.answerParty(r, reason)
	} else if p := c.waiter(r.holder, waitBooking, r.handle); p != nil {
		p.answer = c.reservationValue(r, reason)
		c.makeReady(p)
	}
	c.wakeWatchers(r, reason)
}

func (c *Cell) refused(refusal *journalpb.Refused) {
	r := c.current(refusal.Id)
	if r == nil || !r.pending() {
		return
	}
	c.logReservation(reprisev1.ReservationEvent_KIND_REFUSED, r, refusal.Reason, 0)
	missed := refusal.Reason == reprisev1.Reason_REASON_WINDOW_MISSED
	if missed && (r.takesRest || r.restOnly() || r.stalled && r.want.at == 0) {
		c.retry(r)
		return
	}
	if missed {
		c.earnCredit(r.want.target())
		c.forfeit(r.id) // what is left of the window can be lent
		if c.resumesTogether(r) {
			c.forfeitOthers(r)
		}
	}
	switch w := &r.want; {
	case r.restOnly():
		c.restRefused(r)
	case r.takesRest && refusal.Reason == reprisev1.Reason_REASON_LATE:
		c.conclude(r, over, reprisev1.Reason_REASON_WINDOW_MISSED)
	case missed && w.at != 0:
		// The stated time has passed, so the calendar could only call it late.
		c.conclude(r, over, refusal.Reason)
	case missed:
		c.askAgain(r, c.spendCredit(w))
	case r.state == claiming:
		if c.heir && refusal.Reason == reprisev1.Reason_REASON_NO_SPARE_TIME {
			c.creditFor(w.target()).refused = true
		}
		c.askAgain(r, false)
	case c.dodgedInVain(r, refusal.Reason):
		c.stopDodging(r, true)
		c.askAgain(r, false)
	default:
		c.conclude(r, over, cmp.Or(refusal.Reason, reprisev1.Reason_REASON_MALFORMED))
	}
}

func (c *Cell) forfeit(ids ...uint64) {
	if len(ids) > 0 {
		c.tell(&journalpb.Request{Kind: &journalpb.Request_Forfeit{Forfeit: &journalpb.ReservationSet{Ids: ids, At: c.releaseTime()}}})
	}
}

func (c *Cell) release(r *reservation) { c.giveBack(r, noReason, reprisev1.Reason_REASON_CANCELLED) }

// giveBack releases a reservation, with one reason for the log and one for its holder.
func (c *Cell) giveBack(r *reservation, logged, told reprisev1.Reason) {
	if r != nil && r.replaceable() {
		c.releaseLost(r)
	}
	if r == nil || !r.held() {
		return
	}
	c.leaveUnanswered(r)
	c.tell(&journalpb.Request{Kind: &journalpb.Request_Release{Release: &journalpb.ReservationSet{Ids: []uint64{r.id}, At: c.releaseTime()}}})
	c.logReservation(reprisev1.ReservationEvent_KIND_RELEASED, r, logged, 0)
	c.conclude(r, over, told)
}

// revoke takes a reservation away because of a fault, and credits the job for it.
func (c *Cell) revoke(r *reservation, fault *journalpb.FaultNotice) {
	c.logReservation(reprisev1.ReservationEvent_KIND_REVOKED, r, fault.Reason, fault.Fault)
	if r.device() != "" {
		c.earnCredit(r.device())
	}
	if fault.Reason == reprisev1.Reason_REASON_AGENT_RESTART {
		c.leaveUnanswered(r)
		c.failAtRestart(r, fault.Started)
	}
	c.concludeWith(r, revoked, reprisev1.Reason_REASON_RESERVATION_REVOKED, c.awaitsAgent(r, fault))
}

// awaitsAgent reports whether a window's commands stay open when a fault revokes it, since its silent agent may have run them.
func (c *Cell) awaitsAgent(r *reservation, fault *journalpb.FaultNotice) bool {
	return fault.Reason == reprisev1.Reason_REASON_AGENT_SILENT && r.state == granted && r.window.start < c.now &&
		slices.ContainsFunc(r.commands, func(cmd *command) bool { return cmd.once })
}

// conclude ends a reservation and tells its holder. Without a reason it has run
// its time, and its commands may still get their outcomes.
func (c *Cell) conclude(r *reservation, state reservationState, reason reprisev1.Reason) {
	c.concludeWith(r, state, reason, reason == noReason)
}

func (c *Cell) concludeWith(r *reservation, state reservationState, reason reprisev1.Reason, commandsOpen bool) {
	c.noteSpread(r, r.window.start <= c.now)
	c.endPause(r)
	if state == revoked {
		c.leaveUnanswered(r)
	}
	mayHaveOpened := r.state == granted && (r.want.movable || r.awaited || r.window.start < c.now+commandGrace)
	if r.state = state; r.loss != kept {
		c.setLoss(r, notLost)
	}
	if !commandsOpen {
		c.failCommands(r, reason)
	}
	if c.wakeWatchers(r, reason); r.blocking {
		c.answerBooking(r, reason)
	} else if c.phase == accepting {
		c.post(r.holder, c.newMessage(message{
			kind: kindWindow, reason: reason, sender: r.id, handle: r.handle, value: c.reservationValue(r, reason),
		}))
	}
	switch {
	case r.loss == kept:
		c.timers.set(r, max(r.window.end, c.now))
	case len(r.commands) > 0:
		c.timers.set(r, c.now+commandGrace)
	case mayHaveOpened:
		c.timers.set(r, c.now+reservationGrace)
	default:
		c.forget(r)
	}
}

// expire ends a wait for a device, or else the window, then the wait for outcomes, then the memory of it.
func (r *reservation) expire(c *Cell) {
	switch {
	case c.unanswered(r):
		c.repeatRequest(r)
	case r.pending():
		c.retry(r)
	case r.onlyPlace():
		c.forfeit(r.id)
		c.abandonPlace(r)
	case r.state == granted && c.now < r.window.end && r.turn != nil && r.window.agent != lender:
		c.checkTurn(r)
	case r.state == granted && c.now < r.window.end && c.rules.RefundsStalls():
		c.reportPause(r)
	case r.state == granted:
		c.endWindow(r)
	case len(r.commands) > 0:
		c.failCommands(r, reprisev1.Reason_REASON_OUTCOME_UNKNOWN)
		c.timers.set(r, c.now+reservationGrace)
	default:
		c.forget(r)
	}
}

func (c *Cell) endWindow(r *reservation) {
	c.logReservation(reprisev1.ReservationEvent_KIND_ENDED, r, noReason, 0)
	c.conclude(r, over, noReason)
}

// closed handles the agent's word that a window has produced all that it will.
func (c *Cell) closed(r *reservation, item *model.Item) {
	if r.onlyPlace() {
		return
	}
	if idle, said := model.IdlenessOf(item.Payload); said {
		c.reportStarved(r, idle)
	}
	if r.state == revoked {
		c.failCommands(r, reprisev1.Reason_REASON_RESERVATION_REVOKED)
	}
	c.failCommands(r, reprisev1.Reason_REASON_WINDOW_ENDED)
	if r.state == granted {
		c.endWindow(r)
	}
	c.forget(r)
}

func (c *Cell) forget(r *reservation) {
	c.timers.cancel(&r.timer)
	c.reservations.remove(r.id)
	c.reservations.remove(r.handle)
}

package cell

// postponed has a request that the grid has not looked at made again. The program sees only that the answer is slow.
func (c *Cell) postponed(id uint64) {
	if r := c.current(id); r != nil && c.unanswered(r) {
		c.timers.set(r, c.now+postponedFor)
	}
}

// unanswered tells such a request from one that waits for a device which is down.
func (c *Cell) unanswered(r *reservation) bool {
	return r.pending() && r.window.device == "" && c.rules.PostponesBookings()
}

func (c *Cell) repeatRequest(r *reservation) {
	if r.party.size > 0 {
		c.askTogether(c.partyOf(r), nil)
	} else {
		c.ask(r, false, nil)
	}
}

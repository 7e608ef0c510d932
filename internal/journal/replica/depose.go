package replica

// Four or six replicas that have not grown have a heard, sound member in every majority even while one is silent. But that may be a leader that
// lives, and holds an acknowledgement which this replica has forgotten. With another's, given after that one has reported, it could
// still commit an entry that the census missed. So the census first deposes it:
//
//  1. Its reports show a term that is no earlier than any in which this replica has acknowledged anything.
//  2. It has all who answer save a later term. Each that does so is news, at which the census begins again.
//  3. So all had left the leader's term at one moment, before any reported. They are a majority, so none can forget that and return to it.
//
// A running replica whose disk is stuck leaves the term in memory, and reports all that it has taken. Those who have
// saved the term must then be a majority without it, so that its next run finds the term.

// deposition is a replica's work on that. The term is chosen once, since promises of earlier runs do not change.
type deposition struct {
	term uint64
	// savedTerm is the latest that this run has written. What the log showed at the start may not have been synced.
	savedTerm uint64
}

// terms are what a peer's run has shown of that.
type terms struct{ saved, leftFor uint64 }

// spares reports whether a census can do without the silent voters, once no leader can be among them.
func (c census) spares() bool {
	c.deposed, c.unsaved, c.expired = true, c.stuck, true
	return c.suffices() && len(c.adjacent) == 0 && c.floor.log.index > 0 && !c.followed
}

// needsDeposing reports whether only that is lacking, and those who were heard cannot replace a leader by themselves.
func (c census) needsDeposing() bool {
	_, lacking := c.lacking()
	return lacking && c.spares() && c.voters-c.silent-c.unproven-c.stuck < c.quorum()
}

func (g *Group) depose(c census) {
	if d := &g.guard.deposition; d.term == 0 && (!g.guard.fenced || g.floorIsOutOfReach()) && c.needsDeposing() && g.doubt(c) == "" {
		d.term = c.floor.term + 1
		g.logger.Warn("starting without replicas that do not answer", "silent", names(c.unheard))
		g.raiseTerm(d.term)
		g.guard.probeAt = 0
	}
}

// leaveTermsBefore does what another's census asks, unless that would disturb a leader that this replica hears.
func (g *Group) leaveTermsBefore(term uint64) {
	if g.leader == 0 {
		g.raiseTerm(term)
	}
}

// noteTerm takes word of a term that a replica's present run has reached.
func (g *Group) noteTerm(known *uint64, term uint64) {
	if !g.guard.deposition.reachedBy(*known) && g.guard.deposition.reachedBy(term) {
		g.beginCensus()
	}
	*known = max(*known, term)
}

func (d deposition) reachedBy(term uint64) bool { return d.term != 0 && term >= d.term }

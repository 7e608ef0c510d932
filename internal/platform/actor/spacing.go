package actor

import "time"

// spareTurns may be saved up in a lull.
const spareTurns = 3

// Spacing keeps an actor's sends a gap apart on average. After a lull a few may follow each other at once, since
// they cost no more that way, and an idle process would sleep a whole millisecond for the shortest timer.
type Spacing struct {
	// As of the latest send, at that uptime, so many gaps were owed.
	last time.Duration
	owed float64
}

// Due returns the uptime from which the next may leave, which is at most a gap after the last.
func (s *Spacing) Due(gap time.Duration) time.Duration {
	return s.last + time.Duration((s.owed-spareTurns)*float64(gap))
}

// Note counts a send, even one that was not due. The gap must be positive.
func (s *Spacing) Note(now, gap time.Duration) {
	left := max(0, s.owed-float64(now-s.last)/float64(gap))
	s.last, s.owed = now, min(left, spareTurns)+1
}

package client

import "time"

// Callers of Send who were answered together tend to send again together. The next request waits up to
// returnWithin for them all, since a burst that is split over several requests takes several commits.
const returnWithin = time.Millisecond

// expect notes that so many callers of Send are about to go on. It needs the lock, as the rest here do.
func (s *Session) expect(callers int) {
	if callers == 0 {
		return
	}
	if time.Since(s.releasedAt) > returnWithin {
		s.returning = 0
	}
	s.returning, s.releasedAt = s.returning+callers, time.Now()
}

// moreToCome also counts those whose answers are still due, so that a burst which has been split joins up again.
func (s *Session) moreToCome() bool { return s.returning > 0 || len(s.sending) > 0 }

// noteReturn starts the next request once they are all back, since no more company is then to be had.
func (s *Session) noteReturn() {
	if s.returning == 0 {
		return
	}
	if s.returning--; s.starting && !s.moreToCome() {
		select {
		case s.returned <- struct{}{}:
		default:
		}
	}
}

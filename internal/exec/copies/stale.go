package copies

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// A leader whose network stalls is voted out, and its last entries are lost. They reach the copies all the same
// when the stall ends, and each that ran them must start again from a checkpoint. So a copy runs ahead only on fresh feeds.
const (
	// staleAfter is less than the silence that starts an election.
	staleAfter = 30 * time.Millisecond
	// Two clocks may drift apart by one part in drift.
	drift = 1000
)

// stale holds the feeds that came late, until their entries commit or the leader shows that it is well.
type stale struct {
	held []*meshpb.Feed
	// least is the shortest time, by the two nodes' clocks, that a feed of that term has taken, as of heardAt.
	term           uint64
	least, heardAt time.Duration
}

func (s *stale) fresh(m *meshpb.Feed, now time.Duration) bool {
	took := now - time.Duration(m.HealthyAt)
	if m.AheadTerm != s.term {
		s.term, s.least = m.AheadTerm, took
	}
	s.least, s.heardAt = min(s.least+(now-s.heardAt)/drift, took), now
	return m.AheadTerm == 0 || took-s.least < staleAfter
}

// sift takes a feed, and returns those that may be run now, in order.
func (s *stale) sift(m *meshpb.Feed, now time.Duration) []*meshpb.Feed {
	if m.AheadTerm != s.term {
		s.held = nil // the gap has their entries sent again, if the lane still has them
	}
	fresh := s.fresh(m, now)
	s.held = append(s.held, m)
	n := len(s.held)
	if at := slices.IndexFunc(s.held, func(h *meshpb.Feed) bool { return h.Next > m.Committed+1 }); at >= 0 && !fresh {
		n = at
	}
	ready := s.held[:n]
	if s.held = s.held[n:]; len(s.held) == 0 {
		s.held = nil
	}
	return ready
}

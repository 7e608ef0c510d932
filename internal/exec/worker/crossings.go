package worker

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/exec/copies"
	"github.com/reprise-grid/reprise/internal/exec/worker/budget"
	"github.com/reprise-grid/reprise/internal/journal/producer"
)

// crossing is one that a cell has sent.
type crossing struct {
	model.Input
	// last is set on the cell's Ended.
	last bool
	// purse is set if it counts there while it travels.
	purse *budget.Purse
}

// unsure holds, in order, a copy's crossings to other lanes that rest on entries not known to be committed.
type unsure []unsureCrossing

type unsureCrossing struct {
	crossing
	basis uint64
}

// sift returns the crossings that may go on now, of those just sent and those held before.
func (u *unsure) sift(sent []crossing, lane model.LaneID, f *copies.Subscriber) []crossing {
	basis := f.Basis().Index
	if len(*u) == 0 && f.Committed(basis) {
		return sent
	}
	sent = slices.DeleteFunc(sent, func(c crossing) bool {
		if c.Cell.Lane() != lane {
			*u = append(*u, unsureCrossing{c, basis})
		}
		return c.Cell.Lane() != lane
	})
	n := 0
	for ; n < len(*u) && f.Committed((*u)[n].basis); n++ {
		sent = append(sent, (*u)[n].crossing)
	}
	*u = slices.Delete(*u, 0, n)
	return sent
}

// crossings goes from a copy to the manager, which merges those of all copies
// into one stream of offers for each lane.
type crossings struct {
	of      *placedCopy
	lane    model.LaneID
	session uint64
	basis   copies.Basis
	batch   []crossing
	// complete is the epoch through which the copy has handed over every crossing.
	complete model.Epoch
	// bytes is about how much memory the copy's cells take.
	bytes int64
}

// sentCrossings tracks a copy's crossings until they are stamped.
type sentCrossings struct {
	session uint64
	lane    model.LaneID
	// way takes those for the copy's own lane, and is tentative while the copy runs ahead. others takes the rest.
	way, others *producer.Producer
	unstamped   []unstamped
	held        int
	complete    model.Epoch
	// refused says that some of this session's have been dropped, so it sends no more.
	refused bool
	inFlight
}

func (s *sentCrossings) restart(session uint64) {
	*s = sentCrossings{session: session, inFlight: inFlight{throttled: s.throttled}}
}

type unstamped struct {
	*crossing
	// ticket is 0 for a cell's last crossing while it is held. It waits for the cell's
	// others, so that callers get their answers before they learn that the service has ended.
	ticket uint64
}

func (s *sentCrossings) add(p *producer.Producer, msg *crossings) {
	if msg.session != s.session {
		// The copy has started again, and sends all that is still due. What it sent before may rest on lost entries.
		s.restart(msg.session)
	} else if s.refused {
		return
	}
	if s.lane, s.others = msg.lane, p; msg.basis.Term != 0 {
		p = p.Tentative(msg.lane, msg.basis.Term, msg.basis.Index)
	}
	if p != s.way {
		s.reroute(p)
	}
	s.complete = msg.complete
	for i := range msg.batch {
		c := &msg.batch[i]
		u := unstamped{crossing: c}
		if s.weight += weightOf(&u.Input); c.last {
			s.held++
		} else {
			u.ticket = s.wayOf(u).Add(&u.Input)
		}
		s.unstamped = append(s.unstamped, u)
	}
}

func (s *sentCrossings) wayOf(u unstamped) *producer.Producer {
	if u.Cell.Lane() == s.lane {
		return s.way
	}
	return s.others
}

// reroute offers again what the lane has not stamped, since the old way may be stuck behind another copy's lost entries.
func (s *sentCrossings) reroute(way *producer.Producer) {
	s.forgetStamped()
	s.way = way
	for i, u := range s.unstamped {
		if u.ticket != 0 && u.Cell.Lane() == s.lane {
			s.unstamped[i].ticket = way.Add(&u.Input)
		}
	}
}

func (s *sentCrossings) forgetStamped() {
	s.unstamped = slices.DeleteFunc(s.unstamped, func(u unstamped) bool {
		saved, _ := s.wayOf(u).Saved(u.Cell.Lane())
		stamped := u.ticket != 0 && u.ticket <= saved
		if stamped {
			if s.weight -= weightOf(&u.Input); u.purse != nil {
				u.purse.Arrived(u.Cell.Lane(), int64(len(u.Body)))
			}
			u.Body = nil // the others of its batch may wait long
		}
		return stamped
	})
}

// settle forgets what is stamped, releases what no longer has to wait, and
// returns the epoch through which every crossing is stamped.
func (s *sentCrossings) settle() model.Epoch {
	s.forgetStamped()
	settled := s.complete
	for i := range s.unstamped {
		u := &s.unstamped[i]
		settled = min(settled, u.Epoch-1)
		if u.ticket == 0 && !slices.ContainsFunc(s.unstamped[:i], func(earlier unstamped) bool {
			return earlier.Source == u.Source && earlier.Cell.Lane() != u.Cell.Lane()
		}) {
			u.ticket = s.wayOf(*u).Add(&u.Input)
			s.held--
		}
	}
	return settled
}

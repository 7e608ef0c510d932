package worker

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/producer"
)

// crossing is one that a cell has sent.
type crossing struct {
	model.Input
	// last is set on the cell's Ended.
	last bool
}

// crossings goes from a copy to the manager, which merges those of all copies
// into one stream of offers for each lane.
type crossings struct {
	of      *placedCopy
	batch   []crossing
	standby bool
	// complete is the epoch through which the copy has handed over every crossing.
	complete model.Epoch
	// bytes is about how much memory the copy's cells take.
	bytes int64
}

// sentCrossings tracks a copy's crossings until they are stamped.
type sentCrossings struct {
	unstamped []unstamped
	held      int
	complete  model.Epoch
	window
}

type unstamped struct {
	source uint64
	epoch  model.Epoch
	lane   model.LaneID
	ticket uint64
	weight int
	// held is a cell's last crossing. It waits for the cell's others, so that
	// callers get their answers before they learn that the service has ended.
	held *model.Input
}

func (s *sentCrossings) add(p *producer.Producer, msg *crossings) {
	s.complete = msg.complete
	for i := range msg.batch {
		c := &msg.batch[i]
		u := unstamped{source: c.Source, epoch: c.Epoch, lane: c.Cell.Lane(), weight: weightOf(&c.Input)}
		s.weight += u.weight
		if c.last {
			u.held = &c.Input
			s.held++
		} else if msg.standby {
			u.ticket = p.AddUnhurried(&c.Input)
		} else {
			u.ticket = p.Add(&c.Input)
		}
		s.unstamped = append(s.unstamped, u)
	}
}

// settle forgets what is stamped, releases what no longer has to wait, and
// returns the epoch through which every crossing is stamped.
func (s *sentCrossings) settle(p *producer.Producer) model.Epoch {
	s.unstamped = slices.DeleteFunc(s.unstamped, func(u unstamped) bool {
		saved, _ := p.Saved(u.lane)
		stamped := u.held == nil && u.ticket <= saved
		if stamped {
			s.weight -= u.weight
		}
		return stamped
	})
	settled := s.complete
	for i := range s.unstamped {
		u := &s.unstamped[i]
		settled = min(settled, u.epoch-1)
		if u.held != nil && !slices.ContainsFunc(s.unstamped[:i], func(earlier unstamped) bool {
			return earlier.source == u.source && earlier.lane != u.lane
		}) {
			u.ticket, u.held = p.Add(u.held), nil
			s.held--
		}
	}
	return settled
}

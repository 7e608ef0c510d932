package gate

import (
	"cmp"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
)

// No epoch settles while any lane is down. Copies and gates then forget each crossing as soon as it is stamped. A copy that
// has missed that news finds no second voice, so its leader asks the crossing's lane, which knows how far each stream has come.

// stalledAfter is many times what an epoch takes to settle in a sound cluster.
const stalledAfter = model.Time(3 * time.Second)

// Stall follows a lane's markers.
type Stall struct {
	awaited model.Seal
	lasts   bool
}

// Note takes the latest marker.
func (s *Stall) Note(marker model.Seal) {
	if marker.Settled >= s.awaited.Epoch {
		s.awaited = marker
	}
	s.lasts = marker.Time-s.awaited.Time > stalledAfter && rules.Of(marker).ForgetsStampedCrossings()
}

// Lasts reports whether some epoch has long waited to settle, so that stamped crossings are to be forgotten.
func (s *Stall) Lasts() bool { return s.lasts }

// Unseconded returns the streams of crossings that wait for a copy's word, by lane and then by cell.
func (g *Gate) Unseconded() (waiting []StreamID) {
	for id, s := range g.streams {
		if id.Channel != Replies && len(s.ballots) > 0 && !s.blocked {
			waiting = append(waiting, id)
		}
	}
	slices.SortFunc(waiting, func(a, b StreamID) int { return cmp.Or(cmp.Compare(a.Channel, b.Channel), cmp.Compare(a.Cell, b.Cell)) })
	return waiting
}

// StampedThrough takes a lane's own word that it has saved a cell's crossings through a number.
func (g *Gate) StampedThrough(lane model.LaneID, cell model.CellID, number uint64) {
	if s := g.streams[StreamID{cell, uint32(lane)}]; s != nil && s.Channel != Replies && number > s.stamped {
		s.stamped = number
		g.waitingBytes -= s.skipTo(number)
		g.advance(s)
	}
}

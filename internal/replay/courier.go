package replay

import (
	"maps"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// fate is what becomes of a stamp in a what-if run.
type fate int

const (
	deliver fate = iota
	// wait until its crossing has been derived.
	wait
	skip
)

// courier decides when crossings arrive in a what-if run. A cell keeps its
// stamps for as long as it does what it really did. Once it has strayed they say
// nothing about it, and what it sends arrives at the next marker.
type courier struct {
	reader *reader
	// afresh is off when every crossing is kept as it was recorded.
	afresh bool
	// sent holds each cell's crossings that have not arrived, in order.
	sent    map[model.CellID][]model.Input
	strayed map[model.CellID]bool
	// unstamped are those of strayed cells.
	unstamped []model.Input
}

func newCourier(reader *reader, afresh bool) *courier {
	return &courier{reader: reader, afresh: afresh, sent: map[model.CellID][]model.Input{}, strayed: map[model.CellID]bool{}}
}

// collect takes packed crossings that cells have sent.
func (c *courier) collect(crossings []byte) {
	for in := range model.Inputs(crossings) {
		switch source := model.CellID(in.Source); {
		case !c.afresh || c.reader.recorded(in) && !c.strayed[source]:
		case c.strayed[source]:
			c.unstamped = append(c.unstamped, *in)
		default:
			c.sent[source] = append(c.sent[source], *in)
		}
	}
}

// decide says what to do with a stamp. One that is to be delivered carries the
// same bytes as the crossing that was derived for it.
func (c *courier) decide(stamp *model.Input) fate {
	source := model.CellID(stamp.Source)
	switch {
	case !c.afresh || stamp.Epoch <= c.reader.from:
		return deliver
	case c.strayed[source]:
		return skip
	case c.reader.recorded(stamp):
		return deliver
	}
	sent := c.sent[source]
	i := slices.IndexFunc(sent, func(in model.Input) bool { return in.Cell.Lane() == stamp.Cell.Lane() && in.Seq == stamp.Seq })
	switch {
	case i < 0:
		return wait
	case !matches(stamp, &sent[i]):
		c.stray(source)
		return skip
	case len(sent) == 1:
		delete(c.sent, source)
	default:
		c.sent[source] = slices.Delete(sent, i, i+1)
	}
	return deliver
}

func (c *courier) stray(id model.CellID) {
	if c.afresh {
		c.strayed[id] = true
		c.unstamped = append(c.unstamped, c.sent[id]...)
		delete(c.sent, id)
	}
}

// giveUp is called when blocked cells wait for senders and nothing can run. A
// sender that is not blocked itself has done all that it will, so it has strayed.
func (c *courier) giveUp(awaited map[model.CellID]model.CellID) {
	senders := slices.Sorted(maps.Values(awaited))
	finished := slices.DeleteFunc(slices.Clone(senders), func(id model.CellID) bool {
		_, blocked := awaited[id]
		return blocked
	})
	if len(finished) == 0 {
		finished = senders[:1]
	}
	for _, id := range finished {
		c.stray(id)
	}
}

func (c *courier) takeUnstamped() []model.Input {
	unstamped := c.unstamped
	c.unstamped = nil
	return unstamped
}

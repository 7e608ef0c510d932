package shard

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Sender is a cell that has lately sent other cells more than a brake would let it, or that has a brake.
type Sender struct {
	Cell model.CellID
	// At is the logical time that it has come to.
	At model.Time
	// Braked says that it has a brake then.
	Braked bool
}

// noteSender follows noteStrain.
func (g *Governed) noteSender(sl *slot) {
	if !sl.listedSender && sl.strain.SendsUntil > sl.at.time {
		sl.listedSender, g.senders = true, append(g.senders, sl)
	}
}

// Senders describes those of the Set. They vary between copies, and change no output.
func (g *Governed) Senders() (senders []Sender) {
	g.senders = slices.DeleteFunc(g.senders, func(sl *slot) bool {
		at := g.time - g.lag(sl)
		if sl.listedSender = g.byID[sl.id] == sl && sl.strain.SendsUntil > at; sl.listedSender {
			senders = append(senders, Sender{sl.id, at, sl.strain.BrakeUntil > at})
		}
		return !sl.listedSender
	})
	return senders
}

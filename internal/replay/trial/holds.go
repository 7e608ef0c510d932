package trial

import (
	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
)

type partName struct {
	job  uint64
	part uint32
}

type turnName struct {
	partName
	id uint64
}

// holds says for how long each turn was held, from the epoch that gave it to the one that took it back. It is 0 for one that ran out.
type holds map[turnName]model.Time

// follower returns a function that fills the holds from the recorded grid's outcomes.
func (h holds) follower(step func()) func(model.Seal, *grid.Outcome) error {
	servedAt := map[turnName]model.Time{}
	return func(seal model.Seal, outcome *grid.Outcome) error {
		step()
		records, err := record.Decode(outcome.Records)
		for _, r := range records {
			for _, name := range turnsOf(r.GetQueue()) {
				h[name], servedAt[name] = 0, seal.Time
			}
			e := r.GetReservation()
			if e.GetKind() != reprisev1.ReservationEvent_KIND_RELEASED && e.GetKind() != reprisev1.ReservationEvent_KIND_FORFEITED {
				continue
			}
			name := turnName{partName{e.Job, e.Part}, e.Id}
			if at, isTurn := servedAt[name]; isTurn {
				h[name] = max(seal.Time-at, 1)
				delete(servedAt, name)
			}
		}
		return err
	}
}

func nameOf(e *reprisev1.QueueEvent) turnName { return turnName{partName{e.Job, e.Part}, e.Id} }

// turnsOf names the window that an event gives on each device. Those of a joint request are numbered in a row.
func turnsOf(e *reprisev1.QueueEvent) (names []turnName) {
	if e.GetKind() == reprisev1.QueueEvent_KIND_SERVED {
		for name := nameOf(e); len(names) < len(e.Devices); name.id++ {
			names = append(names, name)
		}
	}
	return names
}

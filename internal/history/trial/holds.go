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

// hold is what became of a recorded turn.
type hold struct {
	// length is from the epoch that gave it to the one that took it back, or 0 if it ran out.
	length model.Time
	// dodged says that its device was down, so its job asked again.
	dodged bool
}

type holds map[turnName]hold

// follower returns a function that fills the holds from the recorded grid's outcomes.
func (h holds) follower(step func()) func(model.Seal, *grid.Outcome) error {
	servedAt := map[turnName]model.Time{}
	return func(seal model.Seal, outcome *grid.Outcome) error {
		step()
		records, err := record.Decode(outcome.Records)
		for _, r := range records {
			for _, name := range turnsOf(r.GetQueue()) {
				h[name], servedAt[name] = hold{}, seal.Time
			}
			e := r.GetReservation()
			name := turnName{partName{e.GetJob(), e.GetPart()}, e.GetId()}
			switch at, isTurn := servedAt[name]; {
			case !isTurn:
			case e.Kind == reprisev1.ReservationEvent_KIND_WAITING:
				h[name] = hold{dodged: true}
			case e.Kind == reprisev1.ReservationEvent_KIND_RELEASED, e.Kind == reprisev1.ReservationEvent_KIND_FORFEITED:
				h[name] = hold{max(seal.Time-at, 1), h[name].dodged}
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

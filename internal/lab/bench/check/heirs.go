package check

import (
	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/grid/ledger"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// heirs follows the time that faults free. Whoever gets it must be in their scopes first, and an heir must have got some.
type heirs struct {
	// freed holds each device's forfeited time, labelled with its fault, and untaken what no window has had since.
	freed, untaken []ledger.Ledger
	// unexplained are the heirs that have yet to be seen with such time.
	unexplained map[member]bool
}

func newHeirs(devices int) heirs {
	return heirs{freed: make([]ledger.Ledger, devices), untaken: make([]ledger.Ledger, devices), unexplained: map[member]bool{}}
}

func (g *gridLog) followFreedTime(device int, e *reprisev1.ReservationEvent, now int64) {
	span := ledger.Span{Start: model.Time(e.Start), End: model.Time(e.End)}
	freed, untaken := &g.freed[device], &g.untaken[device]
	switch e.Kind {
	case reprisev1.ReservationEvent_KIND_FORFEITED:
		for _, l := range []*ledger.Ledger{freed, untaken} {
			l.Forget(model.Time(now))
			l.Add(span.After(model.Time(now)+grid.Handover), e.Fault)
		}
	case reprisev1.ReservationEvent_KIND_GRANTED, reprisev1.ReservationEvent_KIND_WAITING,
		reprisev1.ReservationEvent_KIND_MOVED, reprisev1.ReservationEvent_KIND_OFFERED:
		for entry := range freed.Overlapping(span) {
			delete(g.unexplained, member{entry.Label, e.Job})
		}
		for entry := range untaken.Overlapping(span) {
			if j := g.byID[e.Job]; j != nil && entry.Label != 0 {
				if _, inScope := j.scopes[entry.Label]; !inScope {
					g.violation(Containment, "job %d got time that fault %d freed, and is not in its scope", j.ID, entry.Label)
				}
			}
		}
		if e.Kind != reprisev1.ReservationEvent_KIND_OFFERED {
			untaken.Remove(span)
		}
	}
}

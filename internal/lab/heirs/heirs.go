// Package heirs checks, from the grid's records alone, that whoever gets time that a fault freed is in its scope first.
package heirs

import (
	"fmt"
	"maps"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/grid/spans"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// Member is a job in a fault's scope.
type Member struct{ Fault, Job uint64 }

// Watch follows the grid's records in order.
type Watch struct {
	// Gains counts the windows that were placed in freed time.
	Gains   int
	devices map[string]*device
	// scopes holds the members of every fault that the records have shown.
	scopes      map[uint64]map[uint64]bool
	unexplained map[Member]bool
}

// device holds forfeited time, labelled with its fault, and the part of it that no window has had since.
type device struct{ freed, untaken spans.Set }

// New returns a watch that has seen no record.
func New() *Watch {
	return &Watch{devices: map[string]*device{}, scopes: map[uint64]map[uint64]bool{}, unexplained: map[Member]bool{}}
}

// Observe takes a record and the time of its epoch. It fails if the record gives freed time to an outsider.
func (w *Watch) Observe(now model.Time, record *reprisev1.Record) error {
	if f := record.GetFault(); f != nil {
		w.scopes[f.Id] = map[uint64]bool{}
		for _, a := range f.Affected {
			w.scopes[f.Id][a.Job] = true
		}
	}
	if change := record.GetScope(); w.scopes[change.GetFault()] != nil {
		if w.scopes[change.Fault][change.Job] = true; change.Heir && change.Device != "" {
			w.unexplained[Member{change.Fault, change.Job}] = true
		}
	}
	if e := record.GetReservation(); e != nil {
		return w.follow(now, e)
	}
	return nil
}

func (w *Watch) follow(now model.Time, e *reprisev1.ReservationEvent) (err error) {
	if w.devices[e.Device] == nil {
		w.devices[e.Device] = new(device)
	}
	d, span := w.devices[e.Device], spans.Span{Start: model.Time(e.Start), End: model.Time(e.End)}
	switch e.Kind {
	case reprisev1.ReservationEvent_KIND_FORFEITED:
		for _, l := range []*spans.Set{&d.freed, &d.untaken} {
			l.Forget(now)
			l.Add(span.After(now+grid.Handover), e.Fault)
		}
	case reprisev1.ReservationEvent_KIND_GRANTED, reprisev1.ReservationEvent_KIND_WAITING,
		reprisev1.ReservationEvent_KIND_MOVED, reprisev1.ReservationEvent_KIND_OFFERED:
		for entry := range d.freed.Overlapping(span) {
			delete(w.unexplained, Member{entry.Label, e.Job})
		}
		for entry := range d.untaken.Overlapping(span) {
			if scope, seen := w.scopes[entry.Label]; seen && !scope[e.Job] {
				err = fmt.Errorf("job %d got time on %s that fault %d freed, and is not in its scope", e.Job, e.Device, entry.Label)
			} else if seen {
				w.Gains++
			}
		}
		if e.Kind != reprisev1.ReservationEvent_KIND_OFFERED {
			d.untaken.Remove(span)
		}
	}
	return err
}

// Unexplained returns the heirs on a device that were given none of their fault's time. Where
// there are quotas, they may have had its refund.
func (w *Watch) Unexplained() []Member { return slices.Collect(maps.Keys(w.unexplained)) }

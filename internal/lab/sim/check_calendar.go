package sim

import (
	"fmt"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/lab/heirs"
)

// A driver's detail says what it knew of an outage, so that the check need not trust what the grid was told.
const (
	statedDetail  = "by the seed, until %d"
	forGoodDetail = "by the seed, for good"
)

// checkCalendar demands that a fault revokes no window beyond its reach, and that only its scope gets the time that it frees.
func (w *world) checkCalendar(p *past) {
	w.checkRuns(p)
	watch, details := heirs.New(), map[uint64]string{}
	for _, b := range p.blocks {
		if b.Cell != model.Grid {
			continue
		}
		now := p.times[b.Epoch-1]
		for _, r := range b.records {
			if err := watch.Observe(now, r); err != nil {
				w.violated(Containment, "in epoch %d, %v", b.Epoch, err)
			}
			if f := r.GetFault(); f != nil {
				details[f.Id] = f.Detail
			}
			if r.GetQueue().GetKind() == reprisev1.QueueEvent_KIND_SERVED {
				w.result.Coverage.Turns++
			}
			switch e := r.GetReservation(); e.GetKind() {
			case reprisev1.ReservationEvent_KIND_REVOKED:
				var until model.Time
				_, _ = fmt.Sscanf(details[e.Fault], statedDetail, &until) // most outages are not stated
				if model.Time(e.Start) >= max(until, now+grid.Near) && details[e.Fault] != forGoodDetail {
					w.violated(Containment, "in epoch %d, at %d, fault %d revoked a window beyond its reach: %v", b.Epoch, now, e.Fault, e)
				}
			case reprisev1.ReservationEvent_KIND_KEPT:
				w.result.Coverage.Kept++
			case reprisev1.ReservationEvent_KIND_OFFERED:
				w.result.Coverage.Offers++
			default:
			}
		}
	}
	w.result.Coverage.Gains += watch.Gains
}

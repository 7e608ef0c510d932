package judge

import (
	"strings"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
)

const (
	// leastNotice is how soon a window may start after the seal that grants or moves it.
	leastNotice = 10 * time.Millisecond
	// reach is how far ahead a fault revokes windows, unless it is for good.
	reach = 3 * time.Second
)

// window names a reservation by its holder.
type window struct {
	cell
	id uint64
}

// checkCalendar follows the grid's records of windows. None may overlap another that is held,
// only a movable one may move, and none may be revoked by a fault that cannot reach it.
func (j *judge) checkCalendar() {
	held := map[string]map[window]*reprisev1.ReservationEvent{}
	passing, last := map[uint64]bool{}, map[window]*reprisev1.ReservationEvent{}
	for _, e := range j.Log {
		if f := e.Record.GetFault(); f != nil {
			passing[f.Id] = !strings.Contains(f.Detail, trace.ForGood)
		}
		r := e.Record.GetReservation()
		if e.Job != 0 || r == nil {
			continue
		}
		if held[r.Device] == nil {
			held[r.Device] = map[window]*reprisev1.ReservationEvent{}
		}
		w, queue := window{cell{r.Job, r.Part}, r.Id}, held[r.Device]
		before := queue[w]
		delete(queue, w)
		switch r.Kind {
		case reprisev1.ReservationEvent_KIND_GRANTED:
		case reprisev1.ReservationEvent_KIND_MOVED:
			j.verdict.Moves++
			if job := j.jobs[r.Job]; job != nil {
				j.expect(trace.Calendar, job.Movable, "a window of job %d moved, though it is not movable", r.Job)
			}
			if before == nil {
				continue // A withheld or revoked window moves too, but nobody holds it.
			}
			j.expect(trace.Calendar, r.Start < before.Start && r.End-r.Start == before.End-before.Start,
				"a window did not move earlier and whole: from %v to %v", before, r)
		case reprisev1.ReservationEvent_KIND_REVOKED:
			if j.revoked[w] = true; passing[r.Fault] && j.jobs[r.Job] != nil {
				j.expect(trace.Calendar, r.Start <= e.Time+int64(reach), "in epoch %d a window was revoked beyond its fault's reach: %v", e.Epoch, r)
			}
			continue
		default:
			continue
		}
		j.expect(trace.Calendar, r.Start >= e.Time+int64(leastNotice), "in epoch %d a window was placed without notice: %v", e.Epoch, r)
		var rival *reprisev1.ReservationEvent
		for name, other := range queue {
			if other.End < e.Time {
				delete(queue, name)
			} else if other.Start < r.End && r.Start < other.End {
				rival = other
			}
		}
		j.expect(trace.Calendar, rival == nil, "two windows overlap: %v and %v", r, rival)
		queue[w], last[w] = r, r
	}
	j.checkCommandTimes(last)
}

// checkCommandTimes demands that devices start commands inside their windows, as those were last placed.
func (j *judge) checkCommandTimes(last map[window]*reprisev1.ReservationEvent) {
	for _, c := range j.Commands {
		r := last[window{cell{c.Job, c.Part}, c.Reservation}]
		j.expect(trace.Calendar, r != nil && r.Start <= c.At && c.At < r.End, "a device started a command outside its window: %+v, in %v", c, r)
		if r.GetKind() == reprisev1.ReservationEvent_KIND_MOVED {
			j.verdict.MovedCommands++
		}
	}
}

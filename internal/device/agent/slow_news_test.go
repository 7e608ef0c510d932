package agent_test

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

func TestSlowNewsOfWindowsIsConfirmedUnasked(t *testing.T) {
	w := newWorld(t, 1)
	w.schedule.Leased = true
	w.runTo(405 * ms)
	w.frozen = true
	for i, step := range []struct {
		why       string
		age       time.Duration
		applied   bool
		confirmed bool
	}{
		{"timely news", 5 * ms, true, false},
		{"slow news", 100 * ms, true, true},
		{"slow news while the grid has yet to hear", 100 * ms, false, false},
		{"timely news that shows a very slow measure", 5 * ms, true, true},
		{"timely news after a quick measure", 5 * ms, true, false},
	} {
		w.sim.Run(120 * ms)
		if step.applied {
			for _, in := range w.unapplied {
				w.apply(in)
			}
			w.unapplied = nil
		}
		before := len(w.unapplied)
		w.post(&meshpb.ScheduleUpdate{Epoch: w.epoch + 1, Since: w.epoch, Time: int64(at(w.sim.Now() - step.age)), Schedule: &journalpb.Schedule{
			Incarnation: w.schedule.Incarnation, AppliedSeq: w.schedule.AppliedSeq, Leased: true,
			Added: []*journalpb.Window{w.window(uint64(i+1), 0, time.Duration(i+10)*time.Second, time.Duration(i+11)*time.Second)},
		}})
		w.epoch++
		w.sim.Run(10 * ms)
		if confirmed := len(w.unapplied) > before; confirmed != step.confirmed {
			t.Errorf("%s: confirmed is %t", step.why, confirmed)
		}
	}
}

func TestALapseBlamesTheGridOnlyIfThatWasLate(t *testing.T) {
	for cause, c := range map[string]struct{ decidedAfter, blamed time.Duration }{
		"the grid": {180 * ms, 180 * ms}, "the link": {30 * ms, 0}, "the link, beside a clock that is ahead": {5 * time.Second, 0},
	} {
		w := newWorld(t, 1)
		w.schedule.Leased = true
		w.runTo(405 * ms)
		w.frozen = true
		w.runTo(610 * ms)
		w.post(&meshpb.ScheduleUpdate{Epoch: w.epoch + 1, Since: w.epoch, Time: int64(at(410 * ms)), Schedule: &journalpb.Schedule{
			Incarnation: w.schedule.Incarnation, AppliedSeq: w.schedule.AppliedSeq, Leased: true,
			Added: []*journalpb.Window{w.window(1, 0, 460*ms, 480*ms)}, DecidedAfter: int64(c.decidedAfter),
		}})
		w.epoch++
		w.frozen = false
		w.runTo(700 * ms)
		if lapses := w.lapses(); len(lapses) != 1 || time.Duration(lapses[0].GridBehind) != c.blamed {
			t.Errorf("for %s, it reported %v", cause, lapses)
		}
	}
}

package grid_test

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func moveHorizon(to *journalpb.HorizonMove) model.Input {
	return control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Horizon{Horizon: to}})
}

func (d *driver) horizon() *journalpb.GridHorizon {
	return d.Query(&journalpb.Query{Kind: &journalpb.Query_Horizon{}}).Horizon
}

func TestAHoldCountsOnlyIfItComesBeforeTheHorizon(t *testing.T) {
	for _, forgotten := range []bool{false, true} {
		for _, inTime := range []bool{false, true} {
			d := newDriver()
			look := func() []*reprisev1.Job { return d.Query(&journalpb.Query{Kind: &journalpb.Query_Job{Job: 1}}).Jobs }
			d.change(t, submit("ada", "", program, nil))
			d.change(t, requests(model.CellOf(1, 0, int(look()[0].Lanes)), ended(reprisev1.JobState_JOB_STATE_SUCCEEDED, nil)))
			end := look()[0].EndEpoch
			for forgotten && len(look()) > 0 {
				d.seal(model.Time(time.Hour))
			}
			turn := func(revision uint64, hold bool) model.Input {
				a := &journalpb.Amendment{Job: 1, Revision: revision, Hold: hold, EndsFrom: end}
				return control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Amendment{Amendment: a}})
			}
			if move := moveHorizon(&journalpb.HorizonMove{Epoch: end}); inTime {
				d.apply(turn(1, true), move)
			} else {
				d.apply(move, turn(1, true))
			}
			if held := len(d.seal(ms).Amendments) > 0 || !forgotten && !grid.Expired(look()[0], end); held != inTime {
				t.Errorf("forgotten %t, in time %t: held %t", forgotten, inTime, held)
			}
			if d.change(t, turn(2, false)); inTime && d.horizon().ChangedEpoch != uint64(d.Epoch()) {
				t.Errorf("a release in epoch %d leaves nothing to collect: %v", d.Epoch(), d.horizon())
			}
		}
	}
}

func TestTheHorizonMovesOnlyForwardAndWithinTheRetention(t *testing.T) {
	d := newDriver()
	for range 9 {
		d.seal(ms)
	}
	then := int64(d.Time())
	d.seal(model.Time(time.Hour))
	want := func(epoch uint64, after *journalpb.HorizonMove) {
		t.Helper()
		if d.change(t, moveHorizon(after)); d.horizon().GetAt().GetEpoch() != epoch {
			t.Errorf("after %v, the horizon is %v", after, d.horizon())
		}
	}
	retain := func(period time.Duration) {
		standing := d.Query(&journalpb.Query{Kind: &journalpb.Query_Standing{Standing: &journalpb.Versions{Name: grid.RetentionName}}}).Standing
		retention := &journalpb.Control_Retention{Retention: &journalpb.Retention{Period: int64(period)}}
		d.change(t, control(journalSource, &journalpb.Control{Replaces: standing.Version, Kind: retention}))
	}
	want(0, &journalpb.HorizonMove{Epoch: 1000})
	want(5, &journalpb.HorizonMove{Epoch: 5})
	want(5, &journalpb.HorizonMove{Epoch: 4})
	unasked := &journalpb.HorizonMove{Epoch: 9, Time: then, ByRetention: true}
	want(5, unasked)
	retain(2 * time.Hour)
	want(5, unasked)
	retain(time.Hour)
	want(9, unasked)
}

package grid_test

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func quota(project string, allowance, period model.Time) model.Input {
	q := &journalpb.Quota{Project: project, Allowance: int64(allowance), Period: int64(period)}
	return control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Quota{Quota: q}})
}

func bookAt(id uint64, at, length model.Time) *journalpb.Request {
	request := book(id, "p/0", length)
	request.GetBook().At = int64(at)
	return request
}

// Ada holds an hour on day 10 and two on day 12, and has given up three on day 11.
func TestStatedTimeFollowsAChangedPeriod(t *testing.T) {
	const day = 24 * hour
	for name, c := range map[string]struct {
		before, after, changed model.Time
		// used has the hours that are charged on days 9 to 14.
		used [6]model.Time
	}{
		"shorter":                           {7 * day, day, day, [6]model.Time{0, 1, 0, 2, 0, 0}},
		"shorter, once their week has come": {7 * day, day, 8 * day, [6]model.Time{0, 1, 0, 2, 0, 0}},
		"shorter, within their own period":  {14 * day, day, day, [6]model.Time{0, 1, 0, 2, 0, 0}},
		"longer":                            {day, 7 * day, day, [6]model.Time{3, 3, 3, 3, 3, 0}},
		"longer, and no multiple":           {7 * day, 11 * day, 8 * day, [6]model.Time{1, 1, 2, 2, 2, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			d, ada := newDriver(), model.CellOf(1, 0, lanes)
			d.apply(agentStart(agentSource(1, 0), "p", 1), quota("ada", 6*hour, c.before), submit("ada", "", program, &reprisev1.JobSpec{}))
			d.apply(requests(ada, bookAt(1, 10*day+hour, hour), bookAt(2, 11*day+hour, 3*hour), bookAt(3, 12*day+hour, 2*hour)))
			d.seal(second)
			d.overlap = t
			d.apply(requests(ada, released(2)), quota("ada", 6*hour, c.after))
			d.seal(c.changed)
			for i, want := range c.used {
				d.reload(t)
				d.seal(model.Time(9+i)*day + second - d.now)
				if got := model.Time(d.Query(&journalpb.Query{Kind: &journalpb.Query_Usage{Usage: true}}).Usage[0].Used); got != want*hour {
					t.Errorf("on day %d, %d hours are charged instead of %d", 9+i, got/hour, want)
				}
			}
		})
	}
}

// The window starts at 1:40, and periods of 90 minutes put it in the second.
func TestStatedTimeFindsAPeriodThatIsNotWholeHours(t *testing.T) {
	d := newDriver()
	d.apply(agentStart(agentSource(1, 0), "p", 1), quota("ada", hour, hour), submit("ada", "", program, nil), requests(model.CellOf(1, 0, lanes), bookAt(1, 100*minute, minute)))
	d.seal(second)
	d.apply(quota("ada", hour, 90*minute))
	d.seal(second)
	for _, want := range []model.Time{0, minute} {
		d.seal(70 * minute)
		if got := model.Time(d.Query(&journalpb.Query{Kind: &journalpb.Query_Usage{Usage: true}}).Usage[0].Used); got != want {
			t.Errorf("after %d minutes, %d are charged", d.now/minute, got/minute)
		}
	}
}

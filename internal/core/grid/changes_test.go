package grid_test

import (
	"fmt"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// asked returns a change as one asks for it now, under the driver's rules.
func (d *driver) asked(target, name string, change *journalpb.Control) model.Input {
	if d.Rules().NamesWhatItReplaces() {
		change.Replaces = d.Query(&journalpb.Query{Kind: &journalpb.Query_Standing{Standing: &journalpb.Versions{Target: target, Name: name}}}).Standing.Version
	} else {
		change.SeenEpoch = uint64(d.Epoch())
	}
	return control(journalSource, change)
}

func (d *driver) quota(allowance int64) model.Input {
	return d.asked("", "lab", &journalpb.Control{Kind: &journalpb.Control_Quota{Quota: &journalpb.Quota{Project: "lab", Allowance: allowance}}})
}

func (d *driver) maintenance(target string, end model.Time) model.Input {
	window := &journalpb.Maintenance{RequestId: "repair", Device: target, End: int64(end)}
	return d.asked(target, "repair", &journalpb.Control{Kind: &journalpb.Control_Maintenance{Maintenance: window}})
}

// byEpochAndByVersion runs a test under the rules that ordered changes by epoch, and under the latest.
func byEpochAndByVersion(t *testing.T, test func(t *testing.T, newDriver func() *driver)) {
	for _, semantics := range []uint32{3, model.Semantics} {
		t.Run(fmt.Sprint(semantics), func(t *testing.T) {
			test(t, func() *driver { return &driver{Grid: grid.New(), semantics: semantics} })
		})
	}
}

// change makes changes take effect, and returns the lab's allowance afterwards, or -1.
func (d *driver) change(t *testing.T, changes ...model.Input) int64 {
	d.apply(changes...)
	d.seal(ms)
	d.reload(t)
	for _, usage := range d.Query(&journalpb.Query{Kind: &journalpb.Query_Usage{}}).Usage {
		return usage.Quota.Allowance
	}
	return -1
}

func TestALateAttemptNeverUndoesALaterQuota(t *testing.T) {
	byEpochAndByVersion(t, func(t *testing.T, newDriver func() *driver) {
		for _, later := range []int64{9, -1} {
			d := newDriver()
			d.seal(ms)
			repeated, failed := d.quota(900), d.quota(800)
			d.change(t, repeated)
			if got := d.change(t, d.quota(later), repeated, failed); got != later {
				t.Errorf("the allowance is %d, want %d", got, later)
			}
			for range grid.ChangeLife {
				d.seal(ms)
			}
			if d.seal(minute); d.change(t, repeated) != later {
				t.Errorf("a very old attempt has undone %d", later)
			}
		}
	})
}

func TestRepeatsOfChangesThatWereAskedForTogetherDoNothing(t *testing.T) {
	byEpochAndByVersion(t, func(t *testing.T, newDriver func() *driver) {
		d := newDriver()
		d.seal(ms)
		one, other := d.quota(1), d.quota(2)
		if stands := d.change(t, one, other); d.change(t, one) != stands || d.change(t, other) != stands {
			t.Errorf("%d did not stand", stands)
		}
	})
}

func TestALateAttemptNeverUndoesLaterMaintenance(t *testing.T) {
	byEpochAndByVersion(t, func(t *testing.T, newDriver func() *driver) {
		for _, c := range []struct {
			added, removed string
			closed         [2]bool
		}{{"p/0", "p/0", [2]bool{}}, {"p/0", "p", [2]bool{}}, {"p", "p/0", [2]bool{false, true}}, {"p/1", "p/0", [2]bool{false, true}}} {
			d := newDriver()
			d.change(t, agentStart(agentSource(1, 0), "p", 2), submit("ada", "", program, nil))
			if d.Rules().NamesWhatItReplaces() && c.added == "p" {
				c.closed = [2]bool{} // It is refused whole, where it used to spare only the device.
			}
			late := d.maintenance(c.added, hour)
			d.seal(ms)
			d.change(t, d.maintenance(c.removed, 0))
			d.apply(late, requests(cellOf(1, 0), book(1, "p/0", ms), book(2, "p/1", ms)))
			for _, decision := range decisionsOf(t, d.seal(ms).Decisions[0]) {
				if g := decision.GetGranted(); g != nil && model.Time(g.Start) >= hour != c.closed[g.Id-1] {
					t.Errorf("%+v: got %v", c, g)
				}
			}
		}
	})
}

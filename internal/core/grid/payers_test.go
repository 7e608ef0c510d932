package grid_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// The job's owner moves from chem to bio between its two windows.
func TestAStarvedWindowIsRefundedToTheProjectThatPaid(t *testing.T) {
	d := newDriver()
	for _, epoch := range []string{
		`agent 1 provides p 1; journal quota{project:"chem" members:"ada" allowance:100s}; submit ada`,
		`cell 1 book{id:1 device:"p/0" duration:20s at:1s}`,
		`journal quota{project:"chem" members:"bob" allowance:100s}; journal quota{project:"bio" members:"ada" allowance:100s}`,
		`cell 1 book{id:2 device:"p/0" duration:30s at:1h}`,
		`21s`,
		`cell 1 starved{device:"p/0" lost:20s id:1}`,
	} {
		playEpoch(t, d, epoch)
	}
	want := map[string]time.Duration{"bio": 30 * time.Second, "chem": 0}
	for _, usage := range d.Query(parse(t, "usage:true", new(journalpb.Query))).Usage {
		if project, used := usage.Quota.Project, time.Duration(usage.Used); used != want[project] {
			t.Errorf("%s has used %v, want %v", project, used, want[project])
		}
	}
}

func TestAStallThatTheAgentAndTheCellBothReportIsRefundedOnce(t *testing.T) {
	d := newDriver()
	playEpoch(t, d, `agent 1 provides p 1; journal quota{project:"chem" members:"ada" allowance:100s}; submit ada`)
	for _, step := range []struct {
		epoch string
		used  time.Duration
	}{
		{`cell 1 book{id:1 device:"p/0" duration:20s at:1s}`, 20},
		{`3s`, 20},
		{`cell 1 paused{device:"p/0" id:1 at:3s end:21s}`, 20},
		{`7s`, 20},
		{`cell 1 pause_ended{id:1 at:4s}`, 20},
		{`cell 1 paused{device:"p/0" id:1 at:5s end:21s}`, 20},
		{`2s`, 20},
		{`cell 1 pause_ended{id:1 at:12s}`, 15},
		{`cell 1 pause_ended{id:1 at:12s}`, 15},
		{`agent 1 heard{held_up{cell:` + fmt.Sprint(uint64(model.CellOf(1, 0, lanes))) + ` id:1 lost:6s end:10s stalled:true}}`, 14},
		{`7s`, 14},
		{`cell 1 paused{device:"p/0" id:1 at:13s end:21s}`, 14},
		{`cell 1 pause_ended{id:1 at:15s}`, 12}, // Commands have run since.
	} {
		playEpoch(t, d, step.epoch)
		if used := time.Duration(d.Query(parse(t, "usage:true", new(journalpb.Query))).Usage[0].Used); used.Round(time.Second)/time.Second != step.used {
			t.Errorf("after %s, %v are used, want %d s", step.epoch, used, step.used)
		}
	}
}

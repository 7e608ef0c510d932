package grid_test

import (
	"fmt"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestACancelledScheduleWithdrawsItsStaleMemberToo(t *testing.T) {
	for _, cancelled := range []bool{false, true} {
		p := newPlanner(t)
		p.step(planned("ada", &reprisev1.JobSpec{Schedule: &reprisev1.Timetable{GraceSeconds: 1}}))
		p.stalled = true
		p.after(1000 * ms)
		p.want("started", p.started(), []int{2})
		if cancelled {
			p.step(cancels(1))
		}
		for range 20 {
			p.after(1000 * ms)
		}
		p.want(fmt.Sprintf("the member past its grace (schedule cancelled: %t)", cancelled), p.jobs[2].State, reprisev1.JobState_JOB_STATE_CANCELLING)
	}
}

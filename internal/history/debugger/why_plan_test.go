package debugger_test

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/timetable"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/starts"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestWhySaysThatAScheduleWithdrewAMember(t *testing.T) {
	p, spec := newPast(t), &reprisev1.JobSpec{Schedule: &reprisev1.Timetable{Cron: "* * * * * *"}}
	program, _, err := cell.CompileUnder(p.Rules, "job.star", []byte(idle))
	p.must(err)
	times, err := timetable.Compile(spec.Schedule.Cron, "UTC", time.Unix(0, int64(p.Now())))
	p.must(err)
	p.Control(&journalpb.Control{Kind: &journalpb.Control_Submit{Submit: &journalpb.Submit{
		Owner: "ada", Spec: spec, ProgramHash: starts.ProgramHash(program), Program: program, Plan: &journalpb.Plan{Times: times},
	}}})
	p.Lateness = 1
	p.Run(700)
	p.Lateness = 0
	p.Run(10)
	p.wantChain(p.why(2, new(reprisev1.WhyRequest)), "input", "job: cancelled", "cancel: its schedule withdrew it")
}

package sim

import (
	"context"
	_ "embed"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/timetable"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/core/study"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/rederive"
	"github.com/reprise-grid/reprise/internal/replay/evidence"
)

//go:embed study.star
var studySource []byte

var studyProgram = compiled("study.star", studySource)

// firstStudySeed is past every seed that a test has pinned, so those keep their runs.
const firstStudySeed = 10_000

// studies reports whether this run also has an array, a job that waits for it, a schedule, and a service with a caller whose calls fail.
func (w *world) studies() bool {
	return w.seed >= firstStudySeed && w.seed%7 < 2 && w.rules.Version() >= rules.Previous().Version()
}

// submitStudy submits the next of those five, once the one before has its id.
func (c *client) submitStudy() {
	spec, plan := &reprisev1.JobSpec{OnFault: reprisev1.OnFault_ON_FAULT_ABORT, ReadableBy: []string{"owner-a", "owner-b"}}, new(journalpb.Plan)
	switch {
	case len(c.study) == 0:
		var items []string
		for range 12 {
			items = append(items, fmt.Sprintf(`{"device":%q}`, deviceName(c.env.Rand().IntN(providers), 0)))
		}
		spec.Array, plan.Items = &reprisev1.Array{Size: uint32(len(items)), AtOnce: 3, Retries: 1}, strings.Join(items, "\n")
	case len(c.study) == 5 || c.study[len(c.study)-1].job == nil:
		return
	case len(c.study) == 1:
		spec.After, spec.AfterAny, plan.Given = []uint64{c.study[0].job.Id}, true, []*journalpb.Given{{}}
	case len(c.study) == 3:
		spec.Serves, spec.Allow, spec.ArgsJson, plan = "fussy", []string{"*"}, `{"role":"serve"}`, nil
	case len(c.study) == 4:
		spec.Links, spec.ArgsJson, plan = []string{"fussy"}, `{"role":"pester"}`, nil
	default:
		spec.Schedule = &reprisev1.Timetable{Cron: "* * * * * *", TimeZone: "UTC", GraceSeconds: 1}
		plan.Times, _ = timetable.Compile(spec.Schedule.Cron, spec.Schedule.TimeZone, time.Unix(0, int64(c.now()))) // Both are valid.
	}
	compiled := c.world.program(studyProgram, "study.star", studySource)
	c.submitProgram(&journalpb.Submit{Program: compiled.Program, ProgramHash: compiled.ProgramHash, Plan: plan}, spec)
	c.study, c.spared = append(c.study, c.jobs[len(c.jobs)-1]), append(c.spared, c.jobs[len(c.jobs)-1])
}

// checkStudy demands that each result which a job took is its source's, with that job's faults, that a schedule accounts for every second,
// and that no member which it has withdrawn gets to the end of its program.
func (w *world) checkStudy(p *past) {
	jobs, began := map[uint64]*reprisev1.Job{}, map[uint64]rules.Set{}
	err := rederive.Grid(context.Background(), &source{past: p}, 1, p.head.Chained, func(seal model.Seal, outcome *grid.Outcome) error {
		for _, job := range outcome.Jobs {
			if earlier := jobs[job.Id]; earlier == nil {
				began[job.Id] = rules.Of(seal)
			} else if earlier.Error == grid.Withdrawal && earlier.EndEpoch == 0 && job.EndEpoch != 0 && began[job.Id].HoldsScheduledMembers() {
				if w.result.Coverage.Withdrawn++; job.State != reprisev1.JobState_JOB_STATE_CANCELLED {
					w.violated(Delivery, "job %d was withdrawn, and yet is %v", job.Id, job.State)
				}
			}
			if jobs[job.Id] = job; job.Members.GetNext() != nil {
				w.checkSeconds(job)
			}
		}
		return nil
	})
	if err != nil {
		w.violated(Replay, "deriving the study: %v", err)
	}
	for _, id := range slices.Sorted(maps.Keys(jobs)) {
		job, results := jobs[id], evidence.ResultsTaken(jobs[id])
		if began[id].UndoesFailedCalls() && (job.Spec.Serves == "fussy" || slices.Contains(job.Spec.Links, "fussy")) {
			w.checkFailedCalls(job)
		}
		for i, from := range study.Sources(job) {
			if source := jobs[from]; from == 0 {
				continue
			} else if source.GetIndex() != uint64(i) || source.GetResult().GetJson() != results[i] {
				w.violated(Delivery, "job %d took %s as result %d, from %v", id, results[i], i, source)
			} else if slices.ContainsFunc(source.Faults, func(fault uint64) bool {
				return !slices.Contains(job.Faults, fault) && (began[from].PassesOnLateFaults() || p.changedBy(fault, source))
			}) {
				w.violated(Containment, "job %d has the faults %v, and took a result from job %d, which has %v", id, job.Faults, from, source.Faults)
			}
			w.result.Coverage.Taken++
		}
	}
}

// checkFailedCalls demands that a call which fails neither ends its service nor leaves a trace in later answers.
func (w *world) checkFailedCalls(job *reprisev1.Job) {
	if job.State == reprisev1.JobState_JOB_STATE_FAILED {
		w.violated(Containment, "a failed call has failed job %d: %s", job.Id, job.Error)
	}
	undone, _ := strconv.Atoi(job.Result.GetJson()) // Only the caller returns a number.
	w.result.Coverage.Undone += undone
}

// checkSeconds allows for one job that is due, and has yet to start.
func (w *world) checkSeconds(schedule *reprisev1.Job) {
	m := schedule.Members
	passed, told := m.Next.Seconds-schedule.SubmittedAt.Seconds-1, int64(m.Running+m.Succeeded+m.Failed+m.Missed)
	if w.result.Coverage.Scheduled = int(told); told != passed && told != passed-1 || m.Running > 1 {
		w.violated(Delivery, "after %d of its times, a schedule shows %v", passed, m)
	}
}

// changedBy reports whether a fault arose while a job ran. Earlier rules pass on no other.
func (p *past) changedBy(fault uint64, job *reprisev1.Job) bool {
	return slices.ContainsFunc(p.faults, func(f *reprisev1.Fault) bool { return f.Id == fault && f.Epoch < job.EndEpoch })
}

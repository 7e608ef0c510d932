package rerun_test

import (
	"fmt"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/replay/rerun"
)

// slowToEnd runs a job whose parts hear late of each other's ends.
func (l lab) slowToEnd(source string, parts uint32) *reprisev1.Job {
	id := l.submit(source, &reprisev1.JobSpec{Parts: parts})
	l.Run(5)
	l.Lateness = 1
	l.Run(15)
	l.Lateness = 0
	return l.wait(id)
}

func TestPartZeroMayReturnBeforeItHearsOfAFailure(t *testing.T) {
	const source = `
def main(args):
    sleep(0.1 if part() else 0.13)
    return fail("oops") if part() else "done"
`
	underAllRules(t, func(l lab) { l.wantSame(l.slowToEnd(source, 2), source) })
}

func TestOfSeveralFailuresARerunShowsTheJobs(t *testing.T) {
	const source = `
def main(args):
    sleep(0.1 + 0.01 * ((part() + job()) % 3 // TIED))
    fail("in part %d" % part())
`
	underAllRules(t, func(l lab) {
		for _, tied := range []string{"2", "2", "2", "1", "1", "1"} {
			source := l.changed(source, "TIED", tied)
			job := l.slowToEnd(source, 3)
			// The rerun's file has another name.
			const tail = len("in part 0")
			if got := l.rerun(job, source); got.State != rerun.Failed || got.Error[len(got.Error)-tail:] != job.Error[len(job.Error)-tail:] {
				t.Errorf("the rerun %s with %q, and the job with %q", got.State, got.Error, job.Error)
			}
		}
	})
}

func TestARepairedProgramIsNotEndedByItsJobsFailure(t *testing.T) {
	const source = `
def main(args):
    if part() == 0:
        return recv().value
    sleep(0.1)
    fail("oops")
    sleep(1)
    send(0, "done")
`
	underAllRules(t, func(l lab) {
		job := l.wait(l.submit(source, &reprisev1.JobSpec{Parts: 2}))
		if got := l.rerun(job, l.changed(source, `fail("oops")`, "pass")); got.Result.GetJson() != `"done"` {
			t.Errorf("the rerun %s with %s (%s)", got.State, got.Result.GetJson(), got.Error)
		}
	})
}

func TestTheOtherPartsOfAFailedRerunEmitAsTheyExit(t *testing.T) {
	const source = `
def main(args):
    at_exit(lambda: emit("left", part()))
    sleep(0.1 if part() == 1 else 10)
    fail("oops")
`
	underAllRules(t, func(l lab) {
		job := l.wait(l.submit(source, &reprisev1.JobSpec{Parts: 3}))
		for _, seconds := range []float64{0.1, 0.05, 1} {
			if got := l.rerun(job, l.changed(source, "0.1", fmt.Sprint(seconds))); got.State != rerun.Failed || len(got.Telemetry) != 3 {
				t.Errorf("after %v s the rerun %s, and emits %v", seconds, got.State, got.Telemetry)
			}
		}
	})
}

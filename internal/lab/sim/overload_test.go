package sim

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

const computing = `
def main(args):
    sleep(1.5)
    for i in range(1000000):
        pass
`

// endsUnderCeilings reports whether a job that computes ends in time on three workers,
// of which the first few ask for almost no pace, and the last few are dead.
func endsUnderCeilings(asking, dead int) bool {
	w := calmWorld(0, func(w *world) bool { return len(w.workers) == 3 && w.rules.PacesCells() })
	w.client.submitProgram(compileUnder(w.rules, "computing.star", []byte(computing)), &reprisev1.JobSpec{})
	j := w.client.jobs[len(w.client.jobs)-1]
	for _, worker := range w.workers[3-dead:] {
		worker.Kill()
	}
	w.net.Run(500 * time.Millisecond)
	for _, worker := range w.workers[:asking] {
		for _, node := range w.topology.Nodes {
			askCeiling(worker, model.NodeID(node.Id), j.job, 1)
		}
	}
	w.net.Run(2 * time.Second)
	return j.job.State == reprisev1.JobState_JOB_STATE_SUCCEEDED
}

func TestOneWorkersCeilingDoesNotSlowTwoOtherCopies(t *testing.T) {
	t.Parallel()
	if !endsUnderCeilings(1, 0) {
		t.Error("one worker has slowed the job")
	}
}

func TestACeilingHoldsIfNoTwoCopiesAreFaster(t *testing.T) {
	t.Parallel()
	if !endsUnderCeilings(0, 1) {
		t.Fatal("the job does not end even without a ceiling")
	}
	if endsUnderCeilings(2, 0) {
		t.Error("two workers of three could not slow the job")
	}
	if endsUnderCeilings(1, 1) {
		t.Error("one of the two workers that are left could not slow the job")
	}
}

package sim

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// After the stop, the grid has let go the request id of the job that had ended.
func TestASubmissionRepeatedAfterALongStopMakesNoSecondJob(t *testing.T) {
	t.Parallel()
	w := restartedAhead(nil, true)
	w.calm = false
	w.start()
	w.net.Run(time.Second + time.Millisecond)
	w.client.submit(&reprisev1.JobSpec{Serves: "another", ArgsJson: `{"service": true}`})
	ended, waiting := w.client.jobs[0], w.client.jobs[1]
	if !final(ended.job) {
		t.Fatalf("before the stop, the job is %s", ended.job.GetState())
	}
	w.net.Run(4 * time.Second)
	w.client.trySubmission(ended)
	w.client.send(ended.submits[0].Input, 0) // as from a gateway that was paused
	if w.net.Run(time.Second); w.settle() {
		w.check()
	}
	if len(w.result.Violations) > 0 {
		t.Fatal(w.result.Violations)
	}
	if len(waiting.submits) < 2 {
		t.Error("the submission that waited through the stop was not made again")
	}
}

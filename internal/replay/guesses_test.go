package replay_test

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

func TestWhatIfStatesNoEndThatRestsOnWhatTheFaultCaused(t *testing.T) {
	const running, succeeded = reprisev1.JobState_JOB_STATE_RUNNING, reprisev1.JobState_JOB_STATE_SUCCEEDED
	j := journaltest.New(35, 1)
	j.StartAgent("p", reprisev1.Domain_DOMAIN_QUANTUM, 3)
	abort := func(group string) *reprisev1.JobSpec {
		return &reprisev1.JobSpec{OnFault: reprisev1.OnFault_ON_FAULT_ABORT, Group: group}
	}
	group := &reprisev1.JobSpec{OnFault: reprisev1.OnFault_ON_FAULT_ABORT_OWNER, Group: "g"}
	want := map[model.JobID]reprisev1.JobState{
		submitMain(t, j, "book('p/0', 50.0)\n  sleep(0.6)", abort("")):                           succeeded,
		submitMain(t, j, "w = book('p/1', 0.8)\n  sleep(0.5)\n  fail(run(w, 'x').error)", group): running,
		submitMain(t, j, "recv()", group):                                                        running,
	}
	told := submitMain(t, j, "book('p/2', 50.0)\n  fail(recv(kind = 'client').value)", abort(""))
	want[told] = running
	submitMain(t, j, "recv()", new(reprisev1.JobSpec))
	j.Run(30)
	j.Fail("p/0", "p/1", "p/2")
	j.Run(10)
	j.Send(told, 0, model.Item{Payload: []byte("the device is down")})
	j.Run(200)
	for _, test := range bothTests {
		c := whatIf(t, j, firstFault(j), test)
		for job, state := range want {
			if test == replay.KeepCrossings {
				state = running
			}
			if got := c.StateWithout(job); got != state {
				t.Errorf("test %d: job %d would be %v, want %v", test, job, got, state)
			}
		}
	}
}

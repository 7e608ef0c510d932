package sim

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// stoppedBeforeLeases returns a cluster under semantics 2 whose only job runs operate. Its journal
// nodes stop after 2 s and all other machines after 7 s, and the power is back an hour later, with this release.
func stoppedBeforeLeases(t *testing.T, operate string) *world {
	const stop = time.Hour
	w := cast(0, nil)
	w.calm = false
	var err error
	if w.rules, err = rules.For(2); err != nil {
		t.Fatal(err)
	}
	program, hash, err := cell.CompileUnder(w.rules, "stopped.star", []byte(operate+`
def main(args):
    spawn(operate, domain = "quantum", watch = True)
    recv(kind = "exit")
`))
	if err != nil {
		t.Fatal(err)
	}
	w.net.After(500*time.Millisecond, func() {
		w.client.submitProgram(&journalpb.Submit{Program: program, ProgramHash: hash}, &reprisev1.JobSpec{})
		w.client.jobs[len(w.client.jobs)-1].ending = true
	})
	w.net.After(2*time.Second, func() {
		for _, m := range w.journals {
			m.Crash()
		}
	})
	w.net.After(7*time.Second, func() {
		w.rules = rules.Latest()
		for _, n := range w.machines() {
			n.Crash()
			w.net.After(stop, n.Start)
		}
	})
	w.start()
	w.net.Run(stop + 90*time.Second)
	return w
}

func TestBeforeLeasesALongStopOpensNoWindowTwice(t *testing.T) {
	t.Parallel()
	w := stoppedBeforeLeases(t, `
def operate():
    first = now() + 1
    for i in range(40):
        run(book("p0/q1", 0.09, at = first + 0.1 * i, wait = False), "once", wait = False)
    sleep(10)
`)
	if len(w.devices.runs) == 0 || len(w.result.Violations) > 0 {
		t.Errorf("%d commands ran; violations: %v", len(w.devices.runs), w.result.Violations)
	}
}

func TestBeforeLeasesALongStopLeavesNoCommandWaiting(t *testing.T) {
	t.Parallel()
	w := stoppedBeforeLeases(t, `
def operate():
    run(book("p0/q1", 7200, at = now() + 1800), "once")
`)
	if state := w.client.jobs[len(w.client.jobs)-1].job.State; state != reprisev1.JobState_JOB_STATE_SUCCEEDED {
		t.Errorf("the job is %v", state)
	}
}

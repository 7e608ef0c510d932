package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

const shortWindows = `
def main(args):
    spawn(operate, args, domain = "quantum", watch = True)
    return recv(kind = "exit").value

def operate(args):
    outcomes = ""
    for _ in range(60):
        window = book(args["device"], 0.15)
        outcomes += "." if window.ok and run(window, "step").ok else "X"
        release(window)
        sleep(0.1)
    return outcomes
`

// The worker is too quick to be replaced, but a command that waited for it would miss its window.
func TestASlowTwinCostsOnlyAFewShortWindows(t *testing.T) {
	t.Parallel()
	for worker := range 3 {
		t.Run(fmt.Sprint("worker ", worker+1), func(t *testing.T) {
			t.Parallel()
			w := newWorld(1, nil)
			w.calm, w.linger = true, 25*time.Second
			program := compiled("short.star", []byte(shortWindows))()
			w.net.After(time.Second, func() {
				w.healed = true // so no device fails
				for i := range providers * devicesPerProvider {
					device := deviceName(i/devicesPerProvider, i%devicesPerProvider)
					w.client.submitProgram(program, &reprisev1.JobSpec{Parts: 1, ArgsJson: fmt.Sprintf(`{"device":%q}`, device)})
					w.client.spared = append(w.client.spared, w.client.jobs[len(w.client.jobs)-1])
				}
			})
			w.net.After(6*time.Second, func() {
				for _, m := range w.journals {
					w.net.SetRoute(w.workers[worker].ID(), m.ID(), simnet.Conditions{Latency: 200 * time.Millisecond})
				}
			})
			if violations := w.run().Violations; len(violations) > 0 {
				t.Fatal(violations)
			}
			for _, j := range w.client.spared {
				if outcomes := j.job.Result.GetJson(); strings.Count(outcomes, ".") < 55 {
					t.Errorf("job %d is %s, and lost the windows marked X: %s", j.job.Id, j.job.State, outcomes)
				}
			}
		})
	}
}

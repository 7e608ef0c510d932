package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/test/knownbug"
)

var bookingJob = compiled("booking.star", []byte(`
def operate(start, length):
    run(book("p0/q1", length, at = now() + start), "once")

def main(args):
    spawn(operate, args["start"], args["length"], domain = "quantum", watch = True)
    recv(kind = "exit")
`))

// After a true stop with a booking in it, logical time goes on from its last seal for a while, and then jumps.
func TestNoCommandIsLeftWaitingAfterALongStop(t *testing.T) {
	const stop = 6 * time.Minute
	for name, c := range map[string]struct {
		start, length, runs int
		agentSurvives       bool
	}{
		"time jumps into its window":                 {100, 1000, 1, false},
		"time jumps over its window":                 {100, 10, 0, false},
		"its agent's time steps back and then jumps": {100, 1000, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := cast(0, nil)
			w.calm = false
			w.net.After(500*time.Millisecond, func() {
				w.client.submitProgram(bookingJob(), &reprisev1.JobSpec{ArgsJson: fmt.Sprintf(`{"start": %d, "length": %d}`, c.start, c.length)})
				w.client.jobs[len(w.client.jobs)-1].ending = true
			})
			w.net.After(1500*time.Millisecond, func() {
				for _, n := range w.machines() {
					if !c.agentSurvives || n != w.agents[0] {
						n.Crash()
						w.net.After(stop, n.Start)
					}
				}
			})
			w.start()
			w.net.Run(stop + 45*time.Second)
			state := w.client.jobs[len(w.client.jobs)-1].job.State
			if state != reprisev1.JobState_JOB_STATE_SUCCEEDED || len(w.devices.runs) != c.runs || len(w.result.Violations) > 0 {
				t.Errorf("the job is %v, and %d commands ran; violations: %v", state, len(w.devices.runs), w.result.Violations)
			}
		})
	}
}

// ranAhead returns how many commands run in the first seconds after a start with clocks that are ten days ahead. Whether those are right reaches no node.
func ranAhead(trueStop bool) int {
	w := restartedAhead(map[time.Duration]string{500: "queues"}, trueStop)
	w.start()
	w.net.Run(4 * time.Second)
	return len(w.devices.runs)
}

func TestWindowsRunWhileAStartsClocksAreStillWrong(t *testing.T) {
	t.Parallel()
	if ranAhead(false) == 0 {
		t.Error("no command ran")
	}
}

func TestNoWindowRunsLateAfterATrueStop(t *testing.T) {
	knownbug.Fails(t, `commands ran ten days late`)
	if ran := ranAhead(true); ran > 0 {
		t.Errorf("%d commands ran ten days late", ran)
	}
}

func TestPromisesHoldThroughAPowerCutWithClocksAnHourAhead(t *testing.T) {
	t.Parallel()
	for seed, at := range []time.Duration{150 * time.Millisecond, time.Second} {
		w := newWorld(uint64(seed), nil)
		w.calm, w.faultsEnd, w.clocks.believable = true, 4*time.Second, true
		w.net.After(at, func() {
			_, restore := w.powerCut()
			w.setClocks(time.Hour, w.machines())
			w.net.After(100*time.Millisecond, restore)
		})
		w.net.After(4*time.Second, func() { w.setClocks(0, w.machines()) })
		if mustKeepPromises(t, w); seed == 0 && w.clocks.skipped == 0 {
			t.Error("nothing was booked yet, and still the clocks were not believed")
		}
	}
}

package sim

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
	"github.com/reprise-grid/reprise/test/tier"
)

const callingLoop = `
def main(args):
    waits = []
    end = now() + 9
    while now() < end:
        began = now()
        for _ in range(3):
            answer = call("calibration", "abc")
            if not answer.ok:
                fail(answer.error)
        waits.append(now() - began)
        sleep(0.05)
    return waits
`

// mustDelayNoRoute runs routes of six hops, each of which meets all three workers. In a calm cluster, the longest takes about 30 ms.
func mustDelayNoRoute(t *testing.T, w *world) {
	t.Helper()
	const longest = 0.05
	w.calm, w.crew, w.linger = true, max(3, w.crew), 8*time.Second
	program := compiled("calling.star", []byte(callingLoop))()
	w.net.After(time.Second, func() {
		for range 4 {
			w.client.submitProgram(program, &reprisev1.JobSpec{Parts: 1, Links: []string{"calibration"}})
			w.client.spared = append(w.client.spared, w.client.jobs[len(w.client.jobs)-1])
		}
	})
	mustKeepPromises(t, w)
	for _, j := range w.client.spared {
		var waits []float64
		if err := json.Unmarshal([]byte(j.job.Result.GetJson()), &waits); err != nil || len(waits) < 100 {
			t.Fatalf("job %d is %s: %v", j.job.Id, j.job.State, j.job)
		}
		if waits = slices.DeleteFunc(waits, func(wait float64) bool { return wait < longest }); len(waits) > 0 {
			t.Errorf("the long routes of job %d took %.2f s", j.job.Id, waits)
		}
	}
}

func TestOneSlowOrDeadWorkerOfThreeDelaysNoRoute(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for name, hamper := range map[string]func(*world, *simnet.Node){
		"30 ms slow":  func(_ *world, n *simnet.Node) { n.SendDelay = 30 * time.Millisecond },
		"200 ms slow": func(_ *world, n *simnet.Node) { n.SendDelay = 200 * time.Millisecond },
		"paused":      func(w *world, n *simnet.Node) { n.Pause(); w.net.After(3*time.Second, n.Resume) },
		"killed":      func(w *world, n *simnet.Node) { n.Crash(); w.net.After(3*time.Second, n.Start) },
	} {
		for worker := range 3 {
			t.Run(fmt.Sprint(name, " ", worker+1), func(t *testing.T) {
				t.Parallel()
				w := newWorld(1, nil)
				w.net.After(5*time.Second, func() { hamper(w, w.workers[worker]) })
				mustDelayNoRoute(t, w)
			})
		}
	}
}

func TestALateWorkerIsReplacedBeforeItsTwinDies(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, delay := range []time.Duration{70 * time.Millisecond, 200 * time.Millisecond} {
		w, running := newWorld(1, nil), []model.NodeID{}
		w.crew = 10
		w.tamper = append(w.tamper, func(from, to actor.Addr, msg any) bool {
			m, _ := msg.(*meshpb.Assignments)
			if from.Port == actor.LanePort(1) && w.net.Now() > 2*time.Second && len(m.GetShards()) == model.ShardsPerLane && !slices.Contains(running, to.Node) {
				running = append(running, to.Node)
			}
			return true
		})
		w.net.After(3*time.Second, func() { w.net.Node(running[0]).SendDelay = delay })
		w.net.After(8*time.Second, func() { w.net.Node(running[1]).Crash() })
		mustDelayNoRoute(t, w)
	}
}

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
func TestASlowWorkerCostsNoShortWindow(t *testing.T) {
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
				if outcomes := j.job.Result.GetJson(); strings.Count(outcomes, ".") < 60 {
					t.Errorf("job %d is %s, and lost the windows marked X: %s", j.job.Id, j.job.State, outcomes)
				}
			}
		})
	}
}

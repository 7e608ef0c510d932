package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const steadyCommands = 40

// chainedJob waits for each command's outcome, so any stall of its route idles its window.
var chainedJob = fmt.Appendf(nil, `
def operate():
    window = book("p0/q1", 20)
    sleep(1)
    for _ in range(%d):
        run(window, "once")
        sleep(0.05)

def main(args):
    spawn(operate, domain = "quantum", watch = True)
    recv(kind = "exit")
`, steadyCommands)

// steadyWorld has no faults, and only that job, whose first command comes after about 1.5 s.
func steadyWorld(under rules.Set) *world {
	w := cast(0, nil)
	w.rules = under
	w.net.After(500*time.Millisecond, func() {
		w.client.submitProgram(compileUnder(under, "steady.star", chainedJob), new(reprisev1.JobSpec))
		w.client.jobs[len(w.client.jobs)-1].ending = true
	})
	return w
}

func TestACommandThatOneWorkerHoldsRunsOnceASecondIsBack(t *testing.T) {
	t.Parallel()
	const from, until = 1200 * time.Millisecond, 3 * time.Second
	for lone := 1; lone <= 3; lone++ {
		w, early := steadyWorld(rules.Latest()), -1
		w.drop(func(sender, to actor.Addr, _ any) bool {
			isCut := func(node model.NodeID) bool { return node.Role() == model.Worker && node.Number() != lone }
			return sender.Node != to.Node && (isCut(sender.Node) || isCut(to.Node)) && w.net.Now() >= from && w.net.Now() < until
		})
		w.net.After(until, func() { early = len(w.devices.runs) })
		if mustKeepPromises(t, w); early != 0 || len(w.devices.runs) != steadyCommands {
			t.Errorf("%d commands ran with worker %d alone, and %d of %d in all", early, lone, len(w.devices.runs), steadyCommands)
		}
	}
}

// On real processes, a busy machine can stretch a failover until it is refunded.
func TestOneNodesDeathDuringAnUpgradeCostsAWindowNoRefund(t *testing.T) {
	t.Parallel()
	for victim := range 6 {
		w := steadyWorld(rules.Previous())
		w.net.After(2*time.Second, func() {
			node := w.workers[victim%3]
			if victim >= 3 {
				node = w.journals[victim%3].Node
			}
			node.Kill()
			w.net.After(3*time.Second, node.Start)
		})
		if p := mustKeepPromises(t, w); len(p.faults) > 0 || len(w.devices.runs) != steadyCommands {
			t.Errorf("victim %d: %d of %d commands ran, and the faults are %v", victim, len(w.devices.runs), steadyCommands, p.faults)
		}
	}
}

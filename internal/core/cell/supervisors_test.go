package cell_test

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// Every other task fails once. The first supervisor is like all later ones, and still has only its own one restart.
const supervisedTasks = `
def task(fails):
    sleep(0)
    if fails:
        recv(timeout = 0) and fail("as told")

def under(s, failures):
    p = spawn(task, failures > 0, supervisor = s, watch = True)
    for _ in range(failures):
        send(p, None)
    return p

def main(args):
    first = supervisor(restarts = 1, within = 1.5)
    for round in range(40):
        for i in range(500):
            under(supervisor(restarts = 1, within = 1.5), 1 if i % 2 == 0 else 0)
        for i in range(500):
            recv(kind = "exit")
        sleep(1)
    emit("done", 1)
    under(first, 2)
    sleep(5)
`

func TestASupervisorForEachTaskTakesNoMemory(t *testing.T) {
	l := newLane(t)
	l.semantics, l.checkpoint = model.Semantics, true
	l.mark(0)
	l.decide(job1, startUnder(t, model.Semantics, supervisedTasks, &reprisev1.JobSpec{MemoryMib: 1}))
	for range 200 {
		l.end()
		l.restore()
		l.mark(time.Second)
	}
	l.end()
	var last []*reprisev1.Escalation
	done := false
	for _, b := range l.sortedBlocks() {
		for _, r := range decode(t, b) {
			if done = done || r.GetTelemetry() != nil; done && r.GetEscalation() != nil {
				last = append(last, r.GetEscalation())
			}
		}
	}
	if len(last) < 2 || last[0].Action != reprisev1.Action_ACTION_RESTART || last[0].Supervisor != 1 || last[1].Action != reprisev1.Action_ACTION_TERMINATE {
		t.Errorf("all tasks have run: %v; and then came %v", done, last)
	}
}

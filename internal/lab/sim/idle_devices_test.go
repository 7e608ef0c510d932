package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// A long pause stands for a client that goes on only once it has the last outcome, so that its next command is not late.
var pausingJob = compiled("pausing.star", []byte(`
def operate(pause, pause_at):
    window = book("p0/q1", 12)
    while run(window, "again").ok:
        sleep(pause if pause_at < now() and now() < pause_at + 1 else 0.1)

def main(args):
    spawn(operate, args["pause"], args["at"], domain = "quantum", watch = True)
    recv(kind = "exit")
`))

// Each stall lasts 6 s, and the window goes on for 4 s after it.
func TestAStallInsideAWindowIsToldWithItsLength(t *testing.T) {
	t.Parallel()
	workers := func(_, to actor.Addr, msg any) bool {
		_, feed := msg.(*meshpb.Feed)
		return feed && to.Node.Role() == model.Worker
	}
	lane := func(from, to actor.Addr, _ any) bool {
		return ofDataLane(from) && ofDataLane(to) && from.Node != to.Node
	}
	requests := func(from, to actor.Addr, msg any) bool {
		_, offer := msg.(*meshpb.Offer)
		return offer && ofDataLane(from) && !ofDataLane(to)
	}
	nothing := func(_, _ actor.Addr, _ any) bool { return false }
	for name, c := range map[string]struct {
		cut             func(from, to actor.Addr, msg any) bool
		pause           float64
		leastMs, mostMs int
	}{
		"workers":                        {workers, 0.1, 5500, 7000},
		"workers in a pause":             {workers, 7, 4500, 6500},
		"lane":                           {lane, 0.1, 5500, 7500},
		"only requests":                  {requests, 1.2, 0, 0}, // Commands flow again a fifth of a second after the cell has said that they paused.
		"requests in a pause":            {requests, 3, 1900, 2100},
		"requests in a pause to the end": {requests, 20, 4500, 6500},
		"only a pause":                   {nothing, 7, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := cast(0, nil)
			args := fmt.Sprintf(`{"pause": %v, "at": %v}`, c.pause, time.Duration(simnet.Origin).Seconds()+2)
			w.net.After(500*time.Millisecond, func() {
				w.client.submitProgram(pausingJob(), &reprisev1.JobSpec{ArgsJson: args})
				w.client.jobs[len(w.client.jobs)-1].ending = true
			})
			w.tamper = append(w.tamper, func(from, to actor.Addr, msg any) bool {
				return !c.cut(from, to, msg) || w.net.Now() < 2500*time.Millisecond || w.net.Now() >= 8500*time.Millisecond
			})
			longest := 0
			for _, f := range mustKeepPromises(t, w).faults {
				var ms int
				if _, err := fmt.Sscanf(f.Detail, "the cluster held up the job for %d ms", &ms); err != nil || !grid.IsLapse(f) {
					t.Errorf("one fault is %v", f)
				}
				longest = max(longest, ms)
				t.Log(f.Detail)
			}
			if longest < c.leastMs || longest > c.mostMs {
				t.Errorf("a stall of %d ms was told, want %d to %d", longest, c.leastMs, c.mostMs)
			}
		})
	}
}

// Without a fault there is no refund.
func TestAStallOfUnderASecondInsideAWindowIsTold(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, "the stall is charged")
	w := cast(0, nil)
	w.net.After(500*time.Millisecond, func() {
		w.client.submitProgram(pausingJob(), &reprisev1.JobSpec{ArgsJson: `{"pause": 0.1, "at": 0}`})
		w.client.jobs[len(w.client.jobs)-1].ending = true
	})
	w.tamper = append(w.tamper, func(_, to actor.Addr, msg any) bool {
		_, feed := msg.(*meshpb.Feed)
		return !feed || to.Node.Role() != model.Worker || w.net.Now() < 2500*time.Millisecond || w.net.Now() >= 3*time.Second
	})
	if len(mustKeepPromises(t, w).faults) == 0 {
		t.Error("the stall is charged")
	}
}

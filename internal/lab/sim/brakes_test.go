package sim

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const chattering = `
def main(args):
    for i in range(100000):
        send(pid((part() + 1) % parts(), 0), "x" * 4000)
        sleep(0)
        while recv(timeout = 0):
            pass
`

// flooded starts a job whose parts message each other. It counts the cells that are named to the control lane, by who names them.
func flooded() (w *world, braked map[model.Role]int) {
	w = calmWorld(0, func(w *world) bool {
		return len(w.workers) == 3 && len(w.topology.Lanes) == 2 && w.rules.BrakesSenders() && !w.overloads()
	})
	w.client.submitProgram(compileUnder(w.rules, "chattering.star", []byte(chattering)), &reprisev1.JobSpec{Parts: 2})
	w.client.spared = append(w.client.spared, w.client.jobs[len(w.client.jobs)-1])
	braked = map[model.Role]int{}
	w.tamper = append(w.tamper, func(from, _ actor.Addr, msg any) bool {
		if m, ok := msg.(*journalpb.Overload); ok {
			braked[from.Node.Role()] += len(m.Braked)
		}
		return true
	})
	w.net.Run(time.Second)
	return w, braked
}

// messagesOwed returns how many crossings a lane stamps once some messages get through again, while ten seconds' worth were owed.
func messagesOwed(w *world, lost func(from, to actor.Addr, msg any) bool) uint64 {
	until := w.net.Now() + 10*time.Second
	w.tamper = append(w.tamper, func(from, to actor.Addr, msg any) bool { return w.net.Now() >= until || !lost(from, to, msg) })
	before := w.journal.ledgers[1].Crossings
	w.net.Run(12 * time.Second)
	return w.journal.ledgers[1].Crossings - before
}

func crossingsInASecond(w *world) uint64 {
	before := w.journal.ledgers[1].Crossings
	w.net.Run(time.Second)
	return w.journal.ledgers[1].Crossings - before
}

func TestALanesOutageLeavesItsCellsFewMessagesToMakeUp(t *testing.T) {
	t.Parallel()
	w, braked := flooded()
	calm := crossingsInASecond(w)
	owed := messagesOwed(w, func(from, to actor.Addr, _ any) bool {
		return from.Port == actor.LanePort(1) || to.Port == actor.LanePort(1)
	})
	if owed > 7*calm || braked[model.Worker] == 0 {
		t.Errorf("%d messages were made up, at %d a second, and the workers named %d cells", owed, calm, braked[model.Worker])
	}
	if crossingsInASecond(w) < calm*9/10 {
		t.Error("the job is still slowed")
	}
}

func TestCellsThatTwoCopiesAreFarBehindWithAreBraked(t *testing.T) {
	t.Parallel()
	for starved, wanted := range map[int]bool{1: false, 2: true} {
		w, braked := flooded()
		calm := crossingsInASecond(w)
		messagesOwed(w, func(_, to actor.Addr, msg any) bool {
			return is[*meshpb.Feed](msg) && to.Node.Role() == model.Worker && to.Node.Number() <= starved
		})
		if braked[model.Journal] > 0 != wanted {
			t.Errorf("with %d copies behind, the leader asked for %d brakes", starved, braked[model.Journal])
		}
		if w.net.Run(time.Second); crossingsInASecond(w) < calm*9/10 {
			t.Errorf("after %d copies were behind, the job is still slowed", starved)
		}
	}
}

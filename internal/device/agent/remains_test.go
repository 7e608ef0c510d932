package agent_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

// ask sends the agent a request from its own node. What it returns is set to the time of the first answer.
func (w *world) ask(request any) *time.Duration {
	answeredAt := new(time.Duration)
	w.node.Spawn(actor.PortGrid, func(env actor.Env) actor.Actor {
		env.Send(agentAddr, request)
		return simnet.Func(func(actor.Addr, any) { *answeredAt = cmp.Or(*answeredAt, w.sim.Now()) })
	})
	return answeredAt
}

func TestAnAgentWhoseDevicesAreLostSavesWhatTheyHaveReturned(t *testing.T) {
	w := delivering(t)
	readyAt := w.ask(agent.Salvage{Patience: 3 * time.Second})
	w.runTo(time.Second)
	w.driver.holding = false
	if w.runTo(2 * time.Second); *readyAt < time.Second || *readyAt > 1100*ms {
		t.Errorf("its result came after a second, and it was ready to stop after %v", *readyAt)
	}
	w.checkJournal("1:1")
	w.checkStarted("1:1")
}

// The cell would send the running command again, and a standby would start beside it.
func TestAnAgentWhoseDevicesAreLostClosesNoWindowAndHandsOverNothing(t *testing.T) {
	w := newWorld(t, 1)
	w.schedule.Leased, w.schedule.Agreed = true, true
	w.grant(1, 0, 100*ms, 500*ms)
	w.runTo(200 * ms)
	w.command(1, 1)
	w.runTo(205 * ms)
	command := w.driver.running[0].Command
	w.driver.running, w.driver.delivering = nil, true
	readyAt := w.ask(agent.Salvage{Patience: 3 * time.Second})
	w.runTo(250 * ms)
	said := len(w.controls)
	w.schedule.Drain = &journalpb.AgentDrain{Lasts: int64(time.Hour)}
	w.tell(func(r agent.Reporter) {
		r.Answer(command, &agent.Result{At: at(250 * ms), Flags: model.FlagLast | model.FlagTimeout})
	})
	if w.runTo(5 * time.Second); len(w.controls) > said || *readyAt < 3*time.Second || *readyAt > 4*time.Second {
		t.Errorf("it has said %v, and was ready to stop after %v", w.controls[said:], *readyAt)
	}
	w.checkJournal("")
}

func TestAnAgentThatIsStoppedHandsOverOnlyOnceReturnedResultsAreSaved(t *testing.T) {
	w := delivering(t)
	w.schedule.Leased, w.schedule.Agreed = true, true
	w.driver.holding, w.driver.delivering = false, true
	w.driver.running[0].done = at(3500 * ms)
	leftAt := w.ask(agent.Leave{Patience: 3 * time.Second})
	hasHandedOver := func() bool { return w.controls[len(w.controls)-1].GetHandover() != nil }
	if w.runTo(5 * time.Second); *leftAt != 0 || hasHandedOver() {
		t.Fatalf("it left after %v, and has said %v", *leftAt, w.controls)
	}
	w.driver.delivering = false
	if w.runTo(6 * time.Second); !hasHandedOver() {
		t.Errorf("it has said %v", w.controls)
	}
	w.checkJournal("1:1")
}

func TestAnAgentThatIsStoppedDoesNotWaitForAJournalThatSavesNothing(t *testing.T) {
	w := delivering(t)
	w.schedule.Leased, w.schedule.Agreed = true, true
	leftAt := w.ask(agent.Leave{Patience: 3 * time.Second})
	if w.runTo(10 * time.Second); *leftAt < 4*time.Second || *leftAt > 4500*ms {
		t.Errorf("it left after %v", *leftAt)
	}
}

package sim

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/test/tier"
)

// All copies' replies are dropped in spells, on both hops. They must come anyway, unless nobody asks for them again, or a receiver claims to have them.
func TestRepliesThatLinksDropAreSentAgain(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const spell = 600 * time.Millisecond
	missed := func(seed uint64, calm bool, plant func(*meshpb.RepliesTaken)) bool {
		w := newWorld(seed, nil)
		w.calm = calm
		w.tamper = append(w.tamper, func(_, _ actor.Addr, msg any) bool {
			if taken, ok := msg.(*meshpb.RepliesTaken); ok {
				plant(taken)
			}
			outputs := bringsReplies(msg)
			_, vouch := msg.(*meshpb.Vouch)
			phase := w.net.Now() % spell
			return w.healed || (!outputs || phase > spell/3) && (!vouch || phase < 2*spell/3)
		})
		violations := w.run().Violations
		if calm && (w.heard[0].excused || w.heard[1].excused) {
			t.Errorf("seed %d: an agent was told of a loss", seed)
		}
		return slices.ContainsFunc(violations, func(v Violation) bool { return strings.Contains(v.Detail, "replies never came") })
	}
	// A seed's other faults may restart the agents, which excuses every loss. Without those, each planted bug must show in each seed.
	for seed := uint64(1); seed <= 3; seed++ {
		for _, calm := range []bool{false, true} {
			if missed(seed, calm, func(*meshpb.RepliesTaken) {}) {
				t.Errorf("seed %d: replies were missed; calm: %v", seed, calm)
			}
		}
		if !missed(seed, true, func(taken *meshpb.RepliesTaken) { taken.Hole = false }) {
			t.Errorf("seed %d: a receiver that never asks again went unnoticed", seed)
		}
		if !missed(seed, true, func(taken *meshpb.RepliesTaken) { taken.Taken = math.MaxUint64 }) {
			t.Errorf("seed %d: a receiver that claims to have everything went unnoticed", seed)
		}
	}
}

// The relays have taken replies that no agent has yet, and then all of them restart.
func TestRepliesOutliveTheRelaysThatTookThem(t *testing.T) {
	const deafFrom, deafUntil = 2 * time.Second, 5 * time.Second
	w := newWorld(1, nil)
	w.deafen(deafFrom, deafUntil)
	w.restartJournalsAt(deafUntil)
	if violations := w.run().Violations; len(violations) > 0 || w.heard[0].excused || w.heard[1].excused {
		t.Errorf("violations: %v; agents told of a loss: %v and %v", violations, w.heard[0].excused, w.heard[1].excused)
	}
}

func (w *world) restartJournalsAt(at time.Duration) {
	w.net.After(at, func() {
		for _, m := range w.journals {
			m.Kill()
			m.Start()
		}
	})
}

// deafen drops all that would bring an agent a reply, for a while.
func (w *world) deafen(from, until time.Duration) {
	w.calm, w.faultsEnd = true, until+time.Second
	w.tamper = append(w.tamper, func(_, to actor.Addr, msg any) bool {
		return !bringsReplies(msg) || to.Node.Role() != model.Agent || w.net.Now() < from || w.net.Now() > until
	})
}

// bringsReplies includes commands, which a deaf agent misses too.
func bringsReplies(msg any) bool {
	_, replies := msg.(*meshpb.Replies)
	_, commands := msg.(*meshpb.Commands)
	return replies || commands
}

// The agents are deaf for longer than the copies keep their replies, and the relays that have them restart.
func TestALossIsToldThoughEveryRelayHasRestarted(t *testing.T) {
	t.Parallel()
	const deafFrom, deafUntil = time.Second, 10 * time.Second
	w := newWorld(1, nil)
	w.deafen(deafFrom, deafUntil)
	w.restartJournalsAt(deafUntil)
	if violations := w.run().Violations; len(violations) > 0 || !w.heard[0].excused && !w.heard[1].excused {
		t.Errorf("violations: %v; agents told of a loss: %v and %v", violations, w.heard[0].excused, w.heard[1].excused)
	}
}

func TestOneDeadRelayRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	const diesAt, returnsAt = time.Second, 14 * time.Second
	w := newWorld(1, nil)
	w.calm, w.faultsEnd = true, returnsAt+time.Second
	w.net.After(diesAt, func() { w.journals[0].Kill() })
	w.net.After(returnsAt, func() { w.journals[0].Start() })
	if violations := w.run().Violations; len(violations) > 0 || w.heard[0].excused || w.heard[1].excused {
		t.Errorf("violations: %v; agents told of a loss: %v and %v", violations, w.heard[0].excused, w.heard[1].excused)
	}
}

// restartWorkersInTurn reports whether the first agent, which hears all along, is told of a loss. The second may be deaf meanwhile.
func restartWorkersInTurn(t *testing.T, deaf bool) bool {
	const deafFrom, firstAt, gap, deafUntil = time.Second, 3 * time.Second, time.Second, 8 * time.Second
	w := newWorld(1, nil)
	w.calm, w.faultsEnd = true, deafUntil+time.Second
	w.tamper = append(w.tamper, func(_, to actor.Addr, msg any) bool {
		return !deaf || !bringsReplies(msg) || to.Node != w.agents[1].ID() || w.net.Now() < deafFrom || w.net.Now() > deafUntil
	})
	w.net.After(firstAt, func() {
		for i, worker := range w.workers {
			w.net.After(time.Duration(i)*gap, func() {
				worker.Kill()
				worker.Start()
			})
		}
	})
	if violations := w.run().Violations; len(violations) > 0 {
		t.Fatal(violations)
	}
	return w.heard[0].excused
}

func TestWorkersThatRestartInTurnRaiseNoAlarm(t *testing.T) {
	t.Parallel()
	if restartWorkersInTurn(t, false) {
		t.Error("an agent was told of a loss")
	}
}

func TestOneDeafListenerAlarmsNoOtherWhenWorkersRestartInTurn(t *testing.T) {
	t.Parallel()
	if restartWorkersInTurn(t, true) {
		t.Error("an agent that missed nothing was told of a loss")
	}
}

// loseHoldersInTurn restarts the copies while the agents are deaf, and then the relays.
func loseHoldersInTurn() *world {
	const deafFrom, restartAt, deafUntil = time.Second, 4 * time.Second, 5 * time.Second
	w := newWorld(1, nil)
	w.deafen(deafFrom, deafUntil)
	w.net.After(restartAt, func() {
		for _, worker := range w.workers {
			worker.Kill()
			worker.Start()
		}
	})
	w.restartJournalsAt(deafUntil)
	return w
}

// The relays that could have spoken for the copies are gone too, and with them what the second agent lacks.
func TestADeafListenerIsToldOnceItsRelaysHaveFollowedTheCopies(t *testing.T) {
	t.Parallel()
	w := loseHoldersInTurn()
	if violations := w.run().Violations; len(violations) > 0 || !w.heard[0].excused && !w.heard[1].excused {
		t.Errorf("violations: %v; agents told of a loss: %v and %v", violations, w.heard[0].excused, w.heard[1].excused)
	}
}

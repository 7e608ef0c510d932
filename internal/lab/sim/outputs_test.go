package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// Both copies' replies are dropped in spells, on both hops. They must come anyway, unless nobody asks for them again, or a receiver claims to have them.
func TestRepliesThatLinksDropAreSentAgain(t *testing.T) {
	t.Parallel()
	const spell = 600 * time.Millisecond
	missed := func(plant func(*meshpb.OutputsTaken)) (found bool) {
		for seed := uint64(1); seed <= 3 && !found; seed++ {
			w := newWorld(seed, nil)
			w.tamper = append(w.tamper, func(_, _ actor.Addr, msg any) bool {
				if taken, ok := msg.(*meshpb.OutputsTaken); ok {
					plant(taken)
				}
				_, outputs := msg.(*meshpb.Outputs)
				return !outputs || w.healed || w.net.Now()%spell > spell/3
			})
			found = slices.ContainsFunc(w.run().Violations, func(v Violation) bool { return strings.Contains(v.Detail, "replies never came") })
		}
		return found
	}
	if missed(func(*meshpb.OutputsTaken) {}) {
		t.Error("replies were missed")
	}
	if !missed(func(taken *meshpb.OutputsTaken) { taken.Probed = 0 }) {
		t.Error("a receiver that never asks again went unnoticed")
	}
	if !missed(func(taken *meshpb.OutputsTaken) { taken.Taken = taken.Probed }) {
		t.Error("a receiver that claims to have everything went unnoticed")
	}
}

// The relays have taken replies that no agent has yet, and then all of them restart.
func TestRepliesOutliveTheRelaysThatTookThem(t *testing.T) {
	const deafFrom, deafUntil = 2 * time.Second, 5 * time.Second
	w := newWorld(1, nil)
	w.deafen(deafFrom, deafUntil)
	w.net.After(deafUntil, func() {
		for _, m := range w.journals {
			m.Kill()
			m.Start()
		}
	})
	if violations := w.run().Violations; len(violations) > 0 || w.heard[0].excused || w.heard[1].excused {
		t.Errorf("violations: %v; agents told of a loss: %v and %v", violations, w.heard[0].excused, w.heard[1].excused)
	}
}

// deafen drops all that would bring an agent a reply, for a while.
func (w *world) deafen(from, until time.Duration) {
	w.calm, w.faultsEnd = true, until+time.Second
	w.tamper = append(w.tamper, func(_, to actor.Addr, msg any) bool {
		_, outputs := msg.(*meshpb.Outputs)
		_, probe := msg.(*meshpb.Listening)
		return !outputs && !probe || to.Node.Role() != model.Agent || w.net.Now() < from || w.net.Now() > until
	})
}

// The agents are deaf for longer than the copies keep their replies, and the relays that have them restart.
func TestALossIsToldThoughEveryRelayHasRestarted(t *testing.T) {
	t.Parallel()
	const deafFrom, deafUntil = time.Second, 10 * time.Second
	w := newWorld(1, nil)
	w.deafen(deafFrom, deafUntil)
	w.net.After(deafUntil, func() {
		for _, m := range w.journals {
			m.Kill()
			m.Start()
		}
	})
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

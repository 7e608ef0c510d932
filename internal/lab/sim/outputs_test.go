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

// Both copies' replies are dropped in spells, on both hops. They must come anyway, unless nobody asks for them again.
func TestRepliesThatLinksDropAreSentAgain(t *testing.T) {
	t.Parallel()
	const spell = 600 * time.Millisecond
	missed := func(planted bool) (found bool) {
		for seed := uint64(1); seed <= 3 && !found; seed++ {
			w := newWorld(seed, nil)
			w.tamper = append(w.tamper, func(_, _ actor.Addr, msg any) bool {
				if taken, ok := msg.(*meshpb.OutputsTaken); ok && planted {
					taken.Probed = 0
				}
				_, outputs := msg.(*meshpb.Outputs)
				return !outputs || w.healed || w.net.Now()%spell > spell/3
			})
			found = slices.ContainsFunc(w.run().Violations, func(v Violation) bool { return strings.Contains(v.Detail, "replies never came") })
		}
		return found
	}
	if sound, planted := missed(false), missed(true); sound || !planted {
		t.Errorf("replies were missed: %v; and with the planted bug: %v", sound, planted)
	}
}

// The relays have taken replies that no agent has yet, and then all of them restart.
func TestRepliesOutliveTheRelaysThatTookThem(t *testing.T) {
	const deafFrom, deafUntil = 2 * time.Second, 5 * time.Second
	w := newWorld(1, nil)
	w.calm, w.faultsEnd = true, deafUntil+time.Second
	w.tamper = append(w.tamper, func(_, to actor.Addr, msg any) bool {
		_, outputs := msg.(*meshpb.Outputs)
		_, probe := msg.(*meshpb.Listening)
		return !outputs && !probe || to.Node.Role() != model.Agent || w.net.Now() < deafFrom || w.net.Now() > deafUntil
	})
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

package sim

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/platform/actor"
)

func TestOneCutLinkDoesNotAlarmAnAgentAgainAndAgain(t *testing.T) {
	t.Parallel()
	const cutFrom, cutUntil = time.Second, 25 * time.Second
	w := newWorld(1, nil)
	w.calm, w.faultsEnd = true, cutUntil
	notices := 0
	w.tamper = append(w.tamper, func(from, to actor.Addr, _ any) bool {
		if w.heard[0] != nil && w.heard[0].excused { // Without its excuse, the run fails if the agent misses a reply.
			w.heard[0].excused, notices = false, notices+1
		}
		agent, relay := w.agents[0].ID(), w.journals[0].ID()
		cut := from.Node == agent && to.Node == relay || from.Node == relay && to.Node == agent
		return !cut || w.net.Now() < cutFrom || w.net.Now() >= cutUntil
	})
	if mustKeepPromises(t, w); notices > 1 {
		t.Errorf("an agent that missed nothing was told of a loss %d times", notices)
	}
}

func TestALinkThatIsCutOneWayAlarmsNobody(t *testing.T) {
	t.Parallel()
	const cutFrom, cutUntil = time.Second, 13 * time.Second
	w := newWorld(2, nil)
	w.calm, w.faultsEnd = true, cutUntil
	w.tamper = append(w.tamper, func(from, to actor.Addr, _ any) bool {
		cut := from.Node == w.agents[0].ID() && to.Node == w.journals[0].ID() || from.Node == w.journals[1].ID() && to.Node == w.agents[1].ID()
		return !cut || w.net.Now() < cutFrom || w.net.Now() >= cutUntil
	})
	if mustKeepPromises(t, w); w.heard[0].excused || w.heard[1].excused {
		t.Errorf("agents told of a loss: %v and %v", w.heard[0].excused, w.heard[1].excused)
	}
}

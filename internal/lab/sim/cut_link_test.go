package sim

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/test/knownbug"
)

func TestOneCutLinkDoesNotAlarmAnAgentAgainAndAgain(t *testing.T) {
	knownbug.Fails(t, `missed nothing was told of a loss \d+ times`)
	const cutFrom, cutUntil = time.Second, 25 * time.Second
	w := newWorld(1, nil)
	w.calm, w.faultsEnd = true, cutUntil
	notices := 0
	w.tamper = append(w.tamper, func(from, to actor.Addr, _ any) bool {
		if w.heard[0].excused { // Without its excuse, the run fails if the agent misses a reply.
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

package gridhost

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

func TestAnAgentGetsAWholeScheduleInsteadOfAChangeThatMayNotFitAMessage(t *testing.T) {
	agent := actor.Addr{Node: model.NodeOf(model.Agent, 1), Port: actor.PortMain}
	for _, windows := range []int{largestChange, largestChange + 1} {
		env := actortest.NewEnv(actor.Addr{Node: model.NodeOf(model.Journal, 1), Port: actor.PortGrid})
		h := &Host{env: env, grid: grid.New(), seal: model.Seal{Epoch: 1}}
		h.watchSchedule(agent, 1)
		h.seal.Epoch++
		h.pushSchedules([]*journalpb.Schedule{{Agent: uint32(agent.Node), Removed: make([]*journalpb.Window, windows)}})
		h.watchSchedule(agent, 1)
		sent := actortest.Take[*meshpb.ScheduleUpdate](env)
		if tooLarge := windows > largestChange; len(sent) == 0 || sent[0].Whole != tooLarge || tooLarge && len(sent) > 1 {
			t.Errorf("after a change to %d windows, it sent %d updates", windows, len(sent))
		}
	}
}

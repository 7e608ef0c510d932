package gridhost

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
	"github.com/reprise-grid/reprise/test/knownbug"
)

func TestAStandbyThatReachesOnlyAFollowerHearsThatTheDevicesAreFree(t *testing.T) {
	knownbug.Fails(t, "the host of journal-2 gave no answer")
	leader := model.NodeOf(model.Journal, 1)
	for _, self := range []model.NodeID{leader, model.NodeOf(model.Journal, 2)} {
		env := actortest.NewEnv(actor.Addr{Node: self, Port: actor.PortGrid})
		h := &Host{env: env, grid: grid.New(), leader: leader, seal: model.Seal{Epoch: 1, Lanes: 1, Semantics: model.Semantics}}
		h.grid.Seal(h.seal)
		h.standBy(actor.Addr{Node: model.NodeOf(model.Agent, 1).Seat(0), Port: actor.PortMain}, new(meshpb.StandBy))
		if answers := actortest.Take[*meshpb.Holder](env); len(answers) != 1 || !answers[0].Vacant {
			t.Fatalf("the host of %v gave no answer that they are", self)
		}
	}
}

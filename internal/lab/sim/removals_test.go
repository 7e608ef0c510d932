package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

func TestTheGridHearsOfRemovalsThatNoRequestMade(t *testing.T) {
	net, agent, told := simnet.New(1), uint32(model.NodeOf(model.Agent, 1)), false
	addJournalNodes(t, net, 3, 1).Removed = []uint32{agent}
	net.Filter = func(_, to actor.Addr, msg any) bool {
		if feed, ok := msg.(*meshpb.Feed); ok && to.Node.Role() == model.Journal {
			for in := range inputsOf(feed) {
				told = told || in.Kind == model.KindControl && slices.Contains(must[journalpb.Control](in.Body).GetRemovedAgents().GetNodes(), agent)
			}
		}
		return true
	}
	if !net.RunUntil(10*time.Second, func() bool { return told }) {
		t.Error("the topology has removed an agent, and no grid is told")
	}
}

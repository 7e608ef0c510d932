package sim

import (
	"bytes"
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
	word := model.Marshal(&journalpb.Control{Kind: &journalpb.Control_RemovedAgents{RemovedAgents: &journalpb.RemovedAgents{Nodes: []uint32{agent}}}})
	net.Filter = func(_, _ actor.Addr, msg any) bool {
		if m, ok := msg.(*meshpb.ReplicaMessage); ok {
			for _, entry := range m.GetRaft().GetEntries() {
				told = told || bytes.Contains(entry.GetData(), word)
			}
		}
		return true
	}
	if !net.RunUntil(10*time.Second, func() bool { return told }) {
		t.Error("the topology has removed an agent, and the control lane's log does not tell the grid")
	}
}

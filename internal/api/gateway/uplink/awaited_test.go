package uplink

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

func TestACallTakesNoLaterReplyForOneThatWasLost(t *testing.T) {
	question := Question{Job: 1, Address: model.OwnAddress(model.SessionAddress(1<<40), 0, 1)}
	call := &Awaited{Done: make(chan struct{}), replies: make([]*reprisev1.Reply, 1), missing: 1, account: new(tally)}
	all := &awaiting{questions: map[Question][]awaitedAt{question: {{call, 0}}}}
	newListening(actortest.NewEnv(actor.Addr{}), nil, all).pass(model.NodeOf(model.Journal, 1), &meshpb.Outputs{
		Batch:   &meshpb.Batch{Stream: 1, Number: 2, First: 2, Dropped: 1},
		Outputs: []*meshpb.Output{{Address: question.Address, Cell: uint64(model.CellOf(1, 0, 1)), Number: 2, Doubtful: true}},
	})
	if reply := call.replies[0]; reply != nil {
		t.Errorf("the call takes reply %d, after a loss", reply.Number)
	}
}

package uplink

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/gateway/tail"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/replies"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

func TestACallTakesOnlyAWholeReplyThatIsSurelyTheFirst(t *testing.T) {
	question := Question{Job: 1, Address: model.OwnAddress(model.SessionAddress(1<<40), 0, 1)}
	for _, flags := range []replies.Flags{0, replies.Doubtful, replies.Omitted} {
		call := &Awaited{Done: make(chan struct{}), Doubted: make(chan struct{}, 1), replies: make([]*reprisev1.Reply, 1), missing: 1}
		all := &awaiting{questions: map[Question][]awaitedAt{question: {{call, 0}}}}
		reply := replies.Reply{Address: question.Address, Cell: model.CellOf(1, 0, 1), Epoch: 1, Number: 2, Flags: flags}
		newListening(actortest.NewEnv(actor.Addr{}), nil, new(tail.Tail), all).take(actor.Addr{}, &meshpb.Replies{Lane: 1, To: 1, Packed: reply.Append(nil)})
		if taken := call.replies[0] != nil; taken != (flags == 0) || taken == (len(call.Doubted) > 0) {
			t.Errorf("with flags %d, the call has %v and %d doubts", flags, call.replies[0], len(call.Doubted))
		}
	}
}

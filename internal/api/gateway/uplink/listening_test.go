package uplink

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/gateway/tail"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/journal/replies"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

func TestAReplyWithoutItsPayloadKeepsLaterOnesFromItsCall(t *testing.T) {
	question := Question{Job: 1, Address: model.OwnAddress(model.SessionAddress(1<<40), 1, 0, 1)}
	call := &Awaited{Done: make(chan struct{}), replies: make([]*reprisev1.Reply, 1), missing: 1}
	all := &awaiting{questions: map[Question][]awaitedAt{question: {{call, 0}}}}
	first := replies.Reply{Address: question.Address, Cell: model.CellOf(1, 0, 1), Epoch: 1, Number: 1, Flags: replies.Omitted}
	second := first
	second.Number, second.Flags = 2, 0
	newListening(actortest.NewEnv(actor.Addr{}), nil, new(tail.Tail), all).take(actor.Addr{}, &meshpb.Replies{Lane: 1, To: 1, Packed: second.Append(first.Append(nil))})
	if got := call.replies[0]; got == nil || got.Epoch != 0 {
		t.Errorf("the call has %v", got)
	}
}

func TestAQuietGatewayDoesNotKnowThePresentUntilEachRelayHasSpoken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		env, replied := actortest.NewEnv(actor.Addr{}), new(tail.Tail)
		l := newListening(env, producer.NewRouter(env, &journalpb.Topology{Lanes: slices.Repeat([]*journalpb.LaneConfig{{Replicas: []uint32{1}}}, 3)}), replied, new(awaiting))
		hear := func(lane uint32) { l.take(actor.Addr{}, &meshpb.Replies{Lane: lane, Lanes: 2}) }
		want := func(stale bool, when string) {
			t.Helper()
			if replied.Stale() != stale {
				t.Errorf("%s, stale is %v", when, !stale)
			}
		}
		rest := func() {
			for range quietAfter {
				l.renew()
			}
			hear(1)
			hear(2)
			want(true, "while it is quiet")
			l.wake()
			hear(1)
			want(true, "before lane 2 has spoken")
		}
		want(false, "at first")
		rest()
		hear(2)
		want(false, "once both have spoken")
		rest()
		time.Sleep(time.Second)
		want(false, "if lane 2 is down")
	})
}

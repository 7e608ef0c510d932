package uplink

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

type tally int

func (t *tally) Hold(n int) error { *t += tally(n); return nil }
func (t *tally) Release(n int)    { *t -= tally(n) }

func largeReply(epoch uint64) *reprisev1.Reply {
	return &reprisev1.Reply{Epoch: epoch, Payload: &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: make([]byte, 1<<20)}}}
}

func TestListenerThatFallsBehindIsTold(t *testing.T) {
	var held tally
	l, reply := &Listener{Ready: make(chan struct{}, 1), account: &held}, largeReply(1)
	for range 2 * listenerBytes >> 20 {
		l.put(reply)
	}
	if replies, _, err := l.Take(1); err == nil || len(replies)+len(l.replies) > 0 || held != 0 {
		t.Fatalf("%d replies, %v, and %d bytes held", len(replies), err, held)
	}
}

func TestAListenerVouchesForNoEpochThatItStillHolds(t *testing.T) {
	var held tally
	l := &Listener{Ready: make(chan struct{}, 1), account: &held}
	for _, epoch := range []uint64{30, 50, 20} {
		l.put(largeReply(epoch))
	}
	l.reach(40)
	for i, want := range []uint64{19, 19, 40} {
		if int(held)>>20 != 3-i {
			t.Errorf("%d bytes are held for %d replies", held, 3-i)
		}
		if replies, through, err := l.Take(1); len(replies) != 1 || uint64(through) != want || err != nil {
			t.Errorf("%d replies, through %d, %v", len(replies), through, err)
		}
	}
}

func TestALossEndsOnlyStreamsThatWereOpenInItsEpochs(t *testing.T) {
	r := newListening(actortest.NewEnv(actor.Addr{}), nil, new(awaiting))
	earlier, later := &Listener{account: new(tally), sealed: 99}, &Listener{account: new(tally), sealed: 100}
	r.listeners[1] = []*Listener{earlier, later}
	r.pass(model.NodeOf(model.Journal, 1), &meshpb.Outputs{Batch: &meshpb.Batch{Stream: 1, First: 1, Losses: 1, LossEpoch: 100}})
	if earlier.err == nil || later.err != nil {
		t.Errorf("the earlier stream ends with %v, and the later with %v", earlier.err, later.err)
	}
}

// Relays go on sending what an earlier run of the node had listened for.
func TestAReplyMayComeBeforeAnyCallHasWaited(t *testing.T) {
	var all awaiting
	if all.replied(Question{1, 2}, largeReply(1), PushedOrLogged); len(all.questions) > 0 {
		t.Errorf("it waits for %v", all.questions)
	}
}

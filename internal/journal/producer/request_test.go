package producer

import (
	"errors"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

// gateway makes requests by hand, and notes how each has ended.
type gateway struct {
	*Producer
	env   *actortest.Env
	ended map[int]error
	gone  bool
}

func newGateway(t *testing.T, requests int) (*gateway, []*meshpb.Offer) {
	env := actortest.NewEnv(actor.Addr{Node: journal(2)})
	g := &gateway{Producer: New(env, topology(1, 1)), env: env, ended: map[int]error{}}
	for i := range requests {
		g.Offer(&Request{Inputs: []byte{1}, Wanted: func() bool { return !g.gone }, Done: func(_ model.Epoch, err error) {
			if _, twice := g.ended[i]; twice {
				t.Errorf("request %d ended twice", i)
			}
			g.ended[i] = err
		}})
	}
	g.Flush()
	return g, actortest.Take[*meshpb.Offer](env)
}

func (g *gateway) answer(offer *meshpb.Offer, status meshpb.OfferReply_Status) {
	g.Receive(actor.Addr{Node: journal(1), Port: actor.LanePort(0)}, &meshpb.OfferReply{Id: offer.Id, Status: status})
}

func (g *gateway) after(wait time.Duration) []*meshpb.Offer {
	g.env.Clock += wait
	g.Receive(g.env.Self(), tick{g.Producer})
	g.Flush()
	return actortest.Take[*meshpb.Offer](g.env)
}

func TestARequestEndsAloneWhateverIsAheadOfIt(t *testing.T) {
	g, offers := newGateway(t, 2*maxOffers)
	if len(offers) != 2*maxOffers {
		t.Fatalf("only %d requests left at once", len(offers))
	}
	for range 2 {
		g.answer(offers[1], meshpb.OfferReply_STATUS_GAP)
		g.answer(offers[2], meshpb.OfferReply_STATUS_BUSY)
		for _, offer := range offers[3:] {
			g.answer(offer, meshpb.OfferReply_STATUS_SAVED)
		}
	}
	if len(g.ended) != len(offers)-1 || !errors.Is(g.ended[1], ErrGap) || !errors.Is(g.ended[2], ErrBusy) || g.ended[3] != nil {
		t.Fatalf("the requests ended in %v", g.ended)
	}
	if g.after(minResend); len(g.ended) == len(offers) {
		t.Fatalf("the first request ended in %v", g.ended[0])
	}
	if again := g.after(2 * minResend); len(again) != 1 || again[0].Id != offers[0].Id {
		t.Errorf("these were sent again: %v", again)
	}
	if g.answer(offers[0], meshpb.OfferReply_STATUS_SAVED); g.Buffered() != 0 || len(g.ended) != len(offers) {
		t.Errorf("%d bytes are left, and %d requests have ended", g.Buffered(), len(g.ended))
	}
}

func TestASlowLaneIsNotTakenForOneWithoutAMajority(t *testing.T) {
	g, offers := newGateway(t, 200)
	saved := 0
	for ; g.env.Clock < LongestWait; saved++ {
		g.answer(offers[saved], meshpb.OfferReply_STATUS_SAVED)
		if again := g.after(minResend * 2 / 3); len(again) > 0 || len(g.ended) != saved+1 {
			t.Fatalf("after %v, %d offers were repeated and %d requests had ended", g.env.Clock, len(again), len(g.ended))
		}
	}
	if g.after(time.Millisecond); !errors.Is(g.ended[saved], ErrBusy) {
		t.Errorf("the longest wait ends in %v", g.ended[saved])
	}

	g, _ = newGateway(t, 1)
	if g.after(Patience + 1); !errors.Is(g.ended[0], ErrNoMajority) {
		t.Errorf("silence ends in %v", g.ended[0])
	}
}

func TestARequestWaitsForASlowCommitWhileItsLaneHasALeader(t *testing.T) {
	for leads, want := range map[time.Duration]error{LongestWait: nil, Patience - Vouched: ErrNoMajority} {
		g, offers := newGateway(t, 1)
		for g.env.Clock < 3*Patience && len(g.ended) == 0 {
			// A follower's word may be out of date.
			g.Receive(actor.Addr{Node: journal(3), Port: actor.LanePort(0)}, &meshpb.Leader{Node: uint32(journal(1)), Term: 1})
			if g.env.Clock < leads {
				g.Receive(actor.Addr{Node: journal(1), Port: actor.LanePort(0)}, &meshpb.Leader{Node: uint32(journal(1)), Term: 1})
			}
			g.after(tickEvery)
		}
		g.answer(offers[0], meshpb.OfferReply_STATUS_SAVED)
		if !errors.Is(g.ended[0], want) || want != nil && g.env.Clock > Patience+tickEvery {
			t.Errorf("with a leader for %v, the request ended after %v in %v", leads, g.env.Clock, g.ended[0])
		}
	}
}

func TestNothingIsSentForACallerWhoHasGone(t *testing.T) {
	g, _ := newGateway(t, 1)
	g.gone = true
	g.Receive(actor.Addr{Node: journal(1), Port: actor.LanePort(0)}, &meshpb.Leader{Node: uint32(journal(3)), Term: 1})
	g.Flush()
	if again := g.after(maxResend); len(again) > 0 || !errors.Is(g.ended[0], ErrUnwanted) || g.Buffered() != 0 {
		t.Errorf("%d offers were sent, and the request ended in %v", len(again), g.ended[0])
	}
}

func TestASlowLeaderIsNotSentEveryRequestAgain(t *testing.T) {
	const requests, size = 40, 64 << 10
	g, _ := newGateway(t, 0)
	offer := func() {
		g.Offer(&Request{Inputs: make([]byte, size), Wanted: func() bool { return true }, Done: func(model.Epoch, error) {}})
	}
	for range requests {
		offer()
	}
	g.after(0)
	offer()
	if sent := g.after(minResend); len(sent) != firstRepeatBytes/size+1 {
		t.Errorf("%d requests left, want the oldest %d and the new one", len(sent), firstRepeatBytes/size)
	}
	g.Receive(actor.Addr{Node: journal(3), Port: actor.LanePort(0)}, &meshpb.Leader{Node: uint32(journal(3)), Term: 2})
	if sent := g.after(0); len(sent) != requests+1 {
		t.Errorf("a new leader got %d requests of %d", len(sent), requests+1)
	}
}

func TestReplicasThatNameTwoLeadersInTurnDrawFewRepeats(t *testing.T) {
	g, _ := newGateway(t, 1)
	hear := func(from, leader int, term uint64) {
		g.Receive(actor.Addr{Node: journal(from), Port: actor.LanePort(0)}, &meshpb.Leader{Node: uint32(journal(leader)), Term: term})
	}
	repeats := 0
	for i := range 200 {
		hear(5, 3+i%2, 1)
		repeats += len(g.after(time.Millisecond))
	}
	if repeats == 0 || repeats > 5 {
		t.Errorf("the request was repeated %d times in 200 ms", repeats)
	}
	if hear(4, 4, 2); len(g.after(0)) != 1 {
		t.Error("the winner's own word did not draw the request at once")
	}
}

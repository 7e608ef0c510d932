package producer

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

var agent = model.NodeOf(model.Agent, 1)

func journal(number int) model.NodeID { return model.NodeOf(model.Journal, number) }

func topology(version uint64, replicas ...int) *journalpb.Topology {
	t := &journalpb.Topology{Version: version, Lanes: []*journalpb.LaneConfig{{}}}
	for _, number := range replicas {
		t.Nodes = append(t.Nodes, &journalpb.JournalNode{Id: uint32(journal(number)), MeshAddress: "simulated"})
		t.Lanes[0].Replicas = append(t.Lanes[0].Replicas, uint32(journal(number)))
	}
	return t
}

// world is a producer, and journal nodes that share one log and take its inputs as a leader does.
type world struct {
	*simnet.Sim
	producer *Producer
	topology *journalpb.Topology
	leader   model.NodeID
	term     uint64
	// added and logged count inputs.
	added, logged uint64
}

// sender adds as many inputs as it is told to.
type sender struct{ *world }

func (s sender) Flush() { s.producer.Flush() }

func (s sender) Receive(from actor.Addr, msg any) {
	if n, ok := msg.(int); !s.producer.Receive(from, msg) && ok {
		for range n {
			s.added++
			s.producer.Add(&model.Input{Kind: model.KindControl, Seq: s.added, Body: make([]byte, 2000)})
		}
	}
}

func newWorld(seed uint64) *world {
	w := &world{Sim: simnet.New(seed), topology: topology(1, 1, 2, 3), leader: journal(1)}
	for number := 1; number <= 4; number++ {
		w.Add(journal(number), func(n *simnet.Node) {
			n.Spawn(actor.PortMain, w.serve)
			n.Spawn(actor.LanePort(0), w.serve)
		})
	}
	w.Add(agent, func(n *simnet.Node) {
		n.Spawn(actor.PortMain, func(env actor.Env) actor.Actor {
			w.producer = New(env, w.topology)
			return sender{w}
		})
	})
	w.Run(time.Millisecond)
	return w
}

func (w *world) serve(env actor.Env) actor.Actor {
	return simnet.Func(func(from actor.Addr, msg any) {
		switch m := msg.(type) {
		case *meshpb.GetTopology:
			env.Send(from, w.topology)
		case *meshpb.WhoLeads:
			env.Send(from, &meshpb.Leader{Node: uint32(w.leader), Term: w.term})
		case *meshpb.Offer:
			env.Send(from, &meshpb.OfferReply{Id: m.Id, Status: w.admit(env.Self().Node, m), Leader: uint32(w.leader)})
		}
	})
}

func (w *world) admit(node model.NodeID, offer *meshpb.Offer) meshpb.OfferReply_Status {
	if node != w.leader {
		return meshpb.OfferReply_STATUS_NOT_LEADER
	}
	if w.Rand().IntN(20) == 0 {
		return meshpb.OfferReply_STATUS_BUSY
	}
	for in := range model.Inputs(offer.Inputs) {
		if in.Seq > w.logged+1 {
			return meshpb.OfferReply_STATUS_GAP
		}
		w.logged = max(w.logged, in.Seq)
	}
	return meshpb.OfferReply_STATUS_SAVED
}

func (w *world) add(n int) { w.Node(agent).Post(actor.Addr{Node: agent, Port: actor.PortMain}, n) }

// drain runs until all is saved, and checks after every event that nothing is called saved too soon.
func (w *world) drain(t *testing.T, total uint64) {
	t.Helper()
	done := w.RunUntil(5*time.Minute, func() bool {
		saved, _ := w.producer.Saved(0)
		if saved > w.logged {
			t.Fatalf("%d inputs are called saved, and the log has %d", saved, w.logged)
		}
		return saved == total
	})
	if !done || w.producer.Buffered() != 0 {
		t.Fatalf("%d of %d inputs are in the log, and %d bytes are buffered", w.logged, total, w.producer.Buffered())
	}
}

func TestEveryInputIsSavedThroughLossAndFailovers(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(seed)
		w.Network = simnet.Conditions{Latency: time.Millisecond, Jitter: time.Millisecond, Loss: 0.1, Duplicate: 0.1, Reorder: 0.1}
		for i := range 100 {
			w.After(time.Duration(i)*20*time.Millisecond, func() { w.add(30) })
		}
		for i := range 5 {
			w.After(time.Duration(i)*700*time.Millisecond, func() {
				w.Heal()
				w.Isolate(w.leader)
				w.leader, w.term = journal(1+(i+1)%3), w.term+1
			})
		}
		w.drain(t, 3000)
	}
}

func TestALaneIsFoundAfterItHasMoved(t *testing.T) {
	w := newWorld(1)
	w.Node(journal(1)).Crash()
	w.topology, w.leader, w.term = topology(2, 4), journal(4), 1
	// The nodes that have let the lane go no longer answer for it.
	w.Filter = func(_, to actor.Addr, _ any) bool { return to.Port == actor.PortMain || to.Node == w.leader }
	w.add(10)
	w.drain(t, 10)
}

func TestOffersInFlightAreBounded(t *testing.T) {
	env := actortest.NewEnv(actor.Addr{Node: agent})
	p := New(env, topology(1, 1))
	for seq := range uint64(2 * maxOffers) {
		p.Add(&model.Input{Kind: model.KindControl, Seq: seq + 1, Body: make([]byte, offerBytes)})
	}
	p.Flush()
	offers := actortest.Take[*meshpb.Offer](env)
	if len(offers) != flightBytes/offerBytes {
		t.Fatalf("%d offers are in flight", len(offers))
	}
	lane := actor.Addr{Node: journal(1), Port: actor.LanePort(0)}
	p.Receive(lane, &meshpb.OfferReply{Id: offers[1].Id})
	p.Receive(actor.Addr{Node: agent, Port: lane.Port}, &meshpb.OfferReply{Id: offers[0].Id})
	if saved, _ := p.Saved(0); saved != 0 {
		t.Errorf("%d inputs are called saved before a journal node has confirmed the first", saved)
	}
	p.Receive(lane, &meshpb.OfferReply{Id: offers[0].Id, Status: meshpb.OfferReply_STATUS_INVALID, Detail: "the reason"})
	if env.Err == nil || !strings.Contains(env.Err.Error(), "the reason") {
		t.Errorf("a refusal ends in %v", env.Err)
	}
}

func TestSmallOffersInFlightAreBounded(t *testing.T) {
	env := actortest.NewEnv(actor.Addr{Node: agent})
	p := New(env, topology(1, 1))
	for seq := range uint64(2 * maxOffers) {
		env.Clock += time.Second
		p.Add(&model.Input{Kind: model.KindControl, Seq: seq + 1})
		p.Flush()
	}
	if offers := actortest.Take[*meshpb.Offer](env); len(offers) != maxOffers {
		t.Fatalf("%d offers are in flight", len(offers))
	}
}

func TestAnInputWaitsOneGapHoweverLongTheRoundTrip(t *testing.T) {
	for _, named := range []time.Duration{0, 250 * time.Microsecond, 5 * time.Millisecond} {
		t.Run(named.String(), func(t *testing.T) {
			env, gap := actortest.NewEnv(actor.Addr{Node: agent}), cmp.Or(named, firstGap)
			p := New(env, topology(1, 1))
			offersAfter := func(wait time.Duration) []*meshpb.Offer {
				env.Clock += wait
				p.Add(&model.Input{Kind: model.KindControl})
				p.Flush()
				return actortest.Take[*meshpb.Offer](env)
			}
			first := offersAfter(time.Second)
			if len(first) != 1 {
				t.Fatal("an input waited although no offer had left lately")
			}
			p.Receive(actor.Addr{Node: p.Leader(0), Port: actor.LanePort(0)}, &meshpb.OfferReply{Id: first[0].Id, Gap: int64(named)})
			for range 3 {
				if len(offersAfter(0)) != 1 {
					t.Error("an input waited although a lull had saved turns")
				}
			}
			for range 10 {
				if len(offersAfter(gap/2)) != 0 {
					t.Error("an input did not wait for company")
				}
				if len(offersAfter(gap/2)) != 1 {
					t.Error("an input waited past the gap")
				}
			}
		})
	}
}

func TestAWaitingInputLeavesThoughNothingElseHappens(t *testing.T) {
	w := newWorld(1)
	offers := 0
	w.Filter = func(_, _ actor.Addr, msg any) bool {
		if _, ok := msg.(*meshpb.Offer); ok {
			offers++
		}
		return false
	}
	w.Run(time.Second)
	w.add(1)
	w.Run(firstGap / 2)
	w.add(1)
	if w.Run(firstGap); offers != 2 {
		t.Errorf("%d offers left within a gap of the second input", offers)
	}
}

func TestOffersOnASlowLinkAreNotRepeated(t *testing.T) {
	w := newWorld(1)
	w.Node(agent).SendDelay = 2 * time.Second
	sent := 0
	w.Filter = func(_, _ actor.Addr, msg any) bool {
		offer, _ := msg.(*meshpb.Offer)
		sent += len(offer.GetInputs())
		return true
	}
	w.add(500)
	w.Run(time.Millisecond)
	once := sent
	if w.Run(1900 * time.Millisecond); sent != once || once < 500*2000 {
		t.Errorf("%d bytes were offered at first, and %d before any could be answered", once, sent)
	}
	w.drain(t, 500)
}

func TestALeaderThatRefusesIsNotSentEverythingAgain(t *testing.T) {
	w := newWorld(1)
	sent := 0
	w.Filter = func(_, _ actor.Addr, msg any) bool {
		switch m := msg.(type) {
		case *meshpb.Offer:
			sent += len(m.Inputs)
		case *meshpb.OfferReply:
			m.Status = meshpb.OfferReply_STATUS_GAP
		}
		return true
	}
	const inputs, ticks = 4000, 4
	w.add(inputs)
	if w.Run(ticks*tickEvery + time.Millisecond); sent < inputs*2000 || sent > inputs*2100+ticks*(firstRepeatBytes+offerBytes) {
		t.Errorf("%d bytes were sent for %d", sent, inputs*2000)
	}
	w.Filter = nil
	w.drain(t, inputs)
}

func TestALeaderWhoseCrossingsAreRefusedGoesOn(t *testing.T) {
	w := newWorld(1)
	leader := w.Node(journal(4))
	leader.Spawn(actor.LanePort(1), func(env actor.Env) actor.Actor {
		w.producer = New(env, w.topology)
		return sender{w}
	})
	w.Filter = func(_, _ actor.Addr, msg any) bool {
		if m, ok := msg.(*meshpb.OfferReply); ok {
			m.Status = meshpb.OfferReply_STATUS_INVALID
		}
		return true
	}
	leader.Post(actor.Addr{Node: leader.ID(), Port: actor.LanePort(1)}, 3)
	if w.Run(time.Second); leader.Err() != nil {
		t.Fatal(leader.Err())
	}
	w.Filter = nil
	if w.Run(time.Second); w.logged != 3 || w.producer.Buffered() > 0 {
		t.Errorf("%d are saved, and %d bytes wait", w.logged, w.producer.Buffered())
	}
}

func TestATopologyThatLeadsNowhereIsIgnored(t *testing.T) {
	w := newWorld(1)
	nodeless, unreplicated := topology(2, 1), topology(2, 1)
	nodeless.Nodes, unreplicated.Lanes = nil, append(unreplicated.Lanes, new(journalpb.LaneConfig))
	for _, wrong := range []*journalpb.Topology{nodeless, unreplicated} {
		if w.producer.Receive(actor.Addr{Node: journal(1)}, wrong); w.producer.Topology() == wrong {
			t.Errorf("it has adopted %v", wrong)
		}
	}
}

package replies

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

const step, stepsPerTick = 20 * time.Millisecond, 5

var (
	agent   = actor.Addr{Node: model.NodeOf(model.Agent, 1), Port: actor.PortMain}
	gateway = actor.Addr{Node: model.NodeOf(model.Journal, 2), Port: actor.PortGateway}
	session = model.SessionAddress(1 << 40)
)

// scenario is a lane whose cell replies to one listener in each epoch. The promise is that each reply comes once and in order, or after word of its loss.
type scenario struct {
	*rand.Rand
	atRelay, atListener *actortest.Env
	relay               *Relay
	cursor              *Cursor
	progress            Progress
	address             uint64
	payload             []byte
	// The copies have the replies after delivered, through epoch.
	epoch, delivered model.Epoch
	mail             []func()
	// While cut, all messages are lost. While stormy, some are lost, repeated and overtaken.
	cut, stormy bool
	// quiet is what the listener says of itself.
	quiet bool
	plant func(*meshpb.Replies)

	last, gap            model.Epoch
	notices, sent, whole int
	broken               error
}

func newScenario(seed uint64, listener actor.Addr) *scenario {
	s := &scenario{Rand: rand.New(rand.NewPCG(seed, 0)), atRelay: actortest.NewEnv(actor.Addr{}), atListener: actortest.NewEnv(listener), address: session}
	if listener == agent {
		s.address = model.AgentAddress(agent.Node)
	}
	s.cursor = NewCursor(s.atListener)
	s.elect()
	return s
}

// elect kills the leader with its relay.
func (s *scenario) elect() {
	s.relay, s.progress = NewRelay(s.atRelay), Progress{Lane: 1, Term: s.progress.Term + 1, Lacks: s.delivered, Through: s.delivered}
}

func (s *scenario) fault(oneIn int) bool { return s.stormy && s.IntN(oneIn) == 0 }

func (s *scenario) run(d time.Duration) *scenario {
	for range d / step {
		s.epoch, s.atRelay.Clock, s.atListener.Clock = s.epoch+1, s.atRelay.Clock+step, s.atRelay.Clock+step
		s.turnOfRelay()
		s.cursor.Listen(&journalpb.Topology{Nodes: []*journalpb.JournalNode{{}}}, &meshpb.Listen{Quiet: s.quiet})
		for _, m := range actortest.Take[any](s.atListener) {
			s.mail = append(s.mail, func() { s.relay.Receive(s.atListener.Self(), m) })
		}
		s.mail = slices.DeleteFunc(s.mail, func(deliver func()) bool {
			if !s.cut && !s.fault(3) {
				deliver()
			}
			return !s.fault(3)
		})
	}
	return s
}

func (s *scenario) turnOfRelay() {
	passed := Passed{Tick: s.epoch%stepsPerTick == 0}
	for ; s.progress.Through < s.epoch; s.progress.Through++ {
		n := uint64(s.progress.Through + 1)
		passed.Replies = append(passed.Replies, Pack(&meshpb.Output{
			Address: s.address, Cell: 1, Epoch: n, Number: n, Tag: -int64(n), Payload: &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: s.payload}},
		}))
	}
	passed.Progress = s.progress
	s.relay.Receive(actor.Addr{}, passed)
	s.relay.Flush()
	for _, msg := range actortest.Take[any](s.atRelay) {
		switch m := msg.(type) {
		case Delivered:
			s.delivered = max(s.delivered, m.Epoch)
		case *meshpb.Replies:
			s.mail = append(s.mail, func() { s.take(m) })
		}
	}
}

func (s *scenario) take(m *meshpb.Replies) {
	if s.sent += len(slices.Collect(All(m.Packed))); s.plant != nil {
		s.plant(m)
	}
	step, _ := s.cursor.Take(actor.Addr{}, m)
	if step.Gap != 0 {
		s.gap, s.notices = step.Gap, s.notices+1
	}
	for r := range All(step.Packed) {
		if r.Epoch <= s.last || r.Epoch > max(s.last, s.gap)+1 || r.Tag != -int64(r.Number) {
			s.broken = fmt.Errorf("%+v follows reply %d, and a loss through %d", r, s.last, s.gap)
		}
		if s.last = r.Epoch; r.Flags&Omitted == 0 {
			s.whole++
		}
	}
	if step.Through > max(s.last, s.gap) {
		s.broken = fmt.Errorf("the cursor is at %d, after reply %d and a loss through %d", step.Through, s.last, s.gap)
	}
}

// heal returns how the promise was broken, if it was.
func (s *scenario) heal() error {
	s.cut, s.stormy = false, false
	if owed := s.epoch; s.run(time.Second).last < owed {
		return fmt.Errorf("replies stop at %d of %d", s.last, owed)
	}
	return s.broken
}

func storm(seed uint64, plant func(*meshpb.Replies)) error {
	s := newScenario(seed, []actor.Addr{agent, gateway}[seed%2])
	s.stormy, s.plant = true, plant
	for range 20 {
		if s.cut = s.fault(4); s.fault(8) {
			s.delivered = s.epoch // The copies start again from a checkpoint.
			s.elect()
		} else if s.fault(3) {
			s.elect()
		}
		s.run(time.Duration(s.IntN(2000)) * time.Millisecond)
	}
	return s.heal()
}

func TestEachReplyComesOnceAndInOrderOrItsLossIsTold(t *testing.T) {
	for seed := range uint64(200) {
		if err := storm(seed, nil); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestPlantedBugsAreNoticed(t *testing.T) {
	for name, plant := range map[string]func(*meshpb.Replies){
		"a relay hides what it lacks": func(m *meshpb.Replies) { m.Lacks = 0 },
		"a listener steps over holes": func(m *meshpb.Replies) { m.From = 0 },
		"terms are not told apart":    func(m *meshpb.Replies) { m.Term = 1 },
	} {
		if !slices.ContainsFunc([]uint64{1, 2, 3, 4}, func(seed uint64) bool { return storm(seed, plant) != nil }) {
			t.Error("unnoticed:", name)
		}
	}
}

func TestALossIsToldOnceAndOnlyIfNobodyHasTheReplies(t *testing.T) {
	for name, c := range map[string]struct {
		listener   actor.Addr
		away       time.Duration
		neverHeard bool
		elects     bool
		notices    int
	}{
		"a leader dies":                           {listener: gateway, elects: true},
		"a gateway is away":                       {listener: gateway, away: KeptFor / 2},
		"a gateway first reaches a relay late":    {listener: gateway, away: KeptFor / 2, neverHeard: true},
		"a gateway misses a relay's whole term":   {listener: gateway, away: 2 * meetWithin, neverHeard: true, elects: true, notices: 1},
		"an agent is away":                        {listener: agent, away: KeptFor / 2},
		"an agent is away for too long":           {listener: agent, away: 2 * KeptFor, notices: 1},
		"an agent first reaches a relay too late": {listener: agent, away: 2 * KeptFor, neverHeard: true, notices: 1},
		"an agent is away as a leader dies":       {listener: agent, away: agentGrace - time.Second, elects: true},
		"an agent is long away as a leader dies":  {listener: agent, away: 2 * agentGrace, elects: true, notices: 1},
	} {
		s := newScenario(1, c.listener)
		s.cut = c.neverHeard
		s.run(5 * time.Second).cut = true
		if s.run(c.away); c.elects {
			s.elect()
		}
		if err := s.heal(); err != nil || s.notices != c.notices {
			t.Errorf("%s: %d notices, %v", name, s.notices, err)
		}
	}
}

func TestAHoleIsFilledOnceHoweverManyMessagesMeetIt(t *testing.T) {
	s := newScenario(1, agent).run(time.Second)
	s.cut = true
	s.run(step)
	const late = 50
	for range late {
		s.epoch++
		s.turnOfRelay()
	}
	if err := s.heal(); err != nil || s.sent > int(s.epoch)+late+stepsPerTick {
		t.Errorf("%d replies were sent for %d: %v", s.sent, s.epoch, err)
	}
}

func TestAGatewayIsSparedAFloodThatNobodyListensFor(t *testing.T) {
	s := newScenario(1, gateway)
	s.payload = make([]byte, spareBytes*2/3)
	if err := s.run(time.Second).heal(); err != nil || s.whole == 0 || s.whole > int(s.epoch)/stepsPerTick+1 {
		t.Errorf("%d of %d payloads were sent: %v", s.whole, s.epoch, err)
	}
}

func TestAnAgentGetsOnlyItsOwnRepliesWhateverItAsksFor(t *testing.T) {
	own := model.AgentAddress(agent.Node)
	addresses := []uint64{session, model.AgentAddress(model.NodeOf(model.Agent, 2)), own}
	for listener, want := range map[model.NodeID][]uint64{agent.Node: {own}, gateway.Node: {session}, model.NodeOf(model.Worker, 1): nil} {
		env, passed := actortest.NewEnv(actor.Addr{}), Passed{Progress: Progress{Lane: 1, Term: 1}, Tick: true}
		relay := NewRelay(env)
		relay.Receive(actor.Addr{Node: listener, Port: actor.PortGateway}, &meshpb.Listen{Addresses: addresses})
		for _, address := range addresses {
			passed.Replies = append(passed.Replies, Pack(&meshpb.Output{Address: address}))
		}
		relay.Receive(actor.Addr{}, passed)
		var got []uint64
		for _, m := range actortest.Take[*meshpb.Replies](env) {
			for r := range All(m.Packed) {
				got = append(got, r.Address)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("%v gets the replies to %x", listener, got)
		}
	}
}

func TestAQuietGatewayHearsLittleHoldsNothingBackAndMissesNothing(t *testing.T) {
	s, messages := newScenario(1, gateway), 0
	s.quiet, s.plant = true, func(*meshpb.Replies) { messages++ }
	if s.run(11 * time.Second); messages > 6 || s.delivered+stepsPerTick < s.epoch {
		t.Errorf("it had %d messages, and replies are delivered through epoch %d of %d", messages, s.delivered, s.epoch)
	}
	s.quiet = false
	if owed := s.epoch; s.run(3*step).last < owed || s.notices > 0 || s.broken != nil {
		t.Errorf("once woken, it has reply %d of %d, after %d losses: %v", s.last, owed, s.notices, s.broken)
	}
}

func TestAGatewayThatStartsGetsALongLogInSmallTurns(t *testing.T) {
	s, most := newScenario(1, gateway), 0
	for range 10 * burstBatches {
		s.epoch++
		s.turnOfRelay()
	}
	for owed := s.epoch; s.last < owed && s.epoch < owed+100; {
		before := s.sent
		most = max(most, s.run(step).sent-before)
	}
	// A tick and an answer may each start a burst.
	if err := s.heal(); err != nil || s.notices > 0 || most > 2*burstBatches {
		t.Errorf("it was sent %d replies at once, and told of %d losses: %v", most, s.notices, err)
	}
}

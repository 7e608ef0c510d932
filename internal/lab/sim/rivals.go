package sim

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

// In some seeds the first provider's agent runs on several machines, which reach the same devices. They are drained, stopped,
// killed, paused and cut off, beside the seed's other faults.

const (
	firstRivalSeed, rivalsEvery = 40, 6
	rivalMachines               = 3
	// longCommand is in the payload of one that takes longCommandFor.
	longCommand    = `"program":"long"`
	longCommandFor = model.Time(20 * time.Second)
)

// rivals is the actor on an agent's node that runs the turns in charge of all its machines. As with real links, the cluster's messages go to the one that spoke last.
type rivals struct {
	world    *world
	env      actor.Env
	machines []*machine
	link     *machine
	// handovers counts the incarnations that have ended so.
	handovers int
}

// machine runs one process of an agent. It stands by on a node of its own, which has a seat's id.
type machine struct {
	*rivals
	seat      *simnet.Node
	candidate agent.Candidate
	// runs says that its process does. life counts its turns, so that no timer outlasts its own.
	runs bool
	life int
	// holder and driver are set during a turn in charge.
	holder *agent.Agent
	driver *driver
	turn   *agent.Turn

	// One that is cut off sends nothing, and gets nothing unless it hears.
	cut, hears, paused bool
	// held is what has come during a pause.
	held []func()
}

// turnEnv is a machine's view of the agent's node, or of its seat.
type turnEnv struct {
	actor.Env
	machine *machine
	life    int
}

type (
	turnTimer struct {
		turnEnv
		msg any
	}
	// errand is run in the actor's turn.
	errand func()
)

func (w *world) hasRivals() bool {
	return w.rivalled || !w.unrivalled && w.seed >= firstRivalSeed && w.seed%rivalsEvery == 4 && !w.calm && w.rules.HandsOverWindows() && !w.cutsOneSide() && !w.losesAMachine() && !w.grows()
}

// startRivals follows each start of the agent's node, which all the machines fail with.
func (w *world) startRivals(env actor.Env) actor.Actor {
	if w.rivals == nil {
		w.rivals = &rivals{world: w}
		for i := range rivalMachines {
			w.rivals.machines = append(w.rivals.machines, &machine{rivals: w.rivals, seat: w.net.Add(env.Self().Node.Seat(i), func(*simnet.Node) {})})
		}
		w.tamper = append(w.tamper, func(from, to actor.Addr, _ any) bool {
			return !slices.ContainsFunc(w.rivals.machines, func(m *machine) bool { return m.cut && (from.Node == m.seat.ID() || to.Node == m.seat.ID()) })
		})
	}
	r := w.rivals
	r.env, r.link = env, nil
	for i, m := range r.machines {
		m.kill()
		m.start(i == 0)
	}
	return r
}

func (r *rivals) do(f func()) {
	r.world.agents[0].Post(actor.Addr{Node: r.world.agents[0].ID(), Port: actor.PortMain}, errand(f))
}

func (r *rivals) Receive(from actor.Addr, msg any) {
	switch m := msg.(type) {
	case errand:
		m()
	case turnTimer:
		if m.life == m.machine.life {
			m.machine.deliver(from, m.msg)
		}
	default:
		if r.link != nil && (!r.link.cut || r.link.hears) {
			r.link.deliver(from, msg)
		}
	}
}

func (r *rivals) Flush() {
	for _, m := range r.machines {
		if m.holder != nil && !m.paused {
			m.holder.Flush()
		}
	}
}

// inCharge returns the machine whose turn began last, or nil.
func (r *rivals) inCharge() (latest *machine) {
	for _, m := range r.machines {
		if m.holder != nil && (latest == nil || m.driver.incarnation > latest.driver.incarnation) {
			latest = m
		}
	}
	return latest
}

func (m *machine) deliver(from actor.Addr, msg any) {
	if life := m.life; m.paused {
		m.held = append(m.held, func() {
			if life == m.life {
				m.deliver(from, msg)
			}
		})
	} else if m.holder != nil {
		m.holder.Receive(from, msg)
	}
}

// start starts its process, unless that runs.
func (m *machine) start(insists bool) {
	if !m.runs {
		m.runs, m.candidate = true, agent.Candidate{Insists: insists}
		m.standBy()
	}
}

func (m *machine) endTurn() {
	if m.driver != nil {
		m.driver.heard.excused = true
	}
	m.life, m.holder, m.driver, m.turn, m.held = m.life+1, nil, nil, nil, nil
	m.seat.Kill()
}

func (m *machine) kill() {
	m.endTurn()
	m.runs, m.paused = false, false
}

func (m *machine) standBy() {
	m.endTurn()
	m.seat.Start()
	life := m.life
	m.seat.Spawn(actor.PortMain, func(env actor.Env) actor.Actor {
		return agent.NewStandby(seatEnv{turnEnv{env, m, life}, env}, m.world.latestTopology(), m.candidate)
	})
}

func (m *machine) hold(turn *agent.Turn) {
	m.endTurn()
	m.turn, m.driver = turn, newDriver(m.world, 0, rand.New(rand.NewPCG(m.env.Rand().Uint64(), 0)))
	start, driver := agent.Start{Turn: *turn, StopsWithin: m.world.stopsWithin}, agent.Driver(m.driver)
	if m.world.equip != nil {
		driver = m.world.equip(m.driver)
	}
	m.holder = start.New(turnEnv{m.env, m, m.life}, m.world.topology, driver)
	m.driver.outOfNews, m.driver.machine = m.holder.OutOfNews, m
}

// ended goes on as a real process would. One that stops for good is started again, as by its supervisor.
func (m *machine) ended(cause error) {
	if turn, comes := errors.AsType[*agent.Turn](cause); comes {
		m.hold(turn)
		return
	}
	if displaced, was := errors.AsType[*agent.Displaced](cause); was && displaced.HandedOver {
		m.handovers++
	}
	if m.turn != nil && m.candidate.GoesOnAfter(m.turn, cause) {
		m.standBy()
		return
	}
	if !errors.Is(cause, agent.ErrSuperseded) && !errors.Is(cause, agent.ErrOutdated) && !errors.Is(cause, agent.ErrTooEarly) {
		m.world.violated(Progress, "an agent's process stopped: %v", cause)
	}
	m.kill()
	m.start(false)
}

func (m *machine) pause() {
	m.paused = m.runs
	m.seat.Pause()
}

func (m *machine) resume() {
	held := m.held
	m.paused, m.held = false, nil
	m.seat.Resume()
	for _, deliver := range held {
		deliver()
	}
}

// stop is a SIGTERM.
func (m *machine) stop() {
	const patience = 3 * time.Second
	if m.holder == nil {
		m.kill()
		return
	}
	m.deliver(m.env.Self(), agent.Leave{Patience: patience})
	life := m.life
	m.world.net.After(patience+time.Second, func() { turnEnv{m.env, m, life}.later(m.kill) })
}

// drain is an operator's request, which the control lane's leader takes.
func (m *machine) drain() {
	if m.holder == nil {
		return
	}
	drain := &journalpb.AgentDrain{Incarnation: m.holder.Incarnation(), Lasts: int64(time.Hour)}
	in := model.Input{Kind: model.KindControl, Source: model.SourceOf(clientNode, 0), Body: model.Marshal(&journalpb.Control{Kind: &journalpb.Control_AgentDrain{AgentDrain: drain}})}
	for _, j := range m.world.journals {
		m.world.net.Node(clientNode).Post(actor.Addr{Node: j.ID(), Port: actor.LanePort(model.ControlLane)}, &meshpb.Offer{Inputs: in.Append(nil)})
	}
}

// later runs f in another turn of the actor, unless the machine's own has ended by then.
func (e turnEnv) later(f func()) {
	e.machine.do(func() {
		if e.life == e.machine.life {
			f()
		}
	})
}

func (e turnEnv) Fail(cause error) { e.later(func() { e.machine.ended(cause) }) }

func (e turnEnv) After(d time.Duration, msg any) { e.Env.After(d, turnTimer{e, msg}) }

func (e turnEnv) Send(to actor.Addr, msg any) {
	if _, left := msg.(agent.Leave); left {
		e.later(e.machine.kill)
	} else if !e.machine.cut {
		e.machine.link = e.machine
		e.Env.Send(to, msg)
	}
}

func (e turnEnv) SendWithin(_ time.Duration, to actor.Addr, msg any) { e.Send(to, msg) }

// seatEnv is that of a standby, which has its node to itself.
type seatEnv struct {
	turnEnv
	own actor.Env
}

func (e seatEnv) After(d time.Duration, msg any) { e.own.After(d, msg) }
func (e seatEnv) Send(to actor.Addr, msg any)    { e.own.Send(to, msg) }

// mishap begins something that befalls one machine, and returns what ends it.
type mishap struct {
	name  string
	begin func(m *machine) (end func())
}

var (
	drained   = mishap{"drain", func(m *machine) func() { m.drain(); return func() {} }}
	signalled = mishap{"stop", func(m *machine) func() { m.stop(); return func() { m.kill(); m.start(m.world.rand.IntN(2) == 0) } }}
	killed    = mishap{"kill", func(m *machine) func() { m.kill(); return func() { m.start(m.world.rand.IntN(2) == 0) } }}
	frozen    = mishap{"pause", func(m *machine) func() { m.pause(); return m.resume }}
	stalled   = mishap{"stall", func(m *machine) func() {
		m.cut, m.hears = true, !m.world.calm && m.world.rand.IntN(3) == 0
		return func() { m.cut = false }
	}}
)

// befall has a mishap strike the machine that is in charge at some time, or else the first.
func (w *world) befall(what mishap, at, length time.Duration) {
	w.faultsEnd = max(w.faultsEnd, at+length)
	w.net.After(at, func() {
		w.rivals.do(func() {
			m := w.rivals.inCharge()
			if m == nil {
				m = w.rivals.machines[0]
			}
			w.result.Coverage.Faults++
			w.log.Info("fault", "at", w.net.Now(), "kind", "agent's machine: "+what.name, "node", m.seat.ID().Role(), "for", length)
			end := what.begin(m)
			w.net.After(length, func() {
				if w.agents[0].Up() {
					w.rivals.do(end)
				} else {
					m.cut = false // Its next start sees to the rest.
				}
			})
		})
	})
}

func (w *world) scheduleMishaps() {
	if !w.hasRivals() || w.calm {
		return
	}
	for range pick(w.rand, 1, 2, 5) {
		length := w.between(time.Millisecond, pick[time.Duration](w.rand, 1, 8, 18)*time.Second)
		w.befall(pick(w.rand, drained, drained, signalled, killed, frozen, stalled), w.between(0, faultsFor), length)
	}
}

// checkUnrivalled demands that no other machine has a device open as one takes it. A frozen one cannot let go, which is a known limit.
func (d *driver) checkUnrivalled(device int) {
	if d.machine == nil || d.world.agents[0].Paused() {
		return
	}
	for _, other := range d.machine.machines {
		if other != d.machine && other.driver != nil && !other.paused && other.driver.open[device] != nil {
			d.world.violated(Containment, "%s is driven by two agents at once", deviceName(d.provider, device))
		}
	}
}

// noteHandover sees each message. Only a window that a Handover names may be opened by another incarnation than its first.
func (l *deviceLog) noteHandover(_, _ actor.Addr, msg any) bool {
	offer, offers := msg.(*meshpb.Offer)
	for in := range model.Inputs(offer.GetInputs()) {
		var control journalpb.Control
		if !offers || in.Kind != model.KindControl || model.SourceNode(in.Source).Role() != model.Agent || proto.Unmarshal(in.Body, &control) != nil {
			continue
		}
		for _, w := range control.GetHandover().GetWindows() {
			if id := (commandID{cell: model.CellID(w.Cell), reservation: w.Id}); w.NextCommand != 0 && l.fences[id] == in.Source {
				delete(l.fences, id)
			}
		}
	}
	return true
}

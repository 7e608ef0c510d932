package agent

import (
	"errors"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/versions"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/journal/replies"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/stall"
)

const (
	// heartbeatInterval paces WatchSchedule, whose absence the grid takes for silence.
	heartbeatInterval = 250 * time.Millisecond
	// After a silence of doubtAfter, the grid may soon have revoked the agent's windows.
	doubtAfter = 4 * heartbeatInterval
	// askNothing is an epoch that no grid reaches, so a WatchSchedule that names it is only a heartbeat.
	askNothing = model.Epoch(math.MaxUint64)
	// maxUnsavedBytes is how far the journal may fall behind before the agent
	// stops taking results from its driver.
	maxUnsavedBytes = 128 << 20
)

// ErrSuperseded stops an agent that the grid does not hold to be in charge of its devices.
var ErrSuperseded = errors.New("the grid names another incarnation of this agent, or refused this one: " +
	"run one process for each agent node, and give each device to one agent; " +
	"if its provider has another agent or its name is another's, get a new name from `reprise cluster add-agent`, which says whom to remove")

type (
	heartbeat struct{}
	alarm     struct{ due time.Duration }
)

// Agent is the actor at an agent node's actor.PortMain.
type Agent struct {
	env      actor.Env
	driver   Driver
	listener Listener // nil unless the driver is one
	outbox   *outbox
	cursor   *replies.Cursor
	started  time.Duration // uptime
	clock    clock

	devices  []*device
	byName   map[string]*device
	versions versions.Table
	windows  map[windowID]*window
	// closed windows are remembered while an update could still name them.
	closed []*window
	// Only the active devices need a look before restUntil, when another's window starts or ends.
	active    []*device
	restUntil model.Time

	// The schedule is held as of this epoch, which was sealed at gridTime.
	epoch    model.Epoch
	gridTime model.Time
	// newest is the latest epoch that any update has named, and changed says that one
	// has changed the schedule since the last heartbeat.
	newest  model.Epoch
	changed bool
	// watchedAt is the uptime of the latest WatchSchedule.
	watchedAt time.Duration
	// wokeAt is when its last long silence ended. No command starts until the schedule is from after that.
	wokeAt model.Time
	// sparesUntil is the uptime before which, after that silence, no running command is told to stop.
	sparesUntil time.Duration
	// departure is set once it has been asked to leave, and drain is the grid's wish for that, if any.
	departure *departure
	drain     *journalpb.AgentDrain
	// startedDown says that some device did.
	startedDown bool
	// named is the incarnation that the latest schedule names.
	named uint64
	// claimed says that the grid had answered just before its start.
	claimed bool
	// polled is the latest Progress.Through, and delivering came with it.
	polled     model.Time
	delivering bool
	// inCharge says that the schedule names this incarnation, and applied how
	// many of its control inputs the grid has taken into account.
	inCharge bool
	applied  uint64

	// tracer may be nil. It was last given the epoch traced.
	tracer Trace
	traced model.Epoch

	// bulletins are not yet offered.
	bulletins []*bulletin
	// remains is set once its devices are lost.
	remains *remains

	lease lease
	pool  pool
	due   bool // something has happened that the devices should see
	// alarmAt is the uptime of the earliest pending alarm, or 0.
	alarmAt   time.Duration
	stopped   bool
	refreshAt time.Duration
}

// New starts a new incarnation of the agent that env belongs to.
func New(env actor.Env, topology *journalpb.Topology, driver Driver) *Agent {
	return Start{}.New(env, topology, driver)
}

// Start is what an incarnation may know beyond its driver.
type Start struct {
	Turn Turn
	// Trace may be nil.
	Trace Trace
	// StopsWithin is how long the equipment may go on after a command is told to stop, or the agent dies. A successor waits for that.
	StopsWithin time.Duration
	// MayNotStop says that StopsWithin is only assumed, so any successor waits for the end of the windows that were not handed over.
	MayNotStop bool
}

// New starts it.
func (s Start) New(env actor.Env, topology *journalpb.Topology, driver Driver) *Agent {
	a := &Agent{
		env: env, driver: driver, tracer: s.Trace, claimed: s.Turn.Claim != nil && !s.Turn.Unanswered, cursor: replies.NewCursor(env), started: env.Uptime(), watchedAt: env.Uptime(),
		outbox: newOutbox(env, producer.New(env, topology), model.SourceOf(env.Self().Node, env.Rand().Uint32())),
		byName: map[string]*device{}, windows: map[windowID]*window{}, pool: pool{byJob: map[model.JobID]int{}},
	}
	a.versions.Base = a.outbox.source // A change that was meant for an earlier incarnation may have been replaced there.
	a.listener, _ = driver.(Listener)
	provider, devices := driver.Describe()
	var down []string
	for i, description := range devices {
		d := newDevice(i, description.GetName())
		if describer, describes := driver.(Describer); describes {
			devices[i] = proto.CloneOf(description)
			devices[i].Gates = gatesOf(describer.Target(i))
		}
		if examiner, examines := driver.(Examiner); examines && examiner.StartsDown(i) {
			d.startedDown, a.startedDown, down = true, true, append(down, d.name)
		}
		a.devices, a.byName[d.name] = append(a.devices, d), d
	}
	start := &journalpb.AgentStart{Provider: provider, Devices: devices, Down: down, Claim: s.Turn.Claim}
	if s.Trace != nil {
		start.Predecessor = s.Trace.Left()
	}
	if a.lease.terms = (&journalpb.Terms{StopsWithin: int64(s.StopsWithin), MayNotStop: s.MayNotStop}); s.Turn.TakesTerms || a.gridTakesTerms() {
		start.Terms = a.lease.terms
	}
	a.outbox.control(&journalpb.Control{Kind: &journalpb.Control_AgentStart{AgentStart: start}})
	env.After(0, heartbeat{})
	return a
}

func gatesOf(target *reprisev1.DeviceTarget) (gates []string) {
	for _, instruction := range target.GetInstructions() {
		gates = append(gates, instruction.Name)
	}
	slices.Sort(gates)
	return slices.Compact(gates)
}

// Receive implements actor.Actor.
func (a *Agent) Receive(from actor.Addr, msg any) {
	if a.stopped {
		return
	} else if salvage, asked := msg.(Salvage); asked && a.remains == nil {
		a.remains = &remains{agent: a, Salvage: salvage, asker: from, since: a.env.Uptime()}
	}
	if a.remains != nil {
		a.remains.receive(from, msg)
		return
	}
	a.watchForSleep()
	if pause := a.env.Uptime() - a.watchedAt; a.inCharge && pause > doubtAfter {
		a.noteWaking(pause)
	}
	// The heartbeat's timer waits behind all other mail, and an agent that works through that is not silent.
	if _, timer := msg.(heartbeat); !timer && a.env.Uptime()-a.watchedAt > 2*heartbeatInterval {
		a.watch(askNothing)
	}
	if a.outbox.producer.Receive(from, msg) {
		a.outbox.collectSaved(a.resultsSaved)
		a.due, a.outbox.deferred = a.due || a.outbox.deferred, false
		return
	}
	switch m := msg.(type) {
	case heartbeat:
		a.heartbeat()
	case stall.Ask:
		a.env.Send(from, a.Progress())
	case Leave:
		d := a.beginDeparture()
		d.asker, d.deadline = &from, a.env.Uptime()+m.Patience
	case Wake:
		a.due = true
	case alarm:
		if m.due == a.alarmAt {
			a.alarmAt, a.due = 0, true
		}
	default:
		if from.Node.Role() == model.Journal {
			a.receiveFromJournal(from, msg)
		}
	}
}

func (a *Agent) receiveFromJournal(from actor.Addr, msg any) {
	switch m := msg.(type) {
	case *meshpb.ScheduleUpdate:
		a.updateSchedule(m)
	case *meshpb.Time:
		a.setTime(m)
	case *meshpb.Commands:
		for _, command := range m.Commands {
			a.receiveCommand(command)
		}
	case *meshpb.Replies:
		a.receiveReplies(from, m)
	case *meshpb.ControlDevice:
		a.env.Send(from, a.control(m.GetRequest()))
	}
}

func (a *Agent) control(request *reprisev1.ControlDeviceRequest) *meshpb.DeviceControlled {
	describer, describes := a.driver.(Describer)
	if d := a.byName[request.GetTarget()]; describes && d != nil && request.GetAction() == "describe" {
		return &meshpb.DeviceControlled{Target: describer.Target(d.index)}
	}
	if a.departure.lettingGo() {
		return &meshpb.DeviceControlled{Error: "the agent is handing over its devices; try again"}
	}
	a.due = true
	return change(&a.versions, request, func() error { return a.driver.Control(a.now(), request) })
}

// Flush implements actor.Actor.
func (a *Agent) Flush() {
	if a.stopped {
		return
	} else if a.remains != nil {
		a.remains.flush()
		return
	}
	// Until the first schedule, the clock may be far out, and the driver must not see it. Only its own schedule says which failures are news.
	if a.due && a.epoch != 0 && (a.inCharge || !a.startedDown) && !a.departure.finished() {
		a.due = false
		a.confirm()
		if a.runDevices(); a.due { // A command has ended, and the next is there.
			a.due = false
			a.runDevices()
		}
	}
	if !a.departure.finished() {
		a.sendBulletins()
	}
	a.depart()
	a.lease.startBy.Store(int64(a.currentUntil()))
	a.outbox.producer.Flush()
}

// Incarnation returns its source id.
func (a *Agent) Incarnation() uint64 { return a.outbox.source }

// Brief implements actor.Brief: drivers do not block.
func (*Agent) Brief() bool { return true }

// refreshInterval spaces out requests for the topology. No other answer tells an agent that the grid has moved.
const refreshInterval = time.Second

func (a *Agent) heartbeat() {
	// While changes arrive without a gap, the rest are on their way. Asking would
	// bring them again from every replica, or the whole schedule, to an agent that is only slow.
	if a.inCharge && a.changed && a.epoch >= a.newest {
		a.watch(askNothing)
	} else {
		a.watch(a.epoch)
	}
	a.changed = false
	a.askTime()
	a.askAfterCommands()
	a.forgetClosed()
	if !a.departure.finished() {
		a.account()
		a.stateTerms()
	}
	a.listen()
	if now := a.env.Uptime(); now >= a.refreshAt {
		a.refreshAt = now + refreshInterval
		a.outbox.producer.Refresh()
	}
	// This also bounds how long a step of the clock goes unnoticed.
	a.due = true
	a.env.After(heartbeatInterval, heartbeat{})
}

// watch tells the grid that the agent lives, and asks for the schedule's changes after an epoch.
func (a *Agent) watch(after model.Epoch) {
	a.watchedAt = a.env.Uptime()
	watch := &meshpb.WatchSchedule{Epoch: uint64(after)}
	for _, replica := range a.outbox.producer.Topology().GetLanes()[model.ControlLane].GetReplicas() {
		a.env.Send(actor.Addr{Node: model.NodeID(replica), Port: actor.PortGrid}, watch)
	}
}

func (a *Agent) listen() { a.cursor.Listen(a.outbox.producer.Topology(), new(meshpb.Listen)) }

func (a *Agent) receiveReplies(relay actor.Addr, m *meshpb.Replies) {
	if !a.outbox.hadResults {
		a.cursor.SkipPast(m) // Those replies are to an earlier incarnation.
	}
	step, _ := a.cursor.Take(relay, m)
	if a.listener == nil {
		return
	}
	if step.Gap != 0 {
		a.env.Log().Warn("programs' replies to this agent may have been lost; they are in the jobs' logs", "lane", m.Lane, "through_epoch", step.Gap)
		a.listener.RepliesLost(a.now())
	}
	for r := range replies.All(step.Packed) {
		a.listener.Reply(a.now(), Reply{Cell: r.Cell, Number: r.Number, Tag: r.Tag, Payload: r.Payload()})
	}
}

// startedAt is when this incarnation began, by the clock as it is set now.
func (a *Agent) startedAt() model.Time { return a.now() - model.Time(a.env.Uptime()-a.started) }

// wakeAt sets an alarm, unless an earlier one is pending.
func (a *Agent) wakeAt(now, at model.Time) {
	wait := max(time.Duration(at-now), time.Microsecond) + a.standstill()
	due := a.env.Uptime() + wait
	// Two readings of one deadline differ by the time between the two clocks' calls.
	const slack = 100 * time.Microsecond
	if wait < heartbeatInterval && (a.alarmAt == 0 || due < a.alarmAt-slack) {
		a.alarmAt = due
		a.env.After(wait, alarm{due})
	}
}

func (a *Agent) resultsSaved(w *Window, results int) {
	if open := a.windows[w.id()]; open != nil && len(open.unsaved) == 0 && open.answeredAt != 0 {
		a.reportStall(open, 0)
	}
	if a.listener != nil {
		a.listener.Saved(a.now(), w, results)
	}
}

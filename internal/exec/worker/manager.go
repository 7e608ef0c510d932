// Package worker runs cells. Its manager learns from the control lane which
// lanes to serve and from their leaders which shards, and runs a tap for each lane and an
// actor for each copy. A worker keeps nothing that cannot be recomputed, and may be killed at any time.
package worker

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/exec/copies"
	"github.com/reprise-grid/reprise/internal/exec/worker/backlog"
	"github.com/reprise-grid/reprise/internal/exec/worker/budget"
	"github.com/reprise-grid/reprise/internal/exec/worker/floods"
	"github.com/reprise-grid/reprise/internal/exec/worker/shares"
	"github.com/reprise-grid/reprise/internal/exec/worker/spill"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/history/cache"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const (
	helloEvery = 200 * time.Millisecond
	// While crossings settle, hellos come more often, since epoch hashes wait for that news.
	eagerHelloEvery = 50 * time.Millisecond
	enlistEvery     = 2 * time.Second
	// diskReserve is what spilling leaves free on the disk. A worker with less memory than that leaves less.
	diskReserve = 2 << 30
)

// Config describes a worker.
type Config struct {
	// Topology may be out of date, as long as one of its nodes still runs.
	Topology *journalpb.Topology
	Disk     disk.FS
	// Zone, if set, replaces the topology's.
	Zone string
	// TelemetryBytes bounds the cache on disk; 0 means the default.
	TelemetryBytes int64
	// MemoryBytes is the worker's budget; 0 means no limit. Heap is as for budget.New.
	MemoryBytes int64
	Heap        budget.Heap
	// Cores is how many busy cells may run at once, beside the shards' own threads; 0 means 1.
	Cores int
	// Threads is how many goroutines may run at once; 0 means as many as Cores.
	Threads int
	// Machine, if set, reads the cores that the worker has, and what it has used.
	Machine func() Cores
	// Post sends a message from any goroutine. If it is nil, cells never leave their shard's thread.
	Post func(to actor.Addr, msg any)
}

// Manager is the actor at a worker's PortMain.
type Manager struct {
	env       actor.Env
	producer  *producer.Producer
	programs  *cell.Programs
	telemetry *cache.Store
	means     means
	overload  overload
	holdings  holdings
	machine   machine
	backlogs  backlog.Planner
	// millicores is what its lanes share. They spread once they use half, which must be before busy cells are slowed.
	millicores int
	zone       string

	lanes []*servedLane
	// closing holds the ports of dismissed copies until they have given back their memory.
	closing             []actor.Port
	startedAt, enlistAt time.Duration
	enlistedIn          uint64 // the term of the control lane
	// enlisted says that the last Enlist was answered.
	enlisted bool
	// news says that a copy has moved on since the last hello.
	news bool
}

// servedLane is a lane that the worker serves, or is leaving.
type servedLane struct {
	id       model.LaneID
	leaving  bool
	answered bool
	term     uint64
	// answeredAt is the uptime of the last answer, or of the first hello.
	answeredAt time.Duration
	// greeted is the router's term at the last hello.
	greeted uint64
	// leaderAhead is how far the leader's uptime seemed ahead of this node's at its last answer.
	leaderAhead time.Duration
	copies      [model.ShardsPerLane]*placedCopy
	window      *copies.Window
	// tapped is what its tap was last told.
	tapped tapOrders
	// rations go with each hello, if there are any or have just been.
	rations *meshpb.Backlogs
	// present is the lane's logical time as of answeredAt, or 0.
	present model.Time
	floods  floods.Watch
	// brakesAt is when the control lane may next be asked for brakes.
	brakesAt time.Duration
}

// placedCopy is the manager's view of a copy.
type placedCopy struct {
	orders   orders
	standing standing
	census   census
}

// standing goes from a copy to the manager.
type standing struct {
	of *placedCopy
	// stamped is the epoch through which every crossing of the copy is.
	stamped model.Epoch
	// bytes is about how much memory its cells take, and crossingBytes its unstamped crossings.
	bytes, crossingBytes int64
}

type helloTick struct{}

// CountCopies asks the manager of the same node how many copies of shards it runs. The answer is a map[uint32]int, by lane.
type CountCopies struct{}

// New starts a worker.
func New(env actor.Env, cfg Config) *Manager {
	env.Send(env.Self(), helloTick{})
	m := &Manager{
		env:        env,
		startedAt:  env.Uptime(),
		zone:       cfg.Zone,
		machine:    machine{read: cfg.Machine},
		producer:   producer.New(env, cfg.Topology),
		programs:   new(cell.Programs),
		millicores: min(1000*max(1, cfg.Threads, cfg.Cores), 1500*max(1, cfg.Cores)),
		telemetry:  cache.Start(env, cfg.Disk, cfg.TelemetryBytes),
		overload:   overload{planner: shares.New(max(1, cfg.Cores))},
		means: means{
			pool: budget.New(cmp.Or(cfg.MemoryBytes, math.MaxInt64), cfg.Heap), errands: newErrands(cfg.Post, max(1, cfg.Cores)),
			files: spill.New(cfg.Disk, min(cfg.MemoryBytes, diskReserve), env.Log()),
		},
	}
	return m
}

// Receive implements actor.Actor.
func (m *Manager) Receive(from actor.Addr, msg any) {
	if m.producer.Receive(from, msg) {
		return
	}
	switch msg := msg.(type) {
	case standing:
		m.news = m.news || msg.stamped != msg.of.standing.stamped
		msg.of.standing = msg
	case stranded:
		m.relayStranded(msg)
	case census:
		msg.of.census = msg
	case loads:
		m.overload.note(m.env.Uptime(), msg)
	case backlogs:
		m.backlogs.Note(m.env.Uptime(), msg.cells, msg.full)
	case senders:
		m.noteSenders(msg)
	case *meshpb.GridAnswer:
		if from.Node.Role() == model.Journal {
			m.overload.learn(msg)
			m.holdings.learn(msg)
			m.learnBacklogged(msg)
		}
	case helloTick:
		m.tick()
		if m.news {
			actor.OnBeat(m.env, eagerHelloEvery, helloTick{})
		} else {
			actor.OnBeat(m.env, helloEvery, helloTick{})
		}
		m.news = false
	case dismissed:
		m.closing = slices.DeleteFunc(m.closing, func(port actor.Port) bool { return port == from.Port })
	case CountCopies:
		m.env.Send(from, m.copies())
	case *meshpb.Roster:
		if from.Node.Role() == model.Journal {
			m.serve(msg)
		}
	case *meshpb.Assignments:
		if id, ok := from.Port.Lane(); ok && from.Node.Role() == model.Journal && m.lane(id) != nil {
			m.assign(m.lane(id), from.Node, msg)
		}
	}
}

// Flush implements actor.Actor.
func (m *Manager) Flush() {
	for _, lane := range m.lanes {
		if m.producer.Term(lane.id) != lane.greeted {
			m.hello(lane) // the answer turns the copies to the new leader's gate
		}
	}
	m.planShares()
	m.producer.Flush()
}

// Brief implements actor.Brief.
func (*Manager) Brief() bool { return true }

// CrossingBytes returns the memory of the crossings that the copies keep, and of those that await their stamps.
// Only the manager's own thread may ask.
func (m *Manager) CrossingBytes() int64 {
	held := m.means.pool.Kept()
	for _, lane := range m.lanes {
		for _, c := range lane.copies {
			if c != nil {
				held += c.standing.crossingBytes
			}
		}
	}
	return held
}

func (m *Manager) lane(id model.LaneID) *servedLane {
	for _, lane := range m.lanes {
		if lane.id == id {
			return lane
		}
	}
	return nil
}

func (m *Manager) copies() map[uint32]int {
	byLane := map[uint32]int{}
	for _, lane := range m.lanes {
		for _, c := range lane.copies {
			if c != nil {
				byLane[uint32(lane.id)]++
			}
		}
	}
	return byLane
}

func (m *Manager) tick() {
	m.overload.due = true
	// A new leader of the control lane has no roster, and can staff no new lane without one.
	term := m.producer.Term(model.ControlLane)
	// A new worker without lanes keeps asking, in case the roster that gave it some was lost. After that it is a spare.
	eager := len(m.lanes) == 0 && m.env.Uptime() < m.startedAt+2*enlistEvery
	if now := m.env.Uptime(); now >= m.enlistAt || !m.enlisted || eager || term != m.enlistedIn {
		m.enlistedIn = term
		if !m.enlisted && m.enlistAt > 0 {
			m.producer.Suspect(model.ControlLane)
			m.producer.Refresh()
		}
		enlist := &meshpb.Enlist{
			ShareBytes: uint64(m.means.pool.Share()), Holdings: m.countHoldings(), Zone: m.zone,
			Cores: uint32(m.overload.planner.Cores()), Crowding: m.overload.planner.Crowding(),
		}
		for _, lane := range m.lanes {
			if !lane.leaving {
				enlist.Lanes = append(enlist.Lanes, uint32(lane.id))
			}
		}
		enlist.Running = slices.Sorted(maps.Keys(m.copies()))
		m.machine.describe(enlist, now)
		m.producer.Send(model.ControlLane, enlist)
		if m.enlistAt, m.enlisted = now+enlistEvery, false; len(enlist.Holdings) > 0 {
			m.enlistAt = now + helloEvery
		} else if m.machine.sharing.GetSeats() > 1 && len(enlist.Running) > 0 {
			m.enlistAt = now + sharingEvery
		}
	}
	m.planRations()
	for _, lane := range m.lanes {
		if !lane.answered {
			m.producer.Suspect(lane.id)
		}
		m.hello(lane)
	}
}

func (m *Manager) hello(lane *servedLane) {
	hello := &meshpb.Hello{Leaving: lane.leaving, RoomBytes: uint64(m.roomFor(lane)), Unanswered: int64(m.env.Uptime() - lane.answeredAt)}
	hello.Millicores, hello.Zone = uint32(m.millicores/len(m.lanes)), m.zone
	hello.Machine, hello.Sharing = m.machine.cores.ID, m.machine.sharing
	hello.Floods, hello.Freed = lane.floods.Named(m.env.Uptime()), lane.floods.TakeFreed()
	m.brakeWithoutLeader(lane, hello.Floods)
	for shard, c := range lane.copies {
		if c != nil {
			hello.Running = append(hello.Running, &meshpb.Running{
				Shard: uint32(shard), Settled: uint64(c.standing.stamped), Bytes: uint64(c.standing.bytes), Cells: uint32(c.census.cells),
			})
		}
	}
	if lane.leaderAhead != 0 {
		hello.Echo, hello.Term = int64(m.env.Uptime()+lane.leaderAhead), lane.term
	}
	lane.answered, lane.greeted = false, m.producer.Term(lane.id)
	m.producer.Send(lane.id, hello)
	if lane.rations != nil {
		m.producer.Send(lane.id, lane.rations)
	}
}

func (m *Manager) serve(roster *meshpb.Roster) {
	m.enlisted, m.machine.sharing = true, cmp.Or(roster.Sharing, m.machine.sharing)
	if roster.TopologyVersion > m.producer.Topology().Version {
		m.producer.Refresh()
	}
	for _, lane := range m.lanes {
		lane.leaving = !slices.Contains(roster.Lanes, uint32(lane.id))
	}
	for _, id := range roster.Lanes {
		if m.lane(model.LaneID(id)) == nil {
			lane := &servedLane{id: model.LaneID(id), answeredAt: m.env.Uptime(), window: copies.NewWindow(m.means.pool.Share())}
			m.env.Spawn(actor.TapPort(lane.id), func(env actor.Env) actor.Actor { return newTap(env, lane.id, lane.window) })
			m.lanes = append(m.lanes, lane)
			m.producer.Suspect(lane.id)
			m.hello(lane)
		}
	}
}

func (m *Manager) assign(lane *servedLane, leader model.NodeID, msg *meshpb.Assignments) {
	if msg.Term < lane.term && leader != m.producer.Leader(lane.id) {
		return
	}
	lane.term, lane.answered, lane.leaderAhead = msg.Term, true, time.Duration(msg.Stamp)-m.env.Uptime()
	lane.answeredAt, lane.present = m.env.Uptime(), model.Time(msg.Present)
	var wanted [model.ShardsPerLane]*meshpb.Assignment
	tapped := tapOrders{leader: leader, feeder: model.NodeID(msg.Feeder), replica: model.NodeID(msg.Replica), accountGap: time.Duration(msg.AccountGap), whole: msg.Whole}
	for _, a := range msg.Shards {
		wanted[a.Shard%model.ShardsPerLane] = a
		tapped.shards |= 1 << (a.Shard % model.ShardsPerLane)
	}
	// The tap hears of a new leader first, since the copies then vouch to that through it.
	tap := actor.Addr{Node: m.env.Self().Node, Port: actor.TapPort(lane.id)}
	if tapped != lane.tapped {
		lane.tapped = tapped
		m.env.Send(tap, tapped)
	}
	for shard, a := range wanted {
		m.place(lane, shard, a)
	}
	if lane.leaving && len(msg.Shards) == 0 {
		m.env.Send(tap, dismiss{})
		m.lanes = slices.DeleteFunc(m.lanes, func(l *servedLane) bool { return l == lane })
	}
}

// place starts, stops or redirects one copy.
func (m *Manager) place(lane *servedLane, shard int, a *meshpb.Assignment) {
	addr := actor.Addr{Node: m.env.Self().Node, Port: actor.ShardPort(lane.id, shard)}
	placed := lane.copies[shard]
	if a == nil {
		if placed != nil {
			m.env.Send(addr, dismiss{})
			lane.copies[shard], m.closing = nil, append(m.closing, addr.Port)
		}
		return
	}
	next := orders{leader: lane.tapped.leader, term: lane.term, replica: lane.tapped.replica, uploader: a.Keeper, terse: a.Terse, hurried: a.Hurried, coming: a.Coming}
	switch {
	case slices.Contains(m.closing, addr.Port):
		return // the next hello is answered with the same assignment
	case placed == nil:
		placed = &placedCopy{}
		lane.copies[shard] = placed
		id, programs, writer := lane.id, m.programs, m.telemetry.Writer()
		m.env.Spawn(addr.Port, func(env actor.Env) actor.Actor {
			return newShardCopy(env, id, shard, next, placed, lane.window, programs, writer, m.means)
		})
	case placed.orders != next:
		m.env.Send(addr, next)
	}
	placed.orders = next
}

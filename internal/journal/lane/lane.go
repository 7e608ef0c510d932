package lane

import (
	"cmp"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/hop"
	"github.com/reprise-grid/reprise/internal/journal/lane/balance"
	"github.com/reprise-grid/reprise/internal/journal/lane/control"
	"github.com/reprise-grid/reprise/internal/journal/lane/crew"
	"github.com/reprise-grid/reprise/internal/journal/lane/feed"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/journal/lane/reach"
	"github.com/reprise-grid/reprise/internal/journal/lane/shortcut"
	"github.com/reprise-grid/reprise/internal/journal/leads"
	"github.com/reprise-grid/reprise/internal/journal/replica"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/journal/witness"
	"github.com/reprise-grid/reprise/internal/journal/zones"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// Settings are what an operator may choose. A zero field takes its default.
type Settings struct {
	// Epoch is the time between seals while the cluster is busy.
	Epoch time.Duration
	// CheckpointEvery is the logical time between checkpoints while it is busy.
	CheckpointEvery time.Duration
	// Recovered has, for each lane that has yet to go on after a recovery, the entry that it goes on from.
	// Its replica may vote although its peers cannot show its disk to be current.
	Recovered map[model.LaneID]wal.Entry
	// Objection is as in replica.Config.
	Objection func(lane model.LaneID, last uint64) string
	// Limits say when a lane counts as heavy.
	Limits balance.Limits
	// CourierBytesPerS is the load above which followers pass entries on to each other.
	CourierBytesPerS int
	// HeavyBytesPerS is the load from which a leader spares its link: followers feed the workers, and the lead moves less readily. 0 means none.
	HeavyBytesPerS int
	// MemoryBytes is the node's budget, which bounds the jobs that it admits while it leads the control lane. 0 means no limit.
	MemoryBytes int64
	// Cores are as in leads.Holdings.
	Cores int
	// ClockID is as in the node's clock samples.
	ClockID uint64
	// Earlier, unless 0, is a semantics version to serve under. Only the simulator sets it, to write a journal to upgrade from.
	Earlier uint32
}

// At this load, a leader of five replicas would send more than a gigabit a second.
const defaultCourierBytesPerS = 26 << 20

// Config describes one replica.
type Config struct {
	Settings
	ID       model.LaneID
	Topology *journalpb.Topology
	Log      *wal.Log
	Disk     disk.FS
	View     *View
	// Configured are the journal nodes that the node's configuration names, which may be newer than its disk.
	Configured []model.NodeID
	// Callers are the workers that the node knows as witnesses.
	Callers *witness.Callers
	// Holdings and Elder are as in replica.Config.
	Holdings *leads.Holdings
	Elder    bool
}

// Lane is the actor at a LanePort.
type Lane struct {
	// config's topology is only the first. The log has the latest.
	config  Config
	env     *hop.Env
	log     *logbook.Log
	feeder  *feed.Feeder
	links   *reach.Links
	askers  askers
	vitals  vitals
	workers crew.Record
	logged  workCount
	ways    shortcut.Ways
	// callers are those that the replica was last told of.
	callers []model.NodeID
	// standby is set in the control lane.
	standby *control.Standby
	// told are the checkpoints that the store of packs last heard of.
	told []*journalpb.CheckpointRef

	// leader is set while this replica leads.
	leader *leader
	// unvouched keeps the replica's entries within the node; see [replica.Group.Vouched].
	unvouched bool
	// refusal is why it last gave up the lead over an entry that it could not save.
	refusal   string
	refusedAt time.Duration

	published uint64
	publishAt time.Duration
	// wakeAt is the earliest wakeUp that is set, or 0.
	wakeAt  time.Duration
	unsaved saveLedger
}

type (
	slowTick struct{}
	// wakeUp only makes Flush look at the time.
	wakeUp struct{ at time.Duration }
)

const (
	slowTickEvery = time.Second
	publishGap    = 25 * time.Millisecond
)

// New starts a replica from what the node's disk holds.
func New(env actor.Env, cfg Config) *Lane {
	l := &Lane{config: cfg, env: &hop.Env{Env: env}, askers: askers{}, unvouched: true}
	l.log = &logbook.Log{Env: env, Lane: cfg.ID, Store: cfg.Log}
	if l.links = reach.New(l.log); cfg.ID == model.ControlLane {
		l.standby = control.NewStandby(l.env, l.log, cfg.ClockID)
	}
	l.log.Ledger, l.feeder = l.loadLedger(), feed.New(l.log)
	var tap actor.Port
	if cfg.ID != model.ControlLane {
		tap = actor.TapPort(cfg.ID)
	}
	l.log.Raft = replica.New(env, replica.Config{
		Lane: cfg.ID, Log: cfg.Log, Founders: logbook.NodeIDs(cfg.Topology.Lanes[cfg.ID].Founders),
		Applied: l.log.Ledger.Index, Begun: cfg.Topology.Lanes[cfg.ID].Moved, Elder: cfg.Elder, Objection: cfg.Objection,
		Recovered: cfg.Recovered[cfg.ID], Tap: tap, Holdings: cfg.Holdings,
	}, l)
	l.adopt(cfg.Topology)
	l.announceTopology()
	env.Spawn(actor.ReaderPort(cfg.ID), func(env actor.Env) actor.Actor {
		return &reader{env: env, lane: cfg.ID, log: cfg.Log, disk: cfg.Disk}
	})
	l.startPacks()
	env.Send(env.Self(), slowTick{})
	return l
}

func (l *Lane) adopt(topology *journalpb.Topology) {
	l.log.Topology = topology
	replicas := logbook.NodeIDs(topology.Lanes[l.log.Lane].Replicas)
	l.log.Raft.SetMembers(replicas)
	l.log.Raft.AllowSwaps(rules.InForce(topology).SwapsVoters())
	// A drained node that has not been replaced is given no lead, but may keep one.
	zone := slices.DeleteFunc(slices.Clone(zones.Leaders(topology, l.log.Replicas())), func(id uint32) bool {
		return id != uint32(l.env.Self().Node) && slices.Contains(topology.Drained, id)
	})
	l.log.Raft.SetPreferred(replicas[0], logbook.NodeIDs(zone)...)
	l.nameWitnesses()
	l.log.Raft.UseCouriers(cmp.Or(l.config.CourierBytesPerS, defaultCourierBytesPerS))
	l.log.Raft.SetHeavy(l.config.HeavyBytesPerS)
	if l.told != nil { // The store has started.
		l.tellRoles()
	}
}

func (l *Lane) nameWitnesses() {
	l.callers = l.config.Callers.List()
	l.log.Raft.SetWitnesses(witness.Of(l.log.Topology, slices.Concat(l.config.Configured, l.callers)), l.log.Topology.Version)
	l.log.Raft.SetDrained(witness.Drained(l.log.Topology), l.callers)
}

// announceTopology tells the relay, which tells every lane of the node.
func (l *Lane) announceTopology() {
	if l.log.Ledger.Topology != nil {
		l.env.Send(l.log.Local(actor.PortMain), l.log.Ledger.Topology)
	}
}

// Receive implements actor.Actor.
func (l *Lane) Receive(from actor.Addr, msg any) {
	if l.log.Raft.Receive(from, msg) {
		l.syncRole()
		return
	}
	if from.Node == l.env.Self().Node && l.receiveLocal(from, msg) || l.standIn(from, msg) {
		return
	}
	if l.standby != nil && l.standby.Receive(from, msg) {
		return
	}
	if from.Node.Role() != model.Agent && l.receiveFromNode(from, msg) {
		return
	}
	if m, asks := msg.(*meshpb.WhoLeads); asks {
		l.answerWhoLeads(from, m)
		return
	}
	if l.leader != nil {
		l.receiveAsLeader(from, msg)
		return
	}
	switch m := msg.(type) {
	case *meshpb.Offer:
		l.askers.add(from)
		l.env.Send(from, l.notLeader(m.Id))
	case *meshpb.Hello, *meshpb.Enlist, *meshpb.GetLaneStatus,
		*meshpb.TakeCheckpoint, *meshpb.GetSealed, *meshpb.GetTime, *meshpb.SetTopology:
		l.askers.add(from)
		l.env.Send(from, &meshpb.Leader{Node: uint32(l.log.Leader), Term: l.log.Raft.Term()})
	}
}

func (l *Lane) notLeader(id uint64) *meshpb.OfferReply {
	return &meshpb.OfferReply{
		Id: id, Status: meshpb.OfferReply_STATUS_NOT_LEADER, Leader: uint32(l.log.Leader), Detail: l.waiting(),
	}
}

func (l *Lane) receiveLocal(from actor.Addr, msg any) bool {
	switch m := msg.(type) {
	case slowTick:
		l.feeder.Expire()
		l.tellRoles()
		l.config.View.setStuck(l.log.Raft.Stuck())
		l.links.Expire()
		l.log.Raft.NoteUncheckpointed(l.logged.since(l.log.Ledger.CheckpointTime, l.log.Ledger.Bytes))
		l.vitals.tick(l.env.Uptime(), l.marks(), l.leader != nil)
		if l.workers.Tick(l.log.Ledger.Seal.Time); l.standby != nil {
			l.standby.Tick()
		}
		actor.OnBeat(l.env, slowTickEvery, slowTick{})
	case wakeUp:
		if m.at == l.wakeAt {
			l.wakeAt = 0
		}
	case *journalpb.Topology:
		if l.adopt(m); l.leader != nil {
			l.receiveAsLeader(from, m)
		}
	case *meshpb.NodesLost:
		l.log.Raft.DeclareLost(logbook.NodeIDs(m.Nodes))
	case *feed.Read:
		l.feeder.Fetched(m)
	case TellLeadership:
		l.tellLeadership()
	case *meshpb.WhoHearsAgent:
		l.log.ToControlReplicas(actor.PortGrid, m)
	case Describe:
		described := l.describeReplica()
		described.Waiting = l.waiting()
		l.env.Send(from, described)
	case ReadBarrier:
		l.log.Raft.ReadIndex(m.Token)
	case Spoiled:
		l.workers.Spoiler = m.By
	case Compact:
		if m.Index <= l.log.Ledger.Index {
			l.log.Raft.Compact(m.Index, m.State)
		}
	default:
		return false
	}
	return true
}

// receiveFromNode handles what workers and journal nodes may ask of any replica.
func (l *Lane) receiveFromNode(from actor.Addr, msg any) bool {
	switch m := msg.(type) {
	case *meshpb.Subscribe:
		l.feeder.Subscribe(from, m)
	case *meshpb.Bypass:
		l.takeBypass(from, m)
	case *meshpb.Forwarded:
		if agent, msg := l.env.Take(from, m); msg != nil && l.leader != nil {
			l.Receive(agent, msg)
		}
	case *meshpb.Stranded:
		if from.Node.Role() == model.Journal {
			l.links.Hear(m)
			l.findWay(model.NodeID(m.Node))
		}
	case *meshpb.Shortcuts:
		if from.Node.Role() == model.Journal {
			l.ways.Set(l.env, m)
		}
	case *meshpb.GetStamps:
		l.tellStamps(from, m)
	case *meshpb.FindCheckpoint:
		l.findCheckpoint(from, m)
	case *journalpb.Topology:
		if from.Node.Role() == model.Journal {
			l.env.Send(l.log.Local(actor.PortMain), m)
		}
	case *meshpb.SlowWorkers:
		if from.Node.Role() == model.Journal {
			l.workers.Hear(m, l.env.Uptime())
		}
	case *meshpb.Trouble:
		if int(m.Shard) < l.log.Lane.Shards() {
			l.vitals.noteTrouble(from.Node, m, l.env.Uptime())
		}
	default:
		return l.receiveAboutPacks(from, msg)
	}
	return true
}

// Flush implements actor.Actor.
func (l *Lane) Flush() {
	if !slices.Equal(l.callers, l.config.Callers.List()) {
		l.nameWitnesses()
	}
	l.lead()
	l.log.Raft.Flush()
	l.syncRole()
	l.sendFeeds()
	// Commits make room for the inputs that waited behind them.
	if l.lead() {
		l.log.Raft.Flush()
		l.syncRole()
		l.sendFeeds()
	}
	l.ways.Tell(l.env, l.log.Raft)
	l.publish()
}

// sendFeeds lets the node's own grid catch up on unvouched entries, since that keeps what it decides to itself.
func (l *Lane) sendFeeds() {
	if l.unvouched {
		l.feeder.Flush(l.env.Self().Node)
	} else {
		l.feeder.Flush(0)
	}
}

// Brief implements actor.Brief. The lane's reader and the log's writer wait for the disk in its place.
func (*Lane) Brief() bool { return true }

// publish shows committed entries to the node's history, a batch at a time, since no route waits for that.
func (l *Lane) publish() {
	switch now := l.env.Uptime(); {
	case l.published == l.log.Ledger.Index:
	case now >= l.publishAt:
		l.published, l.publishAt = l.log.Ledger.Index, now+publishGap
		l.config.View.setApplied(l.published)
	default:
		l.wakeBy(l.publishAt)
	}
}

// wakeBy makes sure of a Flush by that uptime, unless it is 0. Whatever still waits at an earlier one must ask again.
func (l *Lane) wakeBy(at time.Duration) {
	if at != 0 && (l.wakeAt == 0 || at < l.wakeAt) {
		l.wakeAt = at
		l.env.After(at-l.env.Uptime(), wakeUp{at})
	}
}

func (l *Lane) syncRole() {
	known := l.log.Raft.Leader()
	if known == l.env.Self().Node && !l.log.Raft.Leading() {
		known = 0
	}
	unvouched := !l.log.Raft.Vouched()
	changed := known != l.log.Leader || unvouched != l.unvouched
	l.log.Leader, l.unvouched = known, unvouched
	if l.leader != nil && (!l.log.Raft.Leading() || l.leader.writer.Term != l.log.Raft.Term()) {
		l.endTerm()
	}
	if l.leader == nil && l.log.Raft.Leading() {
		l.beginTerm()
	}
	if changed && l.log.Lane == model.ControlLane {
		l.tellLeadership()
	}
}

func (l *Lane) tellLeadership() {
	l.env.Send(l.log.Local(actor.PortGrid), Leadership{Leader: l.log.Leader, Unvouched: l.unvouched})
}

// Apply implements replica.Machine.
func (l *Lane) Apply(index uint64, entry []byte) {
	topology, epoch := l.log.Ledger.Topology, l.log.Ledger.Seal.Epoch
	if err := l.log.Ledger.Apply(index, entry); err != nil {
		l.env.Fail(err)
		return
	}
	l.feeder.Committed(index, entry)
	l.tellCheckpoints()
	if l.log.Ledger.Topology != topology {
		l.announceTopology()
	}
	if l.log.Ledger.Seal.Epoch != epoch && l.log.Ledger.Seal.Checkpoint {
		l.unsaved.newest.Store(new(l.log.Ledger.SaveLater()))
		l.env.Send(l.log.Local(actor.ReaderPort(l.log.Lane)), &l.unsaved)
	}
	// An entry of a later term may sit at an index that this leader proposed.
	if l.leader != nil && l.leader.writer.Term == l.log.Raft.Term() {
		l.leader.writer.Committed(index)
	}
}

// Restore implements replica.Machine.
func (l *Lane) Restore(_ uint64, saved []byte) {
	restored, err := ledger.Load(l.log.Lane, saved)
	if err != nil {
		l.env.Fail(err)
		return
	}
	l.log.Ledger, l.feeder = restored, feed.New(l.log)
	l.tellLedger()
	l.announceTopology()
}

// Readable implements replica.Machine.
func (l *Lane) Readable(token, index uint64) {
	l.env.Send(l.log.Local(actor.PortGrid), BarrierPassed{Token: token, Index: index})
}

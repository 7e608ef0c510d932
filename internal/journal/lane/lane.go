package lane

import (
	"cmp"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/balance"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/replica"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/journal/witness"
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
	// MemoryBytes is the node's budget, which bounds the jobs that it admits while it leads the control lane. 0 means no limit.
	MemoryBytes int64
	// ClockID is as in the node's clock samples.
	ClockID uint64
	// Earlier, unless 0, is a semantics version to serve under. Only the simulator sets it, to write a journal to upgrade from.
	Earlier uint32
}

// The defaults of Settings.
const (
	DefaultEpoch           = 10 * time.Millisecond
	DefaultCheckpointEvery = 30 * time.Second
	// At this load, a leader of five replicas would send more than a gigabit a second.
	defaultCourierBytesPerS = 26 << 20
)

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
	// Elder is as in replica.Config.
	Elder bool
}

// Lane is the actor at a LanePort.
type Lane struct {
	Config
	env    actor.Env
	raft   *replica.Group
	ledger *ledger.Ledger
	feeds  feeds
	reach  reach
	askers askers
	vitals vitals
	// told are the checkpoints that the store of packs last heard of.
	told []*journalpb.CheckpointRef
	// ration is for the chunks that it admits on full disks. It outlasts a term.
	ration wal.Ration
	// leader is set while this replica leads.
	leader      *leader
	knownLeader model.NodeID
	// unvouched keeps the replica's entries within the node; see [replica.Group.Vouched].
	unvouched bool
	// refusal is why it last gave up the lead over an entry that it could not save.
	refusal   string
	refusedAt time.Duration

	published uint64
	publishAt time.Duration
	// wakeAt is the earliest wakeUp that is set, or 0.
	wakeAt time.Duration

	// What the control lane's replicas hear from others, so that any can take over at once.
	clocks     wallClocks
	roundTrips roundTrips
	logical    logicalClock
	sleep      sleep
	reports    []*laneReport
	meter      balance.Meter
	// chainNews says that a report has come since the leader last tried to extend the hash chain.
	chainNews bool
	// congested is what the grid host last said; see Congested.
	congested bool
	gridAt    model.Epoch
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
	l := &Lane{Config: cfg, env: env, reach: reach{}, askers: askers{}, clocks: wallClocks{}, roundTrips: roundTrips{}, unvouched: true}
	l.ledger = l.loadLedger()
	l.raft = replica.New(env, replica.Config{
		Lane: cfg.ID, Log: cfg.Log, Founders: nodeIDs(cfg.Topology.Lanes[cfg.ID].Founders),
		Applied: l.ledger.Index, Begun: cfg.Topology.Lanes[cfg.ID].Moved, Elder: cfg.Elder, Objection: cfg.Objection,
		Recovered: cfg.Recovered[cfg.ID],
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

func nodeIDs(ids []uint32) []model.NodeID {
	nodes := make([]model.NodeID, len(ids))
	for i, id := range ids {
		nodes[i] = model.NodeID(id)
	}
	return nodes
}

func (l *Lane) local(port actor.Port) actor.Addr {
	return actor.Addr{Node: l.env.Self().Node, Port: port}
}

// toControlReplicas sends msg to that port on every replica of the control lane.
func (l *Lane) toControlReplicas(port actor.Port, msg any) {
	for _, node := range l.Topology.Lanes[model.ControlLane].Replicas {
		l.env.Send(actor.Addr{Node: model.NodeID(node), Port: port}, msg)
	}
}

func (l *Lane) adopt(topology *journalpb.Topology) {
	l.Topology = topology
	replicas := nodeIDs(topology.Lanes[l.ID].Replicas)
	l.raft.SetMembers(replicas)
	l.raft.SetPreferred(replicas[0])
	l.raft.SetWitnesses(witness.Of(topology, l.Configured), topology.Version)
	l.raft.UseCouriers(cmp.Or(l.CourierBytesPerS, defaultCourierBytesPerS))
	if l.told != nil { // The store has started.
		l.tellRoles()
	}
}

// announceTopology tells the relay, which tells every lane of the node.
func (l *Lane) announceTopology() {
	if l.ledger.Topology != nil {
		l.env.Send(l.local(actor.PortMain), l.ledger.Topology)
	}
}

// Receive implements actor.Actor.
func (l *Lane) Receive(from actor.Addr, msg any) {
	if l.raft.Receive(from, msg) {
		l.syncRole()
		return
	}
	if from.Node == l.env.Self().Node && l.receiveLocal(from, msg) {
		return
	}
	if m, ok := msg.(*meshpb.ClockSample); ok {
		l.noteClock(from.Node, m)
		return
	}
	if from.Node.Role() != model.Agent && l.receiveFromNode(from, msg) {
		return
	}
	if m, asks := msg.(*meshpb.WhoLeads); asks {
		l.noteReach(from.Node, m.Unreached)
	} else if l.leader != nil {
		l.leader.receive(from, msg)
		return
	}
	switch m := msg.(type) {
	case *meshpb.Offer:
		l.askers[from] = true
		l.env.Send(from, l.notLeader(m.Id))
	case *meshpb.WhoLeads, *meshpb.Hello, *meshpb.Enlist, *meshpb.GetLaneStatus,
		*meshpb.TakeCheckpoint, *meshpb.GetSealed, *meshpb.GetTime, *meshpb.SetTopology:
		l.askers[from] = true
		l.env.Send(from, &meshpb.Leader{Node: uint32(l.knownLeader), Term: l.raft.Term()})
	}
}

func (l *Lane) notLeader(id uint64) *meshpb.OfferReply {
	return &meshpb.OfferReply{
		Id: id, Status: meshpb.OfferReply_STATUS_NOT_LEADER, Leader: uint32(l.knownLeader), Detail: l.waiting(),
	}
}

func (l *Lane) receiveLocal(from actor.Addr, msg any) bool {
	switch m := msg.(type) {
	case slowTick:
		l.expireFeeds()
		l.tellRoles()
		l.View.setStuck(l.raft.Stuck())
		l.reach.expire(l.env.Uptime())
		l.vitals.tick(l)
		if l.ID == model.ControlLane {
			l.clocks.expire(l.env.Uptime())
			l.tellClocks()
		}
		actor.OnBeat(l.env, slowTickEvery, slowTick{})
	case wakeUp:
		if m.at == l.wakeAt {
			l.wakeAt = 0
		}
	case *journalpb.Topology:
		if l.adopt(m); l.leader != nil {
			l.leader.receive(from, m)
		}
	case *meshpb.NodesLost:
		l.raft.DeclareLost(nodeIDs(m.Nodes))
	case *feedRead:
		l.feedFromDisk(m)
	case TellLeadership:
		l.tellLeadership()
	case *meshpb.WhoHearsAgent:
		l.toControlReplicas(actor.PortGrid, m)
	case Congested:
		l.congested = bool(m)
	case GridAt:
		l.gridAt = model.Epoch(m)
	case Describe:
		described := l.describeReplica()
		described.Waiting = l.waiting()
		l.env.Send(from, described)
	case ReadBarrier:
		l.raft.ReadIndex(m.Token)
	case Spoiled:
		l.vitals.spoiler = m.By
	case Compact:
		if m.Index <= l.ledger.Index {
			l.raft.Compact(m.Index, m.State)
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
		l.subscribe(from, m)
	case *meshpb.Bypass:
		l.takeBypass(from, m)
	case *meshpb.FindCheckpoint:
		l.findCheckpoint(from, m)
	case *journalpb.Topology:
		if from.Node.Role() == model.Journal {
			l.env.Send(l.local(actor.PortMain), m)
		}
	case *meshpb.Stranded:
		if from.Node.Role() == model.Journal {
			l.setReach(model.NodeID(m.Node), m.Unreached)
		}
	case *meshpb.LaneReport:
		if from.Node.Role() == model.Journal {
			l.noteReport(m)
			l.noteLoad(from.Node, m)
		}
	default:
		return l.vitals.receive(l, from, msg) || l.receiveAboutPacks(from, msg)
	}
	return true
}

// Flush implements actor.Actor.
func (l *Lane) Flush() {
	l.lead()
	l.raft.Flush()
	l.syncRole()
	l.sendFeeds()
	// Commits make room for the inputs that waited behind them.
	if l.lead() {
		l.raft.Flush()
		l.syncRole()
		l.sendFeeds()
	}
	l.publish()
}

// Brief implements actor.Brief. The lane's reader and the log's writer wait for the disk in its place.
func (*Lane) Brief() bool { return true }

// publish shows committed entries to the node's history, a batch at a time, since no route waits for that.
func (l *Lane) publish() {
	switch now := l.env.Uptime(); {
	case l.published == l.ledger.Index:
	case now >= l.publishAt:
		l.published, l.publishAt = l.ledger.Index, now+publishGap
		l.View.setApplied(l.published)
	default:
		l.wakeBy(l.publishAt)
	}
}

// wakeBy makes sure of a Flush by that uptime. Whatever still waits at an earlier one must ask again.
func (l *Lane) wakeBy(at time.Duration) {
	if l.wakeAt == 0 || at < l.wakeAt {
		l.wakeAt = at
		l.env.After(at-l.env.Uptime(), wakeUp{at})
	}
}

// lead lets the leader act, and reports whether it proposed anything.
func (l *Lane) lead() bool {
	if l.leader == nil {
		return false
	}
	before := l.leader.proposed
	l.leader.flush()
	return l.leader.proposed != before
}

func (l *Lane) syncRole() {
	known := l.raft.Leader()
	if known == l.env.Self().Node && !l.raft.Leading() {
		known = 0
	}
	unvouched := !l.raft.Vouched()
	changed := known != l.knownLeader || unvouched != l.unvouched
	l.knownLeader, l.unvouched, l.feeds.unsent = known, unvouched, l.feeds.unsent || changed
	if l.leader != nil && (!l.raft.Leading() || l.leader.term != l.raft.Term()) {
		l.leader.resign()
		l.leader = nil
	}
	if l.leader == nil && l.raft.Leading() {
		l.leader = newLeader(l)
		l.announceLead()
		l.env.Log().Info("leading", "lane", l.ID, "term", l.raft.Term())
	}
	if changed && l.ID == model.ControlLane {
		l.tellLeadership()
	}
}

func (l *Lane) tellLeadership() {
	l.env.Send(l.local(actor.PortGrid), Leadership{Leader: l.knownLeader, Unvouched: l.unvouched})
}

// Apply implements replica.Machine.
func (l *Lane) Apply(index uint64, entry []byte) {
	topology, epoch := l.ledger.Topology, l.ledger.Seal.Epoch
	if err := l.ledger.Apply(index, entry); err != nil {
		l.env.Fail(err)
		return
	}
	l.feedEntry(index, entry)
	l.tellCheckpoints()
	if l.ledger.Topology != topology {
		l.announceTopology()
	}
	if l.ledger.Seal.Epoch != epoch && l.ledger.Seal.Checkpoint {
		l.env.Send(l.local(actor.ReaderPort(l.ID)), saveLedger(l.ledger.Save()))
	}
	// An entry of a later term may sit at an index that this leader proposed.
	if l.leader != nil && l.leader.term == l.raft.Term() {
		l.leader.committed(index)
	}
}

// Restore implements replica.Machine.
func (l *Lane) Restore(_ uint64, saved []byte) {
	restored, err := ledger.Load(l.ID, saved)
	if err != nil {
		l.env.Fail(err)
		return
	}
	l.ledger, l.feeds = restored, feeds{}
	l.tellLedger()
	l.announceTopology()
}

// Readable implements replica.Machine.
func (l *Lane) Readable(token, index uint64) {
	l.env.Send(l.local(actor.PortGrid), BarrierPassed{Token: token, Index: index})
}

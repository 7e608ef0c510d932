package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/fence"
	"github.com/reprise-grid/reprise/internal/journal/leads"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	messageBytes     = 1 << 20
	inflightBytes    = 8 << 20 // to each follower
	inflightMessages = 1024
	applyBytes       = 4 << 20 // in one round of a Flush

	never = time.Duration(math.MaxInt64)
)

// ErrNotLeader is the error of a proposal made while Leading is false.
var ErrNotLeader = errors.New("this replica does not lead the lane")

// Config describes one replica.
type Config struct {
	Lane model.LaneID
	// Log is the node's log, whose writer must have been started. A lane has one Group per opened log.
	Log *wal.Log
	// Founders are the lane's first replicas: the same on every node, whatever the members are by now.
	Founders []model.NodeID
	// Applied is the index that the machine's state already covers. State that is ahead of the
	// log should be discarded: after a recovery, the lane may hold other entries there.
	Applied uint64
	// Preferred, if not 0, stands first in elections. It is handed the lead once: when the lane begins, or when it is newly named.
	Preferred model.NodeID
	// Holdings, if set, are shared by the node's lanes.
	Holdings *leads.Holdings
	// Begun says that the lane is known to hold entries. Its founders may have left it and dropped
	// their logs, so their being empty is then no reason to begin it again.
	Begun bool
	// Elder says that this process began before the lane did, and has not run it yet. So it has forgotten nothing.
	Elder bool
	// Objection, if set, says why logs that end at an index cannot be the lane's latest, or nothing.
	Objection func(lane model.LaneID, last uint64) string
	// Recovered, if set, is the last entry that a recovery has written to the logs that it kept. The lane has not run since.
	Recovered wal.Entry
	// Tap, unless 0, is the port at which workers run the lane's entries ahead of their commit.
	Tap actor.Port
}

// Machine is what a lane's entries drive. It is called only from Flush, and may call the Group's other methods.
type Machine interface {
	// Apply is called for every committed index, in order. The data is nil for Raft's own
	// entries. It may be kept, but not changed.
	Apply(index uint64, data []byte)
	// Restore replaces the state with what some replica passed to Compact at that index.
	Restore(index uint64, data []byte)
	// Readable answers a ReadIndex: index covers all that was committed before it was asked, and is applied.
	Readable(token, index uint64)
}

// position names an entry. Positions order logs as Raft's elections do.
type position struct{ term, index uint64 }

func (p position) before(q position) bool {
	return p.term < q.term || p.term == q.term && p.index < q.index
}

// Group is one replica of a lane. Only its actor may use it.
type Group struct {
	env     actor.Env
	config  Config
	machine Machine
	logger  *slog.Logger
	self    model.NodeID
	run     uint64 // tells this start from every other
	node    *raft.RawNode
	store   *storage
	peers   []*peer // by node

	// As Raft last showed them.
	role         raft.StateType
	leader       model.NodeID
	term, commit uint64
	last         position // durable or not
	lastTermFrom uint64   // where last's term begins; known for terms that began in this run

	applied    uint64   // as Raft counts it
	delivered  uint64   // as the machine does, which may start further on
	committed  position // durable here and known to be committed
	members    *journalpb.Members
	wanted     []model.NodeID
	maySwap    bool
	promotable func(model.NodeID) bool

	voucher voucher

	weight weight

	now       time.Duration // read once for each call from the actor
	alarm     time.Duration // the earliest timer that is set
	due       time.Duration // the earliest that this Flush needs
	guard     guard
	roll      rollCall
	absence   absence
	writes    writes
	lead      leadership
	unapplied unapplied
	vote      election
	fencing   fencing
	wishes    wishes
	handover  handover
	takeover  takeover
	work      work
	repair    repair
	reads     reads
}

// alarm is the Group's timer message.
type alarm struct {
	run uint64
	at  time.Duration
}

// New starts a replica from what the log holds. It calls the machine only later, from Flush.
func New(env actor.Env, config Config, machine Machine) *Group {
	if len(config.Founders) == 0 {
		panic("replica: a lane needs founders")
	}
	config.Holdings = cmp.Or(config.Holdings, new(leads.Holdings))
	g := &Group{
		env: env, config: config, machine: machine, logger: env.Log().With("lane", config.Lane),
		self: env.Self().Node, run: env.Rand().Uint64() ^ uint64(env.Now()) | 1,
		delivered: config.Applied, now: env.Uptime(), alarm: never,
		fencing: fencing{workers: map[model.NodeID]time.Duration{}, promises: fence.Promises{}},
		roll: rollCall{
			answers: map[model.NodeID]*meshpb.Testimony{}, answeredAt: map[model.NodeID]time.Duration{}, seen: map[model.NodeID]span{},
		},
	}
	state, base := config.Log.State(config.Lane), config.Log.First(config.Lane)-1
	g.writes.state, g.absence.known, g.absence.saved = state, state.Absence, state.Absence
	g.guard.started, g.guard.founded = g.now, state.Founded
	g.last, g.committed = g.durable(config.Log.Last(config.Lane)), g.durable(state.Commit)
	g.applied = max(base, min(config.Applied, state.Commit))
	g.members = g.membersAt(g.applied)
	g.store = &storage{env: env, log: config.Log, lane: config.Lane, first: base + 1, founding: confState(g.members)}

	node, err := newRaft(g.self, g.store, g.applied)
	if err != nil {
		panic(err)
	}
	g.node = node
	g.observe()
	env.Spawn(fetcherPort(config.Lane), func(env actor.Env) actor.Actor { return &fetcher{env, config.Log, config.Lane} })
	g.setAlarm(g.now)
	return g
}

func (g *Group) durable(index uint64) position {
	term, _ := g.config.Log.Term(g.config.Lane, index) // 0 if it has just been compacted
	return position{term, index}
}

// Receive handles a message if it is the Group's, and reports whether it was.
func (g *Group) Receive(from actor.Addr, msg any) bool {
	g.beginTurn()
	if !g.guard.proven {
		g.noteSender(from.Node)
	}
	switch msg := msg.(type) {
	case *meshpb.Testimony:
		g.now = g.env.Uptime()
		g.receiveTestimony(from.Node, msg)
	case *meshpb.ReplicaMessage:
		if !g.isReplica(from) {
			break
		}
		if g.now = g.env.Uptime(); msg.GetDetour() != nil {
			g.receiveDetour(from.Node, msg.GetDetour())
			break
		}
		if msg.Onward != nil {
			g.passOn(msg.Onward, msg.GetRaft())
		}
		p := g.peer(from.Node)
		p.via, p.directUntil = 0, g.now+detourAfter
		g.receive(p, msg)
	case *meshpb.Onward:
		if g.isReplica(from) {
			g.now = g.env.Uptime()
			g.receiveOnward(from.Node, msg)
		}
	case *meshpb.Fenced:
		g.now = g.env.Uptime()
		g.receiveFenced(from.Node, msg)
	case *meshpb.WhoLeads:
		if from.Node.Role() == model.Worker {
			g.fencing.workers[from.Node] = g.env.Uptime()
		}
		return false
	case actor.Closed:
		if delete(g.fencing.workers, from.Node); from.Node.Role() == model.Journal {
			g.now = g.env.Uptime()
			g.noteClosed(from.Node)
		}
	case wal.Written:
		g.now = g.env.Uptime()
		g.written(msg.Write)
	case fetched:
		g.now = g.env.Uptime()
		g.fetched(msg)
	case alarm:
		if msg.run == g.run && msg.at == g.alarm {
			g.now, g.alarm = g.env.Uptime(), never
			g.noteLateness(g.now - msg.at)
			g.noteBacklog(g.now - msg.at)
		}
	default:
		return false
	}
	return true
}

func (g *Group) isReplica(from actor.Addr) bool {
	return from.Node.Role() == model.Journal && from.Node != g.self && from == g.addressOf(from.Node)
}

// Flush sends, writes and applies whatever is ready, and does what has fallen due.
func (g *Group) Flush() {
	g.now, g.due = g.env.Uptime(), never
	g.endTurn()
	if g.delivered < g.applied {
		g.restore(g.config.Log.Snapshot(g.config.Lane))
	}
	g.commitHeld()
	g.learnEarlierChanges()
	g.drain()
	g.checkGuard()
	g.checkDamage()
	g.checkAbsence()
	if g.checkFence(); g.role == raft.StateLeader {
		g.checkLeadership()
	}
	if g.role == raft.StateLeader {
		g.checkValve()
	}
	if g.role != raft.StateLeader {
		g.checkInvitation()
		g.checkElection()
		g.checkTakeover()
	}
	g.checkFence()
	g.askReads()
	g.drain()
	g.pulse()
	g.answerReads()
	g.checkVouched()
	g.attest()
	if g.node.HasReady() && !g.store.stuck {
		g.wakeBy(g.now)
	}
	g.setAlarm(g.due)
}

func (g *Group) wakeBy(at time.Duration) { g.due = min(g.due, at) }

// reached reports whether a time has come, and if not, asks to be woken then.
func (g *Group) reached(at time.Duration) bool {
	if at > g.now {
		g.wakeBy(at)
	}
	return at <= g.now
}

// setAlarm leaves an earlier timer to stand in for a later one: a deadline that
// keeps moving away then costs one wake-up for each time it would have passed.
func (g *Group) setAlarm(at time.Duration) {
	if at < g.alarm {
		g.alarm = at
		g.env.After(max(at-g.env.Uptime(), 0), alarm{g.run, at})
	}
}

func newRaft(self model.NodeID, store raft.Storage, applied uint64) (*raft.RawNode, error) {
	return raft.NewRawNode(&raft.Config{
		ID: uint64(self), Storage: store, Applied: applied,
		ElectionTick: 2, HeartbeatTick: 1, // unused: Raft is never ticked
		AsyncStorageWrites: true, PreVote: true, CheckQuorum: true,
		DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: messageBytes, MaxCommittedSizePerReady: applyBytes,
		MaxInflightMsgs: inflightMessages, MaxInflightBytes: inflightBytes,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
}

func (g *Group) step(m *raftpb.Message) {
	_ = g.node.Step(m) // it refuses only strangers' responses, which count as lost
	g.observe()
}

// command gives Raft one of the orders that its ticks would.
func (g *Group) command(order raftpb.MessageType) {
	g.store.campaigning = order == raftpb.MsgHup || order == raftpb.MsgTimeoutNow
	g.step(&raftpb.Message{Type: order.Enum(), From: new(raft.LocalAppendThread)})
	g.store.campaigning = false
}

// observe follows Raft's state after anything that may have changed it.
func (g *Group) observe() {
	status := g.node.BasicStatus()
	role, leader, term := status.RaftState, model.NodeID(status.Lead), status.GetTerm()
	g.commit = status.GetCommit()
	if role == g.role && leader == g.leader && term == g.term {
		return
	}
	if term != g.term && g.guard.fenced {
		g.noteElection(term)
	}
	if leader != 0 {
		g.logger.Info("the lane has a leader", "leader", leader, "term", term)
	}
	g.role, g.leader, g.term = role, leader, term
	g.lead, g.unapplied = leadership{since: g.now}, unapplied{}
	g.noteReign()
	g.reads.askAgain()
	g.store.forget()
	if role != raft.StateLeader {
		g.restartElectionTimer()
	}
}

// Propose appends a copy of data to the lane, and returns its index. It cannot fail while Leading is
// true and data holds from 1 to wal.MaxEntryBytes bytes. The proposals of a term are applied in order
// for as long as the term lasts; when it ends, a later leader keeps some prefix of them.
func (g *Group) Propose(data []byte) (index uint64, err error) {
	if !g.Leading() {
		return 0, ErrNotLeader
	}
	if len(data) == 0 || len(data) > wal.MaxEntryBytes {
		return 0, fmt.Errorf("an entry holds from 1 to %d bytes, not %d", wal.MaxEntryBytes, len(data))
	}
	if err := g.node.Propose(data); err != nil {
		return 0, err
	}
	g.last.index++
	g.lead.propose(g.last.index, len(data))
	return g.last.index, nil
}

// Compact replaces the entries through an applied index with the machine's state at that index,
// which a replica that is further behind gets through Restore. The data must fit in a message.
func (g *Group) Compact(index uint64, data []byte) {
	// Raft's snapshots carry former voters only in a swap, so none is taken where those still matter.
	fresh := len(g.members.GetFormerVoters()) > 0 && len(g.membersAt(index).GetFormerVoters()) > 0
	if index >= g.store.first && index <= g.applied && !fresh {
		if at := g.durable(index); at.term != 0 {
			g.write(&wal.Write{Snapshot: &wal.Snapshot{Index: index, Term: at.term, Members: g.membersAt(index), Data: data}}, nil)
		}
	}
}

// Leading reports whether this replica leads and has applied everything before
// its term. Once it turns false, it stays so for the rest of the term.
func (g *Group) Leading() bool { return g.lead.established && g.lead.successor == 0 }

// Leader returns the node that leads or is being handed the lead, or 0 if none is known.
func (g *Group) Leader() model.NodeID {
	if g.lead.successor != 0 {
		return g.lead.successor
	}
	return g.leader
}

// Term returns Raft's term.
func (g *Group) Term() uint64 { return g.term }

// Applied returns the last index that the machine has been given.
func (g *Group) Applied() uint64 { return g.delivered }

// Pending returns how many of this term's proposals are not yet applied.
func (g *Group) Pending() int { return len(g.lead.pending) }

// PendingBytes returns their size. The caller must bound it.
func (g *Group) PendingBytes() int { return g.lead.pendingBytes }

// Current reports whether peers have shown this replica to hold all that it ever
// promised, and it has applied what they knew to be committed when it started.
func (g *Group) Current() bool { return g.guard.proven && g.applied >= g.guard.floor.commit }

// Writable reports whether the node's disk has room, and on a leader, whether a majority's have.
func (g *Group) Writable() bool {
	return g.config.Log.Writable() && g.mostHaveRoom(func(p *peer) bool { return !p.full })
}

// AboveReserve is Writable, but counts the room that the disks keep for a checkpoint.
func (g *Group) AboveReserve() bool {
	return g.config.Log.AboveReserve() && g.mostHaveRoom(func(p *peer) bool { return !p.full || p.paused })
}

// MayClearWay reports whether what a checkpoint waits for may use the reserve of the node's disk, and on a leader, of a majority's.
func (g *Group) MayClearWay() bool {
	return g.config.Log.MayClearWay() && g.mostHaveRoom(func(p *peer) bool { return !p.exhausted })
}

func (g *Group) mostHaveRoom(has func(*peer) bool) bool {
	// A follower that is spared further entries cannot stand in for a silent one.
	spared := slices.ContainsFunc(g.peers, func(p *peer) bool { return p.exhausted && isVoter(g.members, p.node) })
	return g.role != raft.StateLeader || g.quorum(g.members, func(p *peer) bool { return has(p) && (!spared || g.following(p)) })
}

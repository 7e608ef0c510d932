package lane

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// With pacedEntries uncommitted, beyond what distance explains, inputs wait until one commits or they fill an entry.
	pacedEntries = 16
	// entryBytes closes an entry.
	entryBytes = 1 << 20

	// answerWithin lets the answers to agents and workers share packets. They only free buffers.
	answerWithin = 20 * time.Millisecond

	// refusalShownFor outlasts the elections between a node's turns to lead.
	refusalShownFor = 10 * time.Second

	leaderTickEvery = 100 * time.Millisecond
	// busyFor after an input, or before a timer, a lane wants seals at the full rate.
	busyFor = time.Second
)

// leader is what a replica keeps for the one term in which it leads.
type leader struct {
	*Lane
	term uint64
	// epoch and streams include what is proposed and not yet committed.
	epoch   model.Epoch
	streams ledger.Streams
	// draft is nil once it has refused an entry, which ends the term.
	draft *ledger.Draft

	entry      []byte
	proposed   uint64
	proposedAt time.Duration
	// uncommitted are the entries on their way, and spare is the buffer of an earlier one.
	uncommitted []wal.Entry
	// proposedAts holds when each of those was proposed.
	proposedAts []time.Duration
	spare       []byte
	// answers wait for their entries to commit, in order; the last unproposed wait for entry.
	answers    []answer
	unproposed int

	pace      pace
	held      heldOffers
	work      gridWork
	busyUntil time.Duration
	verifier  verifier
	duties    duties
	reserve   reserve
	fillings  map[model.NodeID]*filling
	// strandedFor counts the ticks for which more workers and agents have reached another replica.
	strandedFor int
	// via holds the replica through which another lane's leader reaches this one, if it needs a bypass.
	via map[actor.Addr]actor.Addr
}

// duties are what differs between leading the control lane and a data lane.
type duties interface {
	receive(from actor.Addr, msg any)
	tick()
	flush()
	// outvoted is told of a copy that two others disagree with.
	outvoted(*journalpb.Divergence)
}

type answer struct {
	to    actor.Addr
	msg   proto.Message
	index uint64
}

type leaderTick struct{ term uint64 }

func newLeader(lane *Lane) *leader {
	l := &leader{
		Lane: lane, term: lane.raft.Term(), proposed: lane.ledger.Index,
		epoch: lane.ledger.Seal.Epoch, streams: lane.ledger.Streams.Clone(), draft: lane.ledger.Draft(),
		pace: newPace(lane.ID), busyUntil: lane.env.Uptime() + busyFor, fillings: map[model.NodeID]*filling{}, via: map[actor.Addr]actor.Addr{},
	}
	l.verifier = newVerifier(lane.ID, max(lane.ledger.Verified, l.afterEpoch()))
	if lane.ID == model.ControlLane {
		l.duties = newControlDuties(l)
	} else {
		l.duties = newDataDuties(l)
	}
	lane.env.Send(lane.env.Self(), leaderTick{l.term})
	return l
}

// afterEpoch is the epoch before the lane's first.
func (l *leader) afterEpoch() model.Epoch { return model.Epoch(l.Topology.Lanes[l.ID].AfterEpoch) }

func (l *leader) receive(from actor.Addr, msg any) {
	switch m := msg.(type) {
	case *meshpb.Offer:
		delete(l.via, from)
		l.offered(from, m)
	case leaderTick:
		if m.term == l.term {
			l.held.expire(l.env.Uptime())
			l.verifier.expire()
			l.pace.tick()
			l.duties.tick()
			actor.OnBeat(l.env, leaderTickEvery, m)
		}
	case *meshpb.Report:
		if l.mayRunCopies(from.Node) {
			l.reported(from, m)
			l.duties.receive(from, m)
		}
	case *meshpb.Cancelling:
		if from.Node.Role() == model.Journal {
			l.reserve.open(l.env.Uptime())
		}
	case *meshpb.GetLaneStatus:
		if from.Node.Role() == model.Journal {
			l.env.Send(from, l.status())
		}
	default:
		l.duties.receive(from, msg)
	}
}

// mayRunCopies reports whether a node's digests count. A node that has left the control lane may not know it yet.
func (l *leader) mayRunCopies(node model.NodeID) bool {
	return node.Role() == l.copyRole() && (l.ID != model.ControlLane || slices.Contains(gridHosts(l.Topology), node))
}

// copyRole is the role of the nodes that run the lane's shards.
func (l *leader) copyRole() model.Role {
	if l.ID == model.ControlLane {
		return model.Journal
	}
	return model.Worker
}

func (l *leader) flush() {
	l.journalDigests()
	l.duties.flush()
	switch due := l.proposedAt + l.pace.beat(); {
	case len(l.entry) == 0 || l.raft.Pending() >= l.pace.window():
	case l.env.Uptime() >= due:
		l.propose()
	default:
		l.wakeBy(due)
	}
}

// record adds some of the journal's own bookkeeping to the lane.
func (l *leader) record(kind model.Kind, body proto.Message) {
	l.add(&model.Input{Kind: kind, Body: model.Marshal(body)})
}

func (l *leader) add(in *model.Input) {
	if l.entry = in.Append(l.entry); len(l.entry) >= entryBytes {
		l.propose()
	}
}

// beginEpoch starts an entry with a seal, or with a marker and its decisions.
func (l *leader) beginEpoch(seal model.Seal, packed []byte) {
	l.propose()
	l.entry = append(l.entry, packed...)
	l.epoch = seal.Epoch
	l.streams.Advance(seal)
	for decision := range model.Inputs(packed) {
		l.streams.Note(decision)
	}
	// The most decisions and the largest input together would pass the log's limit on an entry.
	if len(l.entry) >= entryBytes {
		l.propose()
	}
	l.retryHeld()
	l.propose()
}

func (l *leader) propose() {
	if len(l.entry) == 0 || l.draft == nil {
		return
	}
	// The entry stays, so that nothing in it or behind it is ever answered as saved.
	if err := l.draft.Add(l.entry); err != nil {
		l.draft = nil
		l.refuse(err)
		return
	}
	index, err := l.raft.Propose(l.entry)
	if err != nil {
		// The streams already count these inputs, so this term cannot go on without them.
		l.env.Fail(err)
		return
	}
	l.uncommitted = append(l.uncommitted, wal.Entry{Index: index, Data: l.entry})
	l.proposedAts = append(l.proposedAts, l.env.Uptime())
	if l.spare == nil {
		l.spare = make([]byte, 0, len(l.entry))
	}
	l.proposed, l.proposedAt, l.entry, l.spare = index, l.env.Uptime(), l.spare, nil
	for ; l.unproposed > 0; l.unproposed-- {
		l.answers[len(l.answers)-l.unproposed].index = index
	}
}

// Refused wakes a lane whose leader has given up its term over an entry.
type Refused struct{ Cause error }

// refuse gives up the lead, since the leader's state already counts an entry that must not be saved.
func (l *leader) refuse(cause error) {
	if errors.As(cause, new(model.LaterError)) {
		l.env.Fail(cause)
		return
	}
	problem := fmt.Sprintf("its leader refused to save what does not follow from its log (%v); "+
		`restart the workers, and if that does not help, follow "A lost majority" in docs/recovery.md`, cause)
	if problem != l.refusal {
		l.env.Log().Error("the lane cannot go on", "lane", l.ID, "problem", problem)
	}
	l.refusal, l.refusedAt = problem, l.env.Uptime()
	l.raft.Resign()
	l.env.Send(l.env.Self(), Refused{cause})
}

// waiting says what keeps the replica from working, if anything does.
func (l *Lane) waiting() string {
	if l.refusal != "" && l.env.Uptime() < l.refusedAt+refusalShownFor {
		return l.refusal
	}
	return l.raft.Waiting()
}

// answerOnCommit sends msg once everything admitted so far is committed.
func (l *leader) answerOnCommit(to actor.Addr, msg proto.Message) {
	switch {
	case len(l.entry) > 0:
		l.answers = append(l.answers, answer{to: to, msg: msg})
		l.unproposed++
	case l.proposed > l.ledger.Index:
		l.answers = append(l.answers, answer{to, msg, l.proposed})
	default:
		l.reply(to, msg)
	}
}

func (l *leader) committed(index uint64) {
	if len(l.uncommitted) > 0 && l.uncommitted[0].Index == index {
		l.spare, l.uncommitted = l.uncommitted[0].Data[:0], slices.Delete(l.uncommitted, 0, 1)
		l.pace.committed(l.env.Uptime() - l.proposedAts[0])
		l.proposedAts = slices.Delete(l.proposedAts, 0, 1)
	}
	n := 0
	for ; n < len(l.answers)-l.unproposed && l.answers[n].index <= index; n++ {
		if a := l.answers[n]; a.to.Node.Role() == model.Journal {
			l.reply(a.to, a.msg) // a client is waiting
		} else {
			l.env.SendWithin(answerWithin, a.to, a.msg)
		}
	}
	if n > 0 {
		rest := copy(l.answers, l.answers[n:])
		clear(l.answers[rest:])
		l.answers = l.answers[:rest]
	}
}

// resign sends producers on at once. Whatever of theirs does commit, the next leader will see as a duplicate.
func (l *leader) resign() {
	for _, a := range l.answers {
		if reply, ok := a.msg.(*meshpb.OfferReply); ok {
			l.env.Send(a.to, l.notLeader(reply.Id))
		}
	}
	for _, h := range l.held.offers {
		l.env.Send(h.from, l.notLeader(h.offer.Id))
	}
}

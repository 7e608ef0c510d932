package lane

import (
	"errors"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/admission"
	"github.com/reprise-grid/reprise/internal/journal/lane/crew"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/journal/lane/shortcut"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/journal/replies"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const sweepTicks = int(time.Second / logbook.TickEvery)

// outlet does the I/O of a leader's gate: it stamps crossings to its own lane, offers the others to theirs, sends commands to their agents, and gives replies to the node's relay.
type outlet struct {
	env       actor.Env
	lane      model.LaneID
	term      uint64
	gate      *gate.Gate
	bypasses  *bypasses
	crossings *producer.Producer
	shortcuts shortcut.Planner
	// inward are the crossings to this lane that it has yet to take, after so many that it has. They may rest on
	// uncommitted entries, so they must never reach a later leader.
	inward   [][]byte
	admitted uint64
	writer   *logbook.Writer
	desk     *admission.Desk
	// books are the lane's, whose first epoch is the one after founded.
	books   *ledger.Ledger
	founded model.Epoch
	// Replies through the epoch lacks may not pass in this term. The relay has said that the copies need keep none through delivered.
	lacks, delivered model.Epoch
	stall            gate.Stall

	ticks int
}

// placed holds the workers that run each shard.
type placed = [model.ShardsPerLane][]model.NodeID

func newOutlet(env actor.Env, log *logbook.Log, writer *logbook.Writer, desk *admission.Desk) *outlet {
	lane, term, topology, books := log.Lane, writer.Term, log.Topology, log.Ledger
	delivered := books.Delivered
	if !rules.Of(books.Seal).AnswersForReplies() {
		delivered = books.Verified // The release that wrote this log kept no count, and owed nothing for verified epochs.
	}
	o := &outlet{env: env, lane: lane, term: term, gate: gate.New(term, delivered), books: books, lacks: delivered, writer: writer, desk: desk}
	o.gate.Check = o.check
	o.founded = model.Epoch(topology.Lanes[lane].AfterEpoch)
	o.bypasses = &bypasses{Env: env, lane: lane, silentSince: map[actor.Addr]time.Duration{}}
	o.crossings = producer.New(o.bypasses, topology)
	o.bypasses.router = o.crossings.Router
	// Those who ask hear of each later leader unasked.
	for other := range topology.Lanes {
		o.crossings.Suspect(model.LaneID(other))
	}
	return o
}

func (o *outlet) receive(from actor.Addr, msg any) {
	switch m := msg.(type) {
	case replies.Delivered:
		if m.Term == o.term {
			o.delivered = m.Epoch
		}
	case *meshpb.Leader:
		delete(o.bypasses.silentSince, from)
		o.crossings.Receive(from, m)
	case *meshpb.OfferReply:
		if lane, ok := from.Port.Lane(); ok && o.crossings.Receive(from, m) {
			saved, _ := o.crossings.Saved(lane)
			o.gate.Stamped(lane, saved)
		}
	case *meshpb.Stamps:
		o.hearStamps(from, m)
	default:
		o.crossings.Receive(from, msg)
	}
}

func (o *outlet) check(of gate.StreamID, number uint64, packed []byte) error {
	if of.Cell.Lane() != o.lane {
		return errors.New("a crossing is not from this lane")
	}
	return admission.CheckCrossing(of, number, packed)
}

// take returns what to tell a copy whose crossing is refused.
func (o *outlet) take(worker model.NodeID, m *meshpb.Vouch, part gate.Part) (refusal *meshpb.Passed) {
	if err := o.gate.Take(worker, m, part); err != nil {
		return &meshpb.Passed{Shard: m.Shard, Term: o.term, Refusal: err.Error()}
	}
	return nil
}

// flush sends on what has passed.
func (o *outlet) flush() {
	passed := o.gate.Drain()
	for _, packed := range passed.Crossings {
		if model.Destination(packed).Lane() == o.lane {
			o.inward = append(o.inward, packed)
			continue
		}
		for in := range model.Inputs(packed) {
			o.crossings.Add(in)
			o.shortcuts.Count(in.Cell.Lane())
		}
	}
	if n := o.desk.AdmitCrossings(o.inward); n > 0 {
		count := o.admitted + uint64(n)
		o.inward, o.admitted = slices.Delete(o.inward, 0, n), count
		o.writer.OnCommit(func() { o.gate.Stamped(o.lane, count) })
	}
	o.crossings.Flush()
	if replies.SendCommands(o.env, passed.Commands); len(passed.Replies) > 0 {
		o.relay(replies.Passed{Replies: passed.Replies, At: o.env.Uptime()})
	}
}

func (o *outlet) relay(m replies.Passed) {
	seal := o.books.Seal
	m.Progress = replies.Progress{Lane: o.lane, Term: o.term, Through: o.gate.Covered(), Ended: max(seal.Epoch, 1) - 1, Lanes: seal.Lanes}
	if o.lacks > o.founded {
		m.Lacks = o.lacks
	}
	o.env.Send(actor.Addr{Node: o.env.Self().Node, Port: actor.PortMain}, m)
}

// forgettable returns the epoch through which a gate need not remember crossings of which no copy speaks any more.
func (o *outlet) forgettable() model.Epoch {
	if o.stall.Lasts() {
		return o.books.Seal.Epoch
	}
	return o.books.Seal.Settled
}

func (o *outlet) tick(workers *placed, books *ledger.Ledger) {
	o.bypasses.retry()
	if o.ticks++; o.ticks%sweepTicks == 0 {
		o.gate.Sweep(o.forgettable(), books.Delivered)
	}
	if o.stall.Note(books.Seal); o.stall.Lasts() {
		o.askStamps()
	}
	for shard := 0; o.ticks > crew.AdoptTicks && shard < len(workers); shard++ {
		o.lacks = max(o.lacks, o.gate.Abandon(shard, len(workers[shard]), books.Verified))
	}
	o.relay(replies.Passed{Tick: true})
}

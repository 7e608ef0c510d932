package logbook

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// With pacedEntries uncommitted, beyond what distance explains, inputs wait until one commits or they fill an entry.
	pacedEntries = 16
	// entryBytes closes an entry.
	entryBytes = 1 << 20
	// maxPendingBytes may be uncommitted before the log is Swamped.
	maxPendingBytes = 32 << 20
	// answerWithin lets the answers to agents and workers share packets. They only free buffers.
	answerWithin = 20 * time.Millisecond
)

// Writer gathers inputs into entries and proposes them, for the one term in which a replica leads.
type Writer struct {
	Term uint64
	// Epoch, Streams and Undecided include what is proposed and not yet committed.
	Epoch   model.Epoch
	Streams ledger.Streams
	// Undecided is set while only some pieces of the epoch's decisions are proposed. It is the cell with which the next begins.
	Undecided model.CellID

	env       actor.Env
	log       *Log
	semantics uint32
	// draft is nil once it has refused an entry, which ends the term.
	draft   *ledger.Draft
	refused func(cause error)

	entry []byte
	// unfollowed has, for each cell, where in entry its latest crossing from another part lies.
	unfollowed  map[model.CellID]int
	proposed    uint64
	spacing     actor.Spacing
	uncommitted []proposal
	// answers wait for their entries to commit, in order; the last unproposed wait for entry.
	answers    []Answer
	unproposed int

	// riding is to be called on the next beat, if it is set.
	riding    func()
	pace      pace
	busyUntil time.Duration
	timing    timing
}

type proposal struct {
	index uint64
	at    time.Duration
}

// Answer is a message that waits for a commit.
type Answer struct {
	To      actor.Addr
	Message proto.Message
	// then is called in its place, if it is set.
	then  func()
	index uint64
}

// NewWriter begins a term that serves under those semantics. Answers leave through env.
// If the ledger would not take an entry, refused is told why, and must end the term.
func NewWriter(env actor.Env, log *Log, term uint64, semantics uint32, refused func(cause error)) *Writer {
	books := log.Ledger
	return &Writer{
		Term: term, Epoch: books.Seal.Epoch, Streams: books.Streams.Clone(), Undecided: books.Undecided,
		env: env, log: log, semantics: semantics, draft: books.Draft(), refused: refused, proposed: books.Index,
		unfollowed: map[model.CellID]int{}, pace: newPace(log.Lane), busyUntil: env.Uptime() + BusyFor,
	}
}

// Semantics returns the version that the term serves under.
func (w *Writer) Semantics() uint32 { return w.semantics }

// Rules returns those of the latest seal or marker that the lane has proposed. They say what may follow it.
func (w *Writer) Rules() rules.Set { return w.Streams.Rules() }

// Switched reports whether the lane has left all earlier semantics behind.
func (w *Writer) Switched() bool { return !w.Streams.SealedBefore(w.semantics) }

// Admitting reports whether an input may follow what the lane has proposed.
func (w *Writer) Admitting() bool { return w.Switched() && w.Undecided == 0 }

// Swamped reports whether so much is uncommitted that nothing more should be added.
func (w *Writer) Swamped() bool { return w.log.Raft.PendingBytes() > maxPendingBytes }

// KeepBusy asks for seals at the full rate for a while.
func (w *Writer) KeepBusy() { w.busyUntil = w.env.Uptime() + BusyFor }

// Busy reports whether KeepBusy still holds.
func (w *Writer) Busy() bool { return w.env.Uptime() < w.busyUntil }

// Proposed returns the index of the latest entry.
func (w *Writer) Proposed() uint64 { return w.proposed }

// Unanswered returns the answers that wait, in order.
func (w *Writer) Unanswered() []Answer { return w.answers }

// CommitWait is how long the oldest open entry has waited.
func (w *Writer) CommitWait() time.Duration {
	if len(w.uncommitted) == 0 {
		return 0
	}
	return w.env.Uptime() - w.uncommitted[0].at
}

// CommitTimes returns how long a commit takes at best, which is the distance between the replicas, and as a rule. Both are 0 before the first.
func (w *Writer) CommitTimes() (fastest, usual time.Duration) {
	return min(w.pace.floor(), w.pace.usual), w.pace.usual
}

// OfferGap counts a node among the lane's producers, and returns how far apart its offers should be.
func (w *Writer) OfferGap(of actor.Addr) time.Duration {
	w.pace.offered(of.Node)
	return w.pace.offerGap()
}

// Tick is called every TickEvery.
func (w *Writer) Tick() { w.pace.tick(len(w.log.Topology.Lanes) - 1) }

// AccountGap returns how far apart a worker's accounts should be. It nears the beat as lanes multiply the packets. A sole lane saves too little for the wait.
func (w *Writer) AccountGap() time.Duration {
	return w.pace.beat() - w.pace.beat()/time.Duration(max(1, w.pace.lanes))
}

// Ride has add called on the next beat, in place of any that waits. The entries that it closes then share that beat's packets and sync.
func (w *Writer) Ride(add func()) { w.riding = add }

// Flush proposes the open entry if its beat has come. It returns the uptime at which it must be called again, or 0.
func (w *Writer) Flush() (wakeAt time.Duration) {
	switch due := w.spacing.Due(w.pace.beat()); {
	case w.riding == nil && (len(w.entry) == 0 || w.log.Raft.Pending() >= w.pace.window()):
	case w.env.Uptime() >= due:
		if add := w.riding; add != nil {
			w.riding = nil
			add()
		}
		w.Propose()
	default:
		return due
	}
	return 0
}

// Record adds some of the journal's own bookkeeping to the lane.
func (w *Writer) Record(kind model.Kind, body proto.Message) {
	w.Add(&model.Input{Kind: kind, Body: model.Marshal(body)})
}

// Add adds an input that belongs to no stream.
func (w *Writer) Add(in *model.Input) {
	if w.entry = in.Append(w.entry); len(w.entry) >= entryBytes {
		w.Propose()
	}
}

// Admit adds the next input of a stream, which is also given packed.
func (w *Writer) Admit(in *model.Input, packed []byte) {
	w.Streams.Note(in)
	w.timing.admitted(w.env)
	if in.BetweenParts() && w.Rules().GathersCrossings() {
		if at, found := w.unfollowed[in.Cell]; found {
			model.SetFollowed(w.entry[at:])
		}
		w.unfollowed[in.Cell] = len(w.entry)
	}
	if w.entry = append(w.entry, packed...); len(w.entry) >= entryBytes {
		w.Propose()
	}
}

// BeginEpoch starts an entry with a seal, or with a marker and its decisions.
func (w *Writer) BeginEpoch(seal model.Seal, packed []byte) {
	w.Propose()
	w.Epoch = seal.Epoch
	w.Streams.Advance(seal)
	// The most decisions and the largest input together would pass the log's limit on an entry.
	if w.decide(packed); len(w.entry) >= entryBytes {
		w.Propose()
	}
}

// ContinueEpoch proposes a piece of decisions after the first.
func (w *Writer) ContinueEpoch(piece []byte) {
	w.Propose()
	w.decide(piece)
	w.Propose()
}

func (w *Writer) decide(packed []byte) {
	w.entry, w.Undecided = append(w.entry, packed...), 0
	for in := range model.Inputs(packed) {
		if w.Streams.Note(in); in.Kind == model.KindPiece {
			w.Undecided = in.Cell
		}
	}
}

// Propose closes the open entry, if it holds anything.
func (w *Writer) Propose() {
	if len(w.entry) == 0 || w.draft == nil {
		return
	}
	// The entry stays, so that nothing in it or behind it is ever answered as saved.
	if err := w.draft.Add(w.entry); err != nil {
		w.draft = nil
		w.refused(err)
		return
	}
	index, err := w.log.Raft.Propose(w.entry)
	if err != nil {
		// The streams already count these inputs, so this term cannot go on without them.
		w.env.Fail(err)
		return
	}
	now := w.env.Uptime()
	w.timing.proposed(w.log.Lane, index, now)
	w.pace.bytes += len(w.entry)
	w.proposed, w.entry = index, w.entry[:0]
	clear(w.unfollowed)
	w.spacing.Note(now, w.pace.beat())
	if w.uncommitted = append(w.uncommitted, proposal{index, now}); cap(w.entry) > 4*entryBytes {
		w.entry = nil
	}
	for ; w.unproposed > 0; w.unproposed-- {
		w.answers[len(w.answers)-w.unproposed].index = index
	}
}

// AnswerOnCommit sends msg once everything admitted so far is committed.
func (w *Writer) AnswerOnCommit(to actor.Addr, msg proto.Message) {
	if !w.await(Answer{To: to, Message: msg}) {
		w.env.Send(to, msg)
	}
}

// OnCommit calls then at that moment, unless the term ends first.
func (w *Writer) OnCommit(then func()) {
	if !w.await(Answer{then: then}) {
		then()
	}
}

// await returns false if there is nothing to wait for.
func (w *Writer) await(a Answer) bool {
	switch {
	case len(w.entry) > 0:
		w.unproposed++
	case w.proposed > w.log.Ledger.Index:
		a.index = w.proposed
	default:
		return false
	}
	w.answers = append(w.answers, a)
	return true
}

// Committed takes the index of each entry of the term that commits.
func (w *Writer) Committed(index uint64) {
	if len(w.uncommitted) > 0 && w.uncommitted[0].index == index {
		took := w.env.Uptime() - w.uncommitted[0].at
		w.pace.committed(took)
		commitStage(w.log.Lane).Took(took)
		w.uncommitted = slices.Delete(w.uncommitted, 0, 1)
	}
	n := 0
	for ; n < len(w.answers)-w.unproposed && w.answers[n].index <= index; n++ {
		if a := w.answers[n]; a.then != nil {
			a.then()
		} else if a.To.Node.Role() == model.Journal {
			w.env.Send(a.To, a.Message) // a client is waiting
		} else {
			w.env.SendWithin(answerWithin, a.To, a.Message)
		}
	}
	if n > 0 {
		rest := copy(w.answers, w.answers[n:])
		clear(w.answers[rest:])
		w.answers = w.answers[:rest]
	}
}

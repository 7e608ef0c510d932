package lane

import (
	"cmp"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/exec/copies"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/replies"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// A reply or command on one copy's word leaves once its receipt is committed, so that it is audited whoever dies.
const (
	// After receiptPatience, which outlasts an election, it is dropped, and so sent again. Only one whose epoch was verified when
	// it came, and its copy compared, leaves anyway, as replies must while the disks are full. Only this replica's memory then has its receipt.
	receiptPatience = 500 * time.Millisecond
	// receiptsAgainAfter without an answer, they are offered again.
	receiptsAgainAfter = 100 * time.Millisecond
	// An offer is closed once it has offeredReceipts.
	offeredReceipts = 1 << 14
)

// receipting is how far the receipts of one message of outputs have come.
type receipting struct {
	id             uint64
	offeredTo      model.NodeID
	offeredAt      time.Duration
	saved, refused bool
	// verified says that all their epochs were so when the message came, and that their copy had been compared that far.
	verified bool
}

// TakeOutputs gives a worker's message to the node's replica of its lane, which passes it on to the relay
// in due course. It reports false if the message needs no receipts.
func TakeOutputs(env actor.Env, topology *journalpb.Topology, m *meshpb.Outputs) bool {
	inForce, err := rules.For(topology.Semantics)
	if err != nil || !inForce.ChecksSends() || m.Stranded {
		return false
	}
	lane := replies.SenderOf(m.Batch).Port.ShardLane()
	if len(m.Outputs) > 0 {
		lane = model.CellID(m.Outputs[0].Cell).Lane()
	}
	env.Send(actor.Addr{Node: env.Self().Node, Port: actor.LanePort(lane)}, m)
	return true
}

func (l *Lane) beginReceipting(m *meshpb.Outputs) receipting {
	if len(m.Outputs) == 0 || !l.checksSends() {
		return receipting{saved: true}
	}
	h := &l.outputs
	if h.lastID == 0 {
		h.lastID = l.env.Rand().Uint64() >> 1 // An answer to an earlier run of this node must name nothing.
	}
	h.lastID++
	through := min(uint64(l.ledger.Verified), m.ComparedEpoch)
	return receipting{id: h.lastID, verified: !slices.ContainsFunc(m.Outputs, func(out *meshpb.Output) bool { return out.Epoch > through })}
}

func (l *Lane) appendReceipts(r *journalpb.Receipts, m *meshpb.Outputs) *journalpb.Receipts {
	for _, out := range m.Outputs {
		appendReceipt(r, out.Cell, out.Epoch, l.checks.marker.Output(out), out.Reservation != 0)
	}
	return r
}

func appendReceipt(r *journalpb.Receipts, cell, epoch, mark uint64, command bool) {
	r.Cells, r.Epochs, r.Marks, r.Commands = append(r.Cells, cell), append(r.Epochs, epoch), append(r.Marks, mark), append(r.Commands, command)
}

func wellFormed(r *journalpb.Receipts) bool {
	n := len(r.GetMarks())
	return r != nil && len(r.Cells) == n && len(r.Epochs) == n && len(r.Commands) == n
}

// offerReceipts offers none that could commit without the entries that its output rests on, since a right copy would then be accused.
func (l *Lane) offerReceipts() {
	now := l.env.Uptime()
	var offer *meshpb.SaveReceipts
	send := func() {
		if l.leader != nil {
			l.leader.saveReceipts(l.env.Self(), offer)
		} else {
			l.env.Send(actor.Addr{Node: l.knownLeader, Port: actor.LanePort(l.ID)}, offer)
		}
		offer = nil
	}
	for i := range l.outputs.waiting {
		w := &l.outputs.waiting[i]
		if w.saved || w.refused {
			continue
		}
		l.wakeBy(now + receiptsAgainAfter)
		due := l.knownLeader != 0 && (w.offeredTo != l.knownLeader || now >= w.offeredAt+receiptsAgainAfter)
		if !due || !l.hasCommitted(w.Tentative) && (l.leader == nil || l.leader.term != w.Term) {
			continue
		}
		if w.offeredTo, w.offeredAt = l.knownLeader, now; offer == nil {
			offer = &meshpb.SaveReceipts{Receipts: new(journalpb.Receipts)}
		}
		if offer.Ids = append(offer.Ids, w.id); len(l.appendReceipts(offer.Receipts, w.Outputs).Marks) >= offeredReceipts {
			send()
		}
	}
	if offer != nil {
		send()
	}
}

func (l *Lane) receiptsSaved(m *meshpb.ReceiptsSaved) {
	for i := range l.outputs.waiting {
		w := &l.outputs.waiting[i]
		if _, named := slices.BinarySearch(m.Ids, w.id); named && !w.saved {
			w.saved, w.refused = !m.Refused, m.Refused
		}
	}
}

// saveReceipts leaves out what two workers have claimed, and what this term has saved lately, as it has most of a twin's.
func (l *leader) saveReceipts(from actor.Addr, m *meshpb.SaveReceipts) {
	answer, full := &meshpb.ReceiptsSaved{Ids: m.Ids}, !l.raft.Writable() || l.raft.PendingBytes() > maxPendingBytes
	fresh, waits := new(journalpb.Receipts), false
	for i, mark := range m.Receipts.Marks {
		dated := copies.Dated(mark, model.Epoch(m.Receipts.Epochs[i]))
		if l.checks.claims.seconded(dated) {
			continue
		}
		if full {
			answer.Refused = true
			break
		}
		if waits = true; l.auditor.saved.add(dated, l.env.Uptime()) {
			appendReceipt(fresh, m.Receipts.Cells[i], m.Receipts.Epochs[i], mark, m.Receipts.Commands[i])
		}
	}
	if len(fresh.Marks) > 0 {
		l.record(model.KindReceipts, fresh)
	}
	if waits {
		l.answerOnCommit(from, answer)
	} else {
		l.env.Send(from, answer)
	}
}

// recentMarks remembers marks for as long as claims are.
type recentMarks struct {
	recent, older map[uint64]bool
	turnAt        time.Duration
}

// add reports whether the mark is new.
func (r *recentMarks) add(mark uint64, now time.Duration) bool {
	if cmp.Or(r.recent[mark], r.older[mark]) {
		return false
	}
	if now >= r.turnAt || len(r.recent) >= maxClaims {
		r.older, r.recent, r.turnAt = r.recent, make(map[uint64]bool, len(r.recent)), now+claimMemory
	}
	r.recent[mark] = true
	return true
}

// enterReceipts takes those of an entry, or with index 0, those that are in none.
func (l *Lane) enterReceipts(r *journalpb.Receipts, index uint64) {
	for i, mark := range r.Marks {
		kind := journalpb.WrongSend_KIND_REPLY
		if r.Commands[i] {
			kind = journalpb.WrongSend_KIND_COMMAND
		}
		l.enter(receipt{mark: mark, cell: model.CellID(r.Cells[i]), epoch: model.Epoch(r.Epochs[i]), kind: kind, index: index})
	}
}

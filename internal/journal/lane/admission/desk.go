// Package admission decides which offered inputs enter a lane, and when. It drops retries, refuses what is
// malformed or out of turn, and holds what must wait for its epoch or for the grid to have time.
package admission

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ceilings"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// maxHeldBytes may wait for an epoch before offers are refused as busy.
	maxHeldBytes = 64 << 20
	// holdFor is how long an offer waits for its epoch. Its sender offers it again.
	holdFor = 2 * time.Second
)

// Desk answers a lane's offers for one term.
type Desk struct {
	env    actor.Env
	log    *logbook.Log
	writer *logbook.Writer
	policy Policy

	held    heldOffers
	work    gridWork
	reserve reserve
	clock   clock

	// Backlogs rations client messages.
	Backlogs ceilings.Backlogs
}

// Policy has a say in which jobs may start. Each method returns a refusal without its id, or nil.
type Policy interface {
	// Screen sees each offer as it comes.
	Screen(from model.NodeID, inputs []byte) *meshpb.OfferReply
	// Charge sees a client's request once its turn has come.
	Charge(inputs []byte) *meshpb.OfferReply
}

// Open is the Policy of a data lane, which starts no jobs.
type Open struct{}

// Screen implements Policy.
func (Open) Screen(model.NodeID, []byte) *meshpb.OfferReply { return nil }

// Charge implements Policy.
func (Open) Charge([]byte) *meshpb.OfferReply { return nil }

// New returns a desk that answers through env. A busy epoch of the control lane lasts that long.
func New(env actor.Env, log *logbook.Log, writer *logbook.Writer, policy Policy, epoch time.Duration) *Desk {
	return &Desk{env: env, log: log, writer: writer, policy: policy, work: gridWork{scale: int(max(epoch/logbook.DefaultEpoch, 1))}}
}

// Receive handles msg and returns true if it is the desk's.
func (d *Desk) Receive(from actor.Addr, msg any) bool {
	fromJournal := from.Node.Role() == model.Journal
	switch m := msg.(type) {
	case *meshpb.Offer:
		d.offered(from, m)
		return true
	case *meshpb.Cancelling:
		if fromJournal {
			d.reserve.open(d.env.Uptime())
		}
		return true
	case *meshpb.GridAnswer:
		if fromJournal && m.Answer.GetCancelling() {
			d.reserve.keepOpen(d.env.Uptime())
			return true
		}
	}
	return false
}

// Tick is called every logbook.TickEvery.
func (d *Desk) Tick() {
	d.held.expire(d.env.Uptime())
	d.askCancelling()
	if d.clock.givesUp(d.env.Uptime()) {
		d.retryHeld()
	}
}

// BeginEpoch proposes a seal, or a marker with its decisions, and the offers that have waited for it.
// In the control lane, gridAt is the epoch that the node's grid has executed.
func (d *Desk) BeginEpoch(seal model.Seal, packed []byte, gridAt model.Epoch) {
	d.writer.BeginEpoch(seal, packed)
	d.work.beginEpoch(seal.Epoch, gridAt)
	d.clock = clock{setAt: d.env.Uptime()}
	d.retryHeld()
	d.writer.Propose()
}

// ContinueEpoch proposes a piece of decisions after the first.
func (d *Desk) ContinueEpoch(piece []byte) {
	d.writer.ContinueEpoch(piece)
	d.retryHeld()
}

// Unanswered yields the sender and id of each offer that waits, for its commit or its turn.
func (d *Desk) Unanswered(yield func(actor.Addr, uint64) bool) {
	for _, a := range d.writer.Unanswered() {
		if reply, ok := a.Message.(*meshpb.OfferReply); ok && !yield(a.To, reply.Id) {
			return
		}
	}
	for _, h := range d.held.offers {
		if !yield(h.from, h.offer.Id) {
			return
		}
	}
}

// heldOffers wait for their causal epoch, or for the grid to have time.
type heldOffers struct {
	offers []heldOffer
	bytes  int
	// ordered are the senders whose later offers must wait behind these.
	ordered []actor.Addr
	// unordered names the others' offers. Their inputs may have no numbers, so each repeat would be admitted too.
	unordered map[offerName]bool
}

type offerName struct {
	from actor.Addr
	id   uint64
}

type heldOffer struct {
	from    actor.Addr
	offer   *meshpb.Offer
	epoch   model.Epoch
	expires time.Duration
	queue   queue
	// named says that it is among the unordered.
	named bool
}

func (h *heldOffers) expire(now time.Duration) {
	h.offers = slices.DeleteFunc(h.offers, func(held heldOffer) bool {
		if now > held.expires {
			h.bytes -= len(held.offer.Inputs)
			delete(h.unordered, offerName{held.from, held.offer.Id})
		}
		return now > held.expires
	})
	h.ordered = slices.DeleteFunc(h.ordered, func(from actor.Addr) bool {
		return !slices.ContainsFunc(h.offers, func(held heldOffer) bool { return held.from == from })
	})
}

func (d *Desk) offered(from actor.Addr, offer *meshpb.Offer) {
	if d.held.unordered[offerName{from, offer.Id}] {
		return
	}
	refuse := func(status meshpb.OfferReply_Status, detail string) {
		d.env.Send(from, &meshpb.OfferReply{Id: offer.Id, Status: status, Detail: detail})
	}
	epoch, err := d.inspect(from.Node, offer.Inputs)
	switch {
	case err != nil:
		refuse(meshpb.OfferReply_STATUS_INVALID, err.Error())
	case !d.log.Raft.Writable() && !d.mayUseReserve(offer.Inputs):
		refuse(meshpb.OfferReply_STATUS_BUSY, "the journal's disks are full or failing; free some space. Jobs can still be cancelled")
	case d.writer.Swamped() || d.held.bytes > maxHeldBytes && (d.log.Lane == model.ControlLane || epoch > d.writer.Epoch || !d.writer.Admitting() || slices.Contains(d.held.ordered, from)):
		refuse(meshpb.OfferReply_STATUS_BUSY, fmt.Sprintf("lane %d is taking inputs as fast as it can", d.log.Lane))
	default:
		if d.refuses(from, offer, d.policy.Screen(from.Node, offer.Inputs)) {
			return
		}
		d.announceCancel(offer.Inputs)
		d.awaitMarker(offer.Inputs)
		d.admitOrHold(heldOffer{from: from, offer: offer, epoch: epoch, queue: d.queueOf(from, offer.Inputs), expires: d.env.Uptime() + holdFor})
	}
}

// refuses sends the policy's refusal, if there is one.
func (d *Desk) refuses(from actor.Addr, offer *meshpb.Offer, refusal *meshpb.OfferReply) bool {
	if refusal != nil {
		refusal.Id = offer.Id
		d.env.Send(from, refusal)
	}
	return refusal != nil
}

func (d *Desk) admitOrHold(h heldOffer) {
	// A gateway's offers belong to different clients, so they do not queue behind each other.
	_, ofLane := h.from.Port.Lane()
	ordered := ofLane || h.from.Node.Role() != model.Journal
	if h.epoch <= d.writer.Epoch && d.writer.Admitting() && !d.clock.awaited() && (!ordered || !slices.Contains(d.held.ordered, h.from)) && !d.spent(h.queue, h.offer.Inputs) {
		delete(d.held.unordered, offerName{h.from, h.offer.Id})
		if h.queue == requests && d.refuses(h.from, h.offer, d.policy.Charge(h.offer.Inputs)) {
			return
		}
		rest := d.admit(h.from, h.offer, h.queue)
		if len(rest) == 0 {
			return
		}
		h.offer = &meshpb.Offer{Id: h.offer.Id, Inputs: rest}
	}
	if !ordered && !h.named && h.offer.Id != 0 {
		if d.held.unordered == nil {
			d.held.unordered = map[offerName]bool{}
		}
		d.held.unordered[offerName{h.from, h.offer.Id}], h.named = true, true
	}
	d.held.offers, d.held.bytes = append(d.held.offers, h), d.held.bytes+len(h.offer.Inputs)
	if ordered && !slices.Contains(d.held.ordered, h.from) {
		d.held.ordered = append(d.held.ordered, h.from)
	}
}

func (d *Desk) retryHeld() {
	waiting := d.held.offers
	d.held = heldOffers{offers: make([]heldOffer, 0, len(waiting)), unordered: d.held.unordered}
	for _, yields := range [...]bool{false, true} {
		for _, h := range waiting {
			if h.offer.Yields == yields {
				d.admitOrHold(h)
			}
		}
	}
}

// admit returns the crossings that the epoch has no room for. The offer is answered once there are none.
func (d *Desk) admit(from actor.Addr, offer *meshpb.Offer, queue queue) (rest []byte) {
	active, repeated, rest := false, false, offer.Inputs
	var backlogged map[uint64]uint64
	for in, packed := range model.Inputs(offer.Inputs) {
		if queue == crossings && d.spent(queue, rest) {
			return rest
		}
		rest = rest[len(packed):]
		verdict := d.writer.Streams.Judge(in)
		if d.exceedsRation(in, verdict) {
			if backlogged == nil {
				backlogged = map[uint64]uint64{}
			}
			backlogged[uint64(in.Cell)] = min(cmp.Or(backlogged[uint64(in.Cell)], in.Seq), in.Seq)
			continue
		}
		switch verdict {
		case ledger.Duplicate:
			repeated = true
			continue
		case ledger.Gap:
			d.env.Send(from, &meshpb.OfferReply{
				Id: offer.Id, Status: meshpb.OfferReply_STATUS_GAP,
				Detail: fmt.Sprintf("input %d for %s came before the one that it follows", in.Seq, in.Cell),
			})
			return nil
		case ledger.Forgotten:
			epoch, before := d.writer.Streams.Horizon(in.Cell)
			d.env.Send(from, &meshpb.OfferReply{
				Id: offer.Id, Status: meshpb.OfferReply_STATUS_FORGOTTEN, Epoch: uint64(epoch), ForgottenCell: uint64(in.Cell), ForgottenTime: int64(before),
			})
			return nil
		case ledger.Foreign:
			d.env.Send(from, &meshpb.OfferReply{
				Id: offer.Id, Status: meshpb.OfferReply_STATUS_INVALID, Detail: fmt.Sprintf("%s never had a window for %s", from.Node, in.Cell),
				RefusedCell: uint64(in.Cell),
			})
			return nil
		case ledger.Next:
			if !d.writer.Streams.HasRoom(in, offer.Sender) {
				d.env.Send(from, &meshpb.OfferReply{
					Id: offer.Id, Status: meshpb.OfferReply_STATUS_BUSY,
					Detail: fmt.Sprintf("you or job %d have had too many new sessions in ten minutes; keep one session for many messages", in.Cell.Job()),
				})
				return nil
			}
		}
		if in.Kind.ForMachines() && !active {
			active = true
			d.writer.KeepBusy()
		}
		d.work.take(queue, in)
		d.writer.Admit(in, packed)
	}
	epoch := d.writer.Epoch
	if d.log.Lane == model.ControlLane {
		epoch++
	}
	reply := &meshpb.OfferReply{Id: offer.Id, Epoch: uint64(epoch), Repeated: repeated, Gap: int64(d.writer.OfferGap(from)), Backlogged: backlogged}
	if backlogged != nil {
		reply.Status = meshpb.OfferReply_STATUS_BACKLOG
	}
	d.writer.AnswerOnCommit(from, reply)
	return nil
}

// exceedsRation reports whether an input is a client's message to a cell with a backlog, and is one too many or follows one that was.
func (d *Desk) exceedsRation(in *model.Input, verdict ledger.Verdict) bool {
	switch {
	case !d.Backlogs.Rationed(in.Cell):
	case in.Kind == model.KindClient:
		return verdict == ledger.Gap || verdict == ledger.Next && !d.Backlogs.Take(in.Cell, d.env.Uptime())
	case verdict == ledger.Next:
		d.Backlogs.Note(in.Cell)
	}
	return false
}

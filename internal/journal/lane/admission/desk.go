// Package admission decides which offered inputs enter a lane, and when. It drops retries, refuses what is malformed or out of turn,
// holds what must wait for its epoch, and serves owners in turn at the pace at which their work is finished. None of that is journaled.
package admission

import (
	"cmp"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ceilings"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// Desk answers a lane's offers for one term.
type Desk struct {
	env    actor.Env
	log    *logbook.Log
	writer *logbook.Writer
	room   Room
	epoch  time.Duration

	// An offer waits in early for its epoch, and then for its turn.
	early   queue
	turns   [classes]turns
	waiting waiting
	workers workersLag
	reserve reserve
	awaited awaited
	clock   clock

	// Backlogs rations client messages.
	Backlogs ceilings.Backlogs
}

// Room says which jobs there is memory for. A data lane has none.
type Room interface {
	// Refusal returns one without its id, or nil.
	Refusal(*journalpb.Submit) *meshpb.OfferReply
	// Charge comes just before a submission is admitted.
	Charge(*journalpb.Submit)
}

// New returns a desk that answers through env. A busy epoch of the control lane lasts that long.
func New(env actor.Env, log *logbook.Log, writer *logbook.Writer, room Room, epoch time.Duration) *Desk {
	d := &Desk{env: env, log: log, writer: writer, room: room, epoch: cmp.Or(epoch, logbook.DefaultEpoch), waiting: newWaiting()}
	d.awaited.marker = writer.Epoch // Any marker of an earlier term may have been a lasting one.
	for c, t := range terms {
		d.turns[c].window = window{size: firstWindows * t.least, least: t.least, growEvery: t.growEvery}
		d.turns[c].kept = map[lineName]uint64{}
	}
	return d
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
	d.expire(d.env.Uptime())
	d.workers.news = true // Some words may have lapsed.
	d.askCancelling()
	if d.clock.givesUp(d.env.Uptime()) {
		d.retryEarly()
	}
}

// BeginEpoch proposes a seal, or a marker with its decisions, and the offers that have waited for it.
func (d *Desk) BeginEpoch(seal model.Seal, packed []byte) {
	if d.writer.BeginEpoch(seal, packed); seal.Lasting {
		d.awaited.marker = seal.Epoch
	}
	d.workers.beginEpoch(seal.Epoch, d.env.Uptime())
	d.clock.setAt = d.env.Uptime()
	d.retryEarly()
	d.writer.Propose()
}

// ContinueEpoch proposes a piece of decisions after the first.
func (d *Desk) ContinueEpoch(piece []byte) {
	d.writer.ContinueEpoch(piece)
	d.retryEarly()
}

// Unanswered yields the sender and id of each offer that waits, for its commit or its turn.
func (d *Desk) Unanswered(yield func(actor.Addr, uint64) bool) {
	for _, a := range d.writer.Unanswered() {
		if reply, ok := a.Message.(*meshpb.OfferReply); ok && !yield(a.To, reply.Id) {
			return
		}
	}
	queues := []*queue{&d.early}
	for c := range d.turns {
		queues = append(queues, &d.turns[c].queue)
	}
	for _, q := range queues {
		for _, l := range q.ranks {
			for _, o := range l.offers {
				for _, name := range append([]offerName{o.offerName}, o.repeats...) {
					if !yield(name.from, name.id) {
						return
					}
				}
			}
		}
	}
}

func (d *Desk) send(to actor.Addr, reply proto.Message) { d.env.Send(to, reply) }

func (d *Desk) admitting() bool { return d.writer.Admitting() && !d.clock.awaited() }

func (d *Desk) offered(from actor.Addr, m *meshpb.Offer) {
	// Its inputs may have no numbers, so a second copy would be admitted too.
	if d.waiting.names[offerName{from, m.Id}] {
		return
	}
	o := &offer{offerName: offerName{from, m.Id}, inputs: m.Inputs, bytes: len(m.Inputs), sender: m.Sender}
	var err error
	switch o.epoch, err = d.inspect(from.Node, o.inputs); {
	case err != nil:
		o.answer(d.send, &meshpb.OfferReply{Status: meshpb.OfferReply_STATUS_INVALID, Detail: err.Error()})
	case !d.log.Raft.Writable() && !d.passesPause(o.inputs) && !d.mayUseReserve(o.inputs):
		o.answer(d.send, &meshpb.OfferReply{
			Status: meshpb.OfferReply_STATUS_BUSY, Detail: "the journal's disks are full or failing; free some space. Jobs can still be cancelled",
		})
	case d.writer.Swamped():
		d.refuseBusy(o)
	default:
		d.accept(o)
	}
}

// accept takes an offer that is in order.
func (d *Desk) accept(o *offer) {
	if o.classify(d.log.Lane); o.class == starts && (d.recall(o) || d.join(o) || d.lacksRoom(o)) {
		return
	}
	if o.turn.cancels {
		d.announceCancel()
	}
	if d.awaitMarker(o.inputs); !d.awaitEpoch(o) {
		d.takeTurn(o)
	}
}

// lacksRoom refuses an offer whose first job has to wait for memory.
func (d *Desk) lacksRoom(o *offer) bool {
	refusal := d.room.Refusal(o.submissions[0])
	if refusal != nil {
		o.answer(d.send, refusal)
	}
	return refusal != nil
}

// admit puts an offer's inputs in the lane, and returns how much work they are. It answers the offer unless some crossings are left, which the window has no room for.
func (d *Desk) admit(o *offer, passing bool) (work int, whole bool) {
	position, w := d.position(), &d.turns[o.class].window
	if o.class == starts {
		if d.lacksRoom(o) { // The room may have gone while it waited.
			return 0, true
		}
		for _, s := range o.submissions {
			d.room.Charge(s)
		}
		if o.request != (requestName{}) {
			d.waiting.started[0][o.request] = model.Epoch(position)
		}
	}
	most := d.turnsLeft(o.class)
	if passing {
		most = w.size - w.passing
	}
	work, reply := d.admitInputs(o, most)
	if o.class == starts || o.class == changes {
		work = o.work
	}
	w.add(position, work, passing, d.env.Uptime())
	if reply == nil {
		return work, false
	}
	if reply.Status == meshpb.OfferReply_STATUS_SAVED || reply.Status == meshpb.OfferReply_STATUS_BACKLOG {
		o.answer(d.writer.AnswerOnCommit, reply)
	} else {
		o.answer(d.send, reply)
	}
	o.inputs, o.submissions = nil, nil // Its queue may point to it a little longer.
	return work, true
}

// admitInputs returns no reply if it stops at the most work. Only an offer of crossings is parted.
func (d *Desk) admitInputs(o *offer, most int) (work int, _ *meshpb.OfferReply) {
	active, repeated, rest := false, false, o.inputs
	var backlogged map[uint64]uint64
	for in, packed := range model.Inputs(o.inputs) {
		if o.class == crossings && work >= most {
			o.inputs = rest
			return work, nil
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
		if verdict == ledger.Duplicate {
			repeated = true
			continue
		} else if refusal := d.refusalOf(o, in, verdict); refusal != nil {
			return work, refusal
		}
		if in.Kind.ForMachines() && !active {
			active = true
			d.writer.KeepBusy()
		}
		work += o.class.weigh(in)
		d.writer.Admit(in, packed)
	}
	epoch := d.writer.Epoch
	if d.log.Lane == model.ControlLane {
		epoch++
	}
	reply := &meshpb.OfferReply{Epoch: uint64(epoch), Repeated: repeated, Gap: int64(d.writer.OfferGap(o.from)), Backlogged: backlogged}
	if backlogged != nil {
		reply.Status = meshpb.OfferReply_STATUS_BACKLOG
	}
	return work, reply
}

// refusalOf returns nil for an input that its stream can take.
func (d *Desk) refusalOf(o *offer, in *model.Input, verdict ledger.Verdict) *meshpb.OfferReply {
	switch {
	case verdict == ledger.Gap:
		return &meshpb.OfferReply{Status: meshpb.OfferReply_STATUS_GAP, Detail: fmt.Sprintf("input %d for %s came before the one that it follows", in.Seq, in.Cell)}
	case verdict == ledger.Forgotten:
		epoch, before := d.writer.Streams.Horizon(in.Cell)
		return &meshpb.OfferReply{Status: meshpb.OfferReply_STATUS_FORGOTTEN, Epoch: uint64(epoch), ForgottenCell: uint64(in.Cell), ForgottenTime: int64(before)}
	case verdict == ledger.Foreign:
		return &meshpb.OfferReply{
			Status: meshpb.OfferReply_STATUS_INVALID, Detail: fmt.Sprintf("%s never had a window for %s", o.from.Node, in.Cell), RefusedCell: uint64(in.Cell),
		}
	case verdict == ledger.Next && !d.writer.Streams.HasRoom(in, o.sender):
		return &meshpb.OfferReply{
			Status: meshpb.OfferReply_STATUS_BUSY,
			Detail: fmt.Sprintf("you or job %d have had too many new sessions in ten minutes; keep one session for many messages", in.Cell.Job()),
		}
	}
	return nil
}

// answerIfSaved comes before a refusal for load. It answers a request whose inputs are all in the lane already, and reports whether it was one.
func (d *Desk) answerIfSaved(o *offer) bool {
	if o.ordered() || len(o.inputs) == 0 {
		return false
	}
	for in := range model.Inputs(o.inputs) {
		if d.writer.Streams.Judge(in) != ledger.Duplicate {
			return false
		}
	}
	d.admit(o, true)
	return true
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

package lane

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// maxPendingBytes may be uncommitted, and maxHeldBytes may wait for an epoch,
	// before offers are refused as busy.
	maxPendingBytes = 32 << 20
	maxHeldBytes    = 64 << 20
	// holdFor is how long an offer waits for its epoch. Its sender offers it again.
	holdFor = 2 * time.Second
)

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

func (l *leader) offered(from actor.Addr, offer *meshpb.Offer) {
	if l.held.unordered[offerName{from, offer.Id}] {
		return
	}
	refuse := func(status meshpb.OfferReply_Status, detail string) {
		l.reply(from, &meshpb.OfferReply{Id: offer.Id, Status: status, Detail: detail})
	}
	epoch, err := l.inspect(from.Node, offer.Inputs)
	switch shortage := l.noRoomFor(offer.Inputs); {
	case err != nil:
		refuse(meshpb.OfferReply_STATUS_INVALID, err.Error())
	case !l.raft.Writable() && !l.mayUseReserve(offer.Inputs):
		refuse(meshpb.OfferReply_STATUS_BUSY, "the journal's disks are full or failing; free some space. Jobs can still be cancelled")
	case l.raft.PendingBytes() > maxPendingBytes || l.held.bytes > maxHeldBytes && (l.ID == model.ControlLane || epoch > l.epoch || !l.admitting() || slices.Contains(l.held.ordered, from)):
		refuse(meshpb.OfferReply_STATUS_BUSY, fmt.Sprintf("lane %d is taking inputs as fast as it can", l.ID))
	case l.congested && submissionIn(offer.Inputs) != nil:
		refuse(meshpb.OfferReply_STATUS_BUSY, "no job can start until every lane has a majority and two workers again; `reprise cluster` names what is missing")
	case shortage != "":
		l.reply(from, &meshpb.OfferReply{Id: offer.Id, Status: meshpb.OfferReply_STATUS_BUSY, NoRoom: true, Detail: shortage})
	default:
		l.announceCancel(offer.Inputs)
		l.noteRushes(from.Node, offer.Inputs)
		l.admitOrHold(heldOffer{from: from, offer: offer, epoch: epoch, queue: l.queueOf(from, offer.Inputs), expires: l.env.Uptime() + holdFor})
	}
}

func submissions(inputs []byte) iter.Seq[*journalpb.Submit] {
	return func(yield func(*journalpb.Submit) bool) {
		for in := range model.Inputs(inputs) {
			var control journalpb.Control
			if in.Kind == model.KindControl && proto.Unmarshal(in.Body, &control) == nil && control.GetSubmit() != nil && !yield(control.GetSubmit()) {
				return
			}
		}
	}
}

func submissionIn(inputs []byte) *journalpb.Submit {
	for first := range submissions(inputs) {
		return first
	}
	return nil
}

func (l *leader) admitOrHold(h heldOffer) {
	// A gateway's offers belong to different clients, so they do not queue behind each other.
	_, ofLane := h.from.Port.Lane()
	ordered := ofLane || h.from.Node.Role() != model.Journal
	if h.epoch <= l.epoch && l.admitting() && (!ordered || !slices.Contains(l.held.ordered, h.from)) && !l.spent(h.queue, h.offer.Inputs) {
		delete(l.held.unordered, offerName{h.from, h.offer.Id})
		if !l.takeRoom(h) {
			return
		}
		rest := l.admit(h.from, h.offer, h.queue)
		if len(rest) == 0 {
			return
		}
		h.offer = &meshpb.Offer{Id: h.offer.Id, Inputs: rest}
	}
	if !ordered && !h.named && h.offer.Id != 0 {
		if l.held.unordered == nil {
			l.held.unordered = map[offerName]bool{}
		}
		l.held.unordered[offerName{h.from, h.offer.Id}], h.named = true, true
	}
	l.held.offers, l.held.bytes = append(l.held.offers, h), l.held.bytes+len(h.offer.Inputs)
	if ordered && !slices.Contains(l.held.ordered, h.from) {
		l.held.ordered = append(l.held.ordered, h.from)
	}
}

func (l *leader) retryHeld() {
	waiting := l.held.offers
	l.held = heldOffers{offers: make([]heldOffer, 0, len(waiting)), unordered: l.held.unordered}
	l.work.beginEpoch(l.epoch, l.gridAt)
	for _, yields := range [...]bool{false, true} {
		for _, h := range waiting {
			if h.offer.Yields == yields {
				l.admitOrHold(h)
			}
		}
	}
}

// admit returns the crossings that the epoch has no room for. The offer is answered once there are none.
func (l *leader) admit(from actor.Addr, offer *meshpb.Offer, queue queue) (rest []byte) {
	active, repeated, rest := false, false, offer.Inputs
	for in, packed := range model.Inputs(offer.Inputs) {
		if queue == crossings && l.spent(queue, rest) {
			return rest
		}
		rest = rest[len(packed):]
		switch l.streams.Judge(in) {
		case ledger.Duplicate:
			repeated = true
			continue
		case ledger.Gap:
			l.reply(from, &meshpb.OfferReply{
				Id: offer.Id, Status: meshpb.OfferReply_STATUS_GAP,
				Detail: fmt.Sprintf("input %d for %s came before the one that it follows", in.Seq, in.Cell),
			})
			return nil
		case ledger.Forgotten:
			epoch, before := l.streams.Horizon(in.Cell)
			l.reply(from, &meshpb.OfferReply{
				Id: offer.Id, Status: meshpb.OfferReply_STATUS_FORGOTTEN, Epoch: uint64(epoch), ForgottenCell: uint64(in.Cell), ForgottenTime: int64(before),
			})
			return nil
		case ledger.Foreign:
			l.reply(from, &meshpb.OfferReply{
				Id: offer.Id, Status: meshpb.OfferReply_STATUS_INVALID, Detail: fmt.Sprintf("%s never had a window for %s", from.Node, in.Cell),
				RefusedCell: uint64(in.Cell),
			})
			return nil
		case ledger.Next:
			if !l.streams.HasRoom(in) {
				l.reply(from, &meshpb.OfferReply{
					Id: offer.Id, Status: meshpb.OfferReply_STATUS_BUSY,
					Detail: fmt.Sprintf("job %d has had too many new sessions in ten minutes; keep one session for many messages", in.Cell.Job()),
				})
				return nil
			}
		}
		l.streams.Note(in)
		if in.Kind.ForMachines() && !active {
			active, l.busyUntil = true, l.env.Uptime()+busyFor
		}
		l.work.take(queue, in)
		if l.entry = append(l.entry, packed...); len(l.entry) >= entryBytes {
			l.propose()
		}
	}
	l.pace.offered(from.Node)
	epoch := l.epoch
	if l.ID == model.ControlLane {
		epoch++
	}
	l.answerOnCommit(from, &meshpb.OfferReply{Id: offer.Id, Epoch: uint64(epoch), Repeated: repeated, Gap: int64(l.pace.offerGap())})
	return nil
}

// inspect checks that a node may offer these inputs, and returns the epoch that they must wait for.
func (l *leader) inspect(node model.NodeID, inputs []byte) (epoch model.Epoch, _ error) {
	epoch = l.afterEpoch() + 1
	var in model.Input
	for len(inputs) > 0 {
		n, err := in.Read(inputs)
		if err == nil {
			err = l.permitted(node, &in)
		}
		if err != nil {
			return 0, err
		}
		epoch, inputs = max(epoch, in.Epoch), inputs[n:]
	}
	return epoch, nil
}

func (l *leader) permitted(node model.NodeID, in *model.Input) error {
	control, role := l.ID == model.ControlLane, node.Role()
	own := model.SourceNode(in.Source) == node
	allowed := false
	switch in.Kind {
	case model.KindResults:
		allowed = !control && role == model.Agent && own
	case model.KindClient:
		allowed = !control && role == model.Journal
	case model.KindControl:
		allowed = control && own && role != model.Worker
	case model.KindCrossing:
		allowed = role == model.Journal
	case model.KindChunk:
		allowed = role == l.copyRole() && own
	default:
	}
	if !allowed {
		return fmt.Errorf("%s may not offer lane %d an input of kind %d from source %x", node, l.ID, in.Kind, in.Source)
	}
	if err := wellFormed(l.ID, in); err != nil || in.Kind != model.KindChunk {
		return err
	}
	return l.checkChunk(in)
}

func wellFormed(lane model.LaneID, in *model.Input) error {
	switch {
	case in.Cell.Lane() != lane || lane == model.ControlLane && in.Cell != model.Grid:
		return fmt.Errorf("%s is not in lane %d", in.Cell, lane)
	case len(in.Body) > model.MaxBody:
		return fmt.Errorf("an input of %d bytes is past the limit of %d", len(in.Body), model.MaxBody)
	case in.Seq == 0 && in.Kind != model.KindControl:
		return errors.New("inputs are numbered from 1")
	case in.Kind == model.KindCrossing && (len(in.Body) == 0 || in.Check != model.Checksum(in.Body)):
		return errors.New("a crossing does not match its hash")
	}
	return nil
}

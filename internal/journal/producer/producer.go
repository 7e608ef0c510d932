// Package producer gets inputs saved in their lanes, in order, through any
// failover. It resends until a leader confirms; the leader drops duplicates.
//
// Agents, workers and lanes' leaders Add inputs to one ordered stream for each lane, which never gives up. A gateway
// makes a Request of each client's call, which succeeds or fails alone. Both travel as offers in one queue.
package producer

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/backoff"
	"github.com/reprise-grid/reprise/internal/platform/stages"
)

const (
	// offerBytes closes an offer. One input may take it past this.
	offerBytes = 256 << 10
	// With maxOffers unanswered, only full ones are made. That is enough for one each millisecond between distant sites.
	maxOffers = 128
	// flightBytes may be on their way before even those wait. A request never does, since the lane may be holding those ahead of it.
	flightBytes = 16 << 20
	// firstRepeatBytes are sent again before the leader has saved any. Its link may be the very cause of the trouble.
	firstRepeatBytes = 2 * offerBytes
	// firstGap lies between a stream's offers, so that inputs share packets, until its leader names a gap.
	firstGap = time.Millisecond

	tickEvery = 25 * time.Millisecond
	// After suspectAfter without an answer, the replicas are asked who leads.
	suspectAfter = 50 * time.Millisecond
	// A silent leader is probed after a wait that doubles between these.
	minResend = 150 * time.Millisecond
	maxResend = 600 * time.Millisecond
	// refreshAfter without an answer, the lane may have moved to other nodes.
	refreshAfter = time.Second
)

var (
	probeWaits = backoff.Waits[time.Duration]{First: minResend, Most: maxResend}
	// repeatWaits lie between repeats of refused offers, and between guesses at who leads.
	repeatWaits = backoff.Waits[time.Duration]{First: tickEvery, Most: minResend}
)

// Producer is embedded in an actor, which calls Receive and Flush from its own.
type Producer struct {
	*Router

	streams  []*stream // by lane
	buffered int
	lastID   uint64
	ticking  bool
	// gapEndsAt is the earliest gapEnded that is set, or 0.
	gapEndsAt time.Duration
	// refusal is the last that was logged.
	refusal string
}

type (
	tick     struct{ owner *Producer }
	gapEnded struct{ owner *Producer }
)

// stream holds what is not yet saved in one lane.
type stream struct {
	offers   []offer
	inFlight int // offers[:inFlight] have been sent to target
	open     []byte
	target   reign
	// openedAt is when open took its first input.
	openedAt time.Duration

	// probes are the ids of the empty offers sent since the others were last repeated, and refused says that those must be.
	probes  []uint64
	refused bool
	// Refusals of what was on its way go on coming after a repeat, so repeats are further and further apart until one is saved.
	repeatAt, repeatWait time.Duration
	// The same goes for repeats to a node that only others have named as the leader.
	guessAt, guessWait time.Duration
	// repeatable is how many more bytes may be sent a second time. Each byte that is saved allows two.
	repeatable int
	// newLeader says that the target has had none of the requests, so all are repeated.
	newLeader bool

	added, saved uint64
	epoch        model.Epoch

	spacing actor.Spacing

	gap, progressAt, probeAt, probeWait time.Duration
}

type offer struct {
	msg    *meshpb.Offer
	ticket uint64 // of its last input
	// request is nil for inputs that were added.
	request *Request
	// over says that the offer is saved, or that its request has failed.
	over bool
	// sent says that it has left at least once.
	sent bool
	// closedAt is when it was queued.
	closedAt time.Duration
}

// New returns a producer that starts from a topology that may be out of date.
func New(env actor.Env, topology *journalpb.Topology) *Producer {
	// Ids start at random, so that a reply to another producer, or to an earlier run of this actor, matches nothing.
	return &Producer{Router: NewRouter(env, topology), lastID: env.Rand().Uint64() >> 1}
}

// Add queues an input for the lane of its cell. Tickets count from 1 in each lane.
func (p *Producer) Add(in *model.Input) (ticket uint64) {
	s := p.stream(in.Cell.Lane())
	before := len(s.open)
	if before == 0 {
		s.openedAt = p.env.Uptime()
	}
	s.open = in.Append(s.open)
	p.buffered += len(s.open) - before
	s.added++
	if len(s.open) >= offerBytes {
		p.close(s)
	}
	return s.added
}

// Saved returns the ticket through which a lane's inputs are on a majority,
// and an epoch that none of them lies after.
func (p *Producer) Saved(lane model.LaneID) (ticket uint64, epoch model.Epoch) {
	s := p.stream(lane)
	return s.saved, s.epoch
}

// Buffered returns the bytes that are not yet saved.
func (p *Producer) Buffered() int { return p.buffered }

// Receive handles msg and returns true if it is the producer's.
func (p *Producer) Receive(from actor.Addr, msg any) bool {
	if p.Router.Receive(from, msg) {
		return true
	}
	switch m := msg.(type) {
	case *meshpb.OfferReply:
		if lane, ok := from.Port.Lane(); ok && from.Node.Role() == model.Journal {
			p.answered(lane, p.stream(lane), m)
		}
		return true
	case gapEnded:
		if m.owner == p {
			p.gapEndsAt = 0
		}
		return m.owner == p
	case tick:
		if m.owner == p {
			p.ticking = false
			p.checkStalls()
		}
		return m.owner == p
	}
	return false
}

// Flush sends what it can.
func (p *Producer) Flush() {
	if p.buffered == 0 {
		return
	}
	for lane, s := range p.streams {
		if s != nil {
			p.send(model.LaneID(lane), s)
		}
	}
	if !p.ticking {
		p.ticking = true
		p.env.After(tickEvery, tick{p})
	}
}

func (p *Producer) stream(lane model.LaneID) *stream {
	for int(lane) >= len(p.streams) {
		p.streams = append(p.streams, nil)
	}
	if p.streams[lane] == nil {
		p.streams[lane] = &stream{gap: firstGap, probeWait: minResend}
	}
	return p.streams[lane]
}

func (p *Producer) enqueue(s *stream, inputs []byte, o offer) {
	if o.closedAt = p.env.Uptime(); len(s.offers) == 0 {
		s.progressAt = o.closedAt
	}
	p.lastID++
	o.msg = &meshpb.Offer{Id: p.lastID, Inputs: inputs}
	if o.request != nil {
		o.msg.Sender = o.request.Sender
	}
	s.offers = append(s.offers, o)
}

func (p *Producer) close(s *stream) {
	p.enqueue(s, s.open, offer{ticket: s.added})
	s.open = make([]byte, 0, min(len(s.open)*5/4, offerBytes))
}

// due reports whether the open offer has waited long enough for company.
func (p *Producer) due(s *stream) bool {
	if len(s.offers) >= maxOffers {
		return false
	}
	at, now := s.spacing.Due(s.gap), p.env.Uptime()
	if at > now && (p.gapEndsAt == 0 || at < p.gapEndsAt) {
		p.gapEndsAt = at
		p.env.After(at-now, gapEnded{p})
	}
	return at <= now
}

func (p *Producer) send(lane model.LaneID, s *stream) {
	if len(s.open) > 0 && p.due(s) {
		now := p.env.Uptime()
		if s.spacing.Note(now, s.gap); lane != model.ControlLane {
			stages.Offer.Took(now - s.openedAt)
		}
		p.close(s)
	}
	if len(s.offers) == 0 {
		return
	}
	s.turnTo(p.reign(lane), p.env.Uptime())
	if s.inFlight == 0 {
		s.probeAt, s.probes, s.refused = p.env.Uptime()+s.probeWait, s.probes[:0], false
	}
	for ; s.inFlight < len(s.offers); s.inFlight++ {
		switch o := &s.offers[s.inFlight]; {
		case o.over:
		case o.request == nil && (p.buffered >= flightBytes && s.flyingBytes() >= flightBytes || o.sent && s.repeatable <= 0):
			return
		case o.sent && s.repeatable <= 0 && !s.newLeader:
			// The request is more likely slow than lost, so it waits for the next round, and lets new ones pass.
		case o.request == nil || o.request.Wanted():
			if o.sent {
				s.repeatable -= len(o.msg.Inputs)
			}
			o.sent = true
			p.Send(lane, o.msg)
		}
	}
}

// turnTo has the offers sent again if the lane seems to have another leader. During a handover, the replicas name two nodes
// in turn, whose links a repeat for each guess would flood. So guesses are further and further apart, and only a leader's own word never waits.
func (s *stream) turnTo(next reign, now time.Duration) {
	confirmed := next.confirmed != s.target.confirmed
	if next == s.target || !confirmed && now < s.guessAt {
		return
	}
	s.target, s.probeWait, s.repeatAt, s.repeatWait = next, minResend, 0, 0
	s.goBack()
	s.newLeader = confirmed || s.guessWait == 0
	s.guessWait = repeatWaits.After(s.guessWait)
	s.guessAt = now + s.guessWait
}

func (s *stream) flyingBytes() (bytes int) {
	for _, o := range s.offers[:s.inFlight] {
		bytes += len(o.msg.Inputs)
	}
	return bytes
}

// goBack has the offers sent again from the first.
func (s *stream) goBack() { s.inFlight, s.repeatable, s.newLeader = 0, firstRepeatBytes, false }

func (p *Producer) answered(lane model.LaneID, s *stream, reply *meshpb.OfferReply) {
	if slices.Contains(s.probes, reply.Id) {
		// A leader answers in order, so what is older than the probe and still open never reached it.
		s.refused = s.refused || reply.Status != meshpb.OfferReply_STATUS_BUSY && len(s.offers) > 0 && s.offers[0].msg.Id < reply.Id
		return
	}
	at, found := slices.BinarySearchFunc(s.offers, reply.Id, func(o offer, id uint64) int { return cmp.Compare(o.msg.Id, id) })
	if !found || s.offers[at].over {
		return
	}
	switch o := &s.offers[at]; {
	case reply.Status == meshpb.OfferReply_STATUS_SAVED:
		s.epoch, s.progressAt = max(s.epoch, model.Epoch(reply.Epoch)), p.env.Uptime()
		s.gap = cmp.Or(time.Duration(reply.Gap), firstGap)
		if at == 0 {
			// Offers behind one that the lane has just saved are not lost, and repeats would lengthen its queue.
			s.probeWait, s.probeAt, s.repeatWait = minResend, s.progressAt+minResend, 0
			s.guessAt, s.guessWait = 0, 0
		}
		if o.request != nil {
			o.request.Repeated = reply.Repeated
			stages.Request.Took(s.progressAt - o.closedAt)
		} else if p.env.Self().Node.Role() == model.Journal && lane != model.ControlLane {
			stages.Crossing.Took(s.progressAt - o.closedAt)
		}
		s.repeatable += 2 * len(o.msg.Inputs)
		p.end(o, model.Epoch(reply.Epoch), nil)
	case o.request != nil && len(reply.Backlogged) > 0:
		s.progressAt = p.env.Uptime()
		p.end(o, model.Epoch(reply.Epoch), BacklogError(reply.Backlogged))
	case o.request != nil && reply.Status != meshpb.OfferReply_STATUS_NOT_LEADER:
		p.end(o, 0, o.request.refusal(reply))
	case reply.Status == meshpb.OfferReply_STATUS_NOT_LEADER, reply.Status == meshpb.OfferReply_STATUS_GAP:
		// The next tick is soon enough, and keeps two confused nodes from spinning.
		s.refused = true
	case reply.Status == meshpb.OfferReply_STATUS_INVALID && reply.RefusedCell != 0:
		p.env.Log().Warn("the journal refused one job's results, which are dropped", "reason", reply.Detail)
		p.dropResults(s, model.CellID(reply.RefusedCell))
	case reply.Status == meshpb.OfferReply_STATUS_INVALID && p.env.Self().Node.Role() == model.Journal:
		// A lane's next leader would offer the same crossings, so to stop would take down each replica in turn.
		if s.refused = true; reply.Detail != p.refusal {
			p.env.Log().Error("another lane refuses this one's messages, which are offered again", "reason", reply.Detail)
		}
		p.refusal = reply.Detail
	case reply.Status == meshpb.OfferReply_STATUS_INVALID:
		p.env.Fail(fmt.Errorf("the journal refused this node's inputs: %s", reply.Detail))
	}
	s.retire()
}

// end leaves the offer in its place, without its inputs, until those ahead of it have ended too.
func (p *Producer) end(o *offer, epoch model.Epoch, err error) {
	p.buffered -= len(o.msg.Inputs)
	o.msg, o.over = &meshpb.Offer{Id: o.msg.Id}, true
	if request := o.request; request != nil {
		o.request = nil
		request.Done(epoch, err)
	}
}

func (s *stream) retire() {
	for len(s.offers) > 0 && s.offers[0].over {
		s.saved = max(s.saved, s.offers[0].ticket)
		s.offers[0] = offer{}
		s.offers, s.inFlight = s.offers[1:], max(0, s.inFlight-1)
	}
}

func (p *Producer) checkStalls() {
	now := p.env.Uptime()
	for lane, s := range p.streams {
		if s == nil {
			continue
		}
		if p.expire(s, now); len(s.offers) == 0 {
			continue
		}
		if now-s.progressAt >= suspectAfter {
			p.Suspect(model.LaneID(lane))
		}
		if now-s.progressAt >= refreshAfter {
			p.Refresh()
		}
		if s.refused && now >= s.repeatAt {
			s.repeatWait = repeatWaits.After(s.repeatWait)
			s.repeatAt = now + s.repeatWait
			s.goBack()
		} else if now >= s.probeAt {
			s.probeWait = probeWaits.After(s.probeWait)
			p.probe(model.LaneID(lane), s)
		}
	}
}

// probe asks whether a stream's offers were lost. If they are only slow, repeating them would overload the link further.
func (p *Producer) probe(lane model.LaneID, s *stream) {
	if s.offers[0].request != nil {
		s.goBack() // requests are not answered in order, so a probe would show nothing
		return
	}
	p.lastID++
	s.probes = append(s.probes[max(0, len(s.probes)-maxOffers):], p.lastID)
	s.probeAt = p.env.Uptime() + s.probeWait
	p.Send(lane, &meshpb.Offer{Id: p.lastID})
}

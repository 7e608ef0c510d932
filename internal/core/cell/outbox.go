package cell

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// outbox gathers what one input, or a run of followed ones, sends to each destination into one crossing.
// Only streams outlive the epoch.
type outbox struct {
	parcels  []parcel
	requests []*journalpb.Request
	streams  []stream
	// openedAt is the fuel that the cell had spent when the first parcel began.
	openedAt int64
	// requestBytes is the encoded size of requests.
	requestBytes int
	// requestCauses, like a parcel's causes, is empty unless the cell is observed.
	requestCauses []*Cause
}

type parcel struct {
	to     model.CellID
	body   []byte
	causes []*Cause
}

// stream is how far the crossings to one lane have come.
type stream struct {
	lane  model.LaneID
	seq   uint64
	epoch model.Epoch
}

// mail adds an envelope to the next crossing to a cell.
func (c *Cell) mail(to model.CellID, e *envelope) {
	i := slices.IndexFunc(c.parcels, func(p parcel) bool { return p.to == to })
	if i < 0 {
		if i = len(c.parcels); i == 0 {
			c.openedAt = c.spent()
		}
		c.parcels = append(c.parcels, parcel{to: to, body: c.env.blankBody()})
	}
	p := &c.parcels[i]
	before := len(p.body)
	p.body, p.causes = e.append(p.body), c.withCause(p.causes)
	size := len(p.body) - before
	c.sentBytes += size
	c.chargeMessage(size)
	surge := min(size, max(0, c.sentBytes-steadyEpochBytes))
	c.spend(fuelMessage + fuelCrossingByte*int64(size) + fuelSurgeByte*int64(surge))
	if len(p.body) >= maxCrossingBytes || len(c.parcels) > maxOpenCrossings {
		c.flushParcels()
	}
}

// blankBody returns a buffer in which a crossing can grow without an allocation for each envelope.
func (e *Env) blankBody() (body []byte) {
	if last := len(e.bodies) - 1; last >= 0 {
		body, e.bodies[last], e.bodies = e.bodies[last], nil, e.bodies[:last]
	}
	return body
}

// finishBody returns a body that the sink may keep, and takes back a small buffer.
func (e *Env) finishBody(body []byte) []byte {
	if cap(body) > pooledDataBytes || len(e.bodies) == pooledBodies {
		return body
	}
	e.bodies = append(e.bodies, body[:0])
	return slices.Clone(body)
}

// tell adds a request to the next crossing to the grid.
func (c *Cell) tell(request *journalpb.Request) {
	if len(c.requests) == maxRequests || c.requestBytes >= maxCrossingBytes {
		c.flushRequests(false)
	}
	c.spend(fuelRequest)
	c.requestBytes += proto.Size(request)
	c.requests, c.requestCauses = append(c.requests, request), c.withCause(c.requestCauses)
}

// mayGather reports whether the parcels stay open for the next input. That is in the same entry, so it is there already.
func (c *Cell) mayGather() bool {
	return c.input.Followed && len(c.requests) == 0 && c.spent()-c.openedAt < gatherFuel
}

// Gathering reports whether a settled cell keeps some messages for its next input.
func (c *Cell) Gathering() bool { return len(c.parcels) > 0 }

// Flush sends those. It has work only if the input that was to follow has not come.
func (c *Cell) Flush() {
	c.flushParcels()
	c.flushRequests(false)
}

func (c *Cell) flushParcels() {
	for _, p := range c.parcels {
		c.detail.Contents = p.causes
		c.cross(p.to, c.env.finishBody(p.body), false)
	}
	clear(c.parcels)
	c.parcels = c.parcels[:0]
}

func (c *Cell) flushRequests(last bool) {
	if len(c.requests) > 0 {
		c.detail.Contents = c.requestCauses
		c.cross(model.Grid, model.Marshal(&journalpb.Requests{Requests: c.requests}), last)
		c.requests, c.requestCauses, c.requestBytes = nil, nil, 0
	}
}

func (c *Cell) cross(to model.CellID, body []byte, last bool) {
	i := slices.IndexFunc(c.streams, func(s stream) bool { return s.lane == to.Lane() })
	if i < 0 {
		i = len(c.streams)
		c.streams = append(c.streams, stream{lane: to.Lane()})
	}
	s := &c.streams[i]
	s.seq++
	in := &c.env.crossing
	*in = model.Input{
		Kind: model.KindCrossing, Cell: to, Source: uint64(c.id), Seq: s.seq, Prev: uint64(s.epoch),
		Epoch: c.epoch, Check: model.Checksum(body), Body: body,
	}
	s.epoch = c.epoch
	c.spend(fuelCrossing)
	c.logSent(&reprisev1.Sent{To: &reprisev1.Sent_Cell{Cell: uint64(to)}, Number: in.Seq, Fingerprint: in.Check})
	c.env.Sink.Crossing(in, last)
}

// reply sends a value to a client or an agent.
func (c *Cell) reply(address uint64, tag int64, payload *reprisev1.Payload) {
	c.replies++
	c.spend(fuelOutput)
	c.logSent(&reprisev1.Sent{To: &reprisev1.Sent_Address{Address: address}, Number: c.replies, Tag: tag, Payload: payload})
	c.env.Sink.Output(&meshpb.Output{
		Address: address, Cell: uint64(c.id), Epoch: uint64(c.epoch), Number: c.replies, Tag: tag, Payload: payload,
	})
}

// sendFar sends a message to a process of another part.
func (c *Cell) sendFar(pid uint64, m *message, content []byte) {
	part := int(partOf(pid))
	c.countSent(part)
	c.mail(model.CellOf(c.id.Job(), part, c.lanes), &envelope{
		kind: kindMessage, to: pid, sender: m.sender, tag: m.tag, key: m.key, origin: m.origin, content: content,
	})
	c.recycle(m)
}

func (c *Cell) takeEnvelope(from model.CellID, e *envelope) {
	switch e.kind {
	case kindCall:
		c.takeCall(from, e)
	case kindAnswer:
		c.takeAnswer(from, e)
	default:
		refusal := noReason
		switch {
		case !c.live:
			refusal = reprisev1.Reason_REASON_JOB_ENDED
		case from.Job() != c.id.Job() || from.Part() >= c.parts || from == c.id:
			refusal = reprisev1.Reason_REASON_LINK_NOT_ALLOWED
		default:
			c.countReceived(from.Part())
		}
		m := c.newMessage(message{kind: kindMessage, sender: e.sender, tag: e.tag, key: e.key, origin: e.origin})
		c.arrive(e.to, m, e.content, asValue, refusal)
	}
}

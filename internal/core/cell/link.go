package cell

import (
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// link is a service that the job may call. Calls are numbered by link, so that
// a service learns nothing of the caller's dealings with others.
type link struct {
	name         string
	job          model.JobID
	parts, lanes int
	down         bool
	lastCall     uint64
	calls        table[outgoingCall]
}

type outgoingCall struct {
	process          uint64
	blocking         bool
	tag, key, origin int64
	cause            *Cause
}

// A ticket names an outgoing call: its link's index above its number.
const ticketNumberBits = 48

// noLink is the index of a link that the job does not have.
const noLink = 1<<(64-ticketNumberBits) - 1

// incomingCall is a call that the job has yet to answer.
type incomingCall struct {
	caller   model.CellID
	number   uint64
	tag      int64 // goes back with the answer, to name it where its caller has gone
	deadline model.Time
	taken    bool
	taker    uint64
}

func (c *Cell) outgoingCalls() int {
	n := 0
	for _, l := range c.links {
		n += l.calls.len()
	}
	return n
}

func (c *Cell) linkNamed(name string) uint64 {
	if i := slices.IndexFunc(c.links, func(l *link) bool { return l.name == name }); i >= 0 {
		return uint64(i)
	}
	return noLink
}

// placeCall sends a call, or fails it if there is nobody to send it to.
func (c *Cell) placeCall(p *process, index uint64, m *message, content []byte, blocking bool) {
	call := &outgoingCall{process: p.pid, blocking: blocking, tag: m.tag, key: m.key, origin: m.origin, cause: c.cause}
	c.recycle(m)
	if index >= uint64(len(c.links)) {
		c.refuseCall(call, 0, reprisev1.Reason_REASON_LINK_NOT_ALLOWED)
		return
	}
	l := c.links[index]
	if l.down {
		c.refuseCall(call, l.job, reprisev1.Reason_REASON_LINK_DOWN)
		return
	}
	l.lastCall++
	l.calls.add(l.lastCall, call)
	if blocking {
		p.awaited = index<<ticketNumberBits | l.lastCall
	}
	key, parts := uint64(call.key), uint64(l.parts)
	c.mail(model.CellOf(l.job, int(key%parts), l.lanes), &envelope{
		kind: kindCall, to: l.lastCall, tag: call.tag, key: int64(key / parts), content: content,
	})
}

func (c *Cell) refuseCall(call *outgoingCall, service model.JobID, reason reprisev1.Reason) {
	c.logRejection(&reprisev1.Rejection{Process: call.process, Kind: kindCall, Sender: uint64(service), Tag: call.tag, Reason: reason})
	c.complete(call, 0, c.answerMessage(call, service, reason))
}

func (c *Cell) answerMessage(call *outgoingCall, service model.JobID, reason reprisev1.Reason) *message {
	return c.newMessage(message{kind: kindAnswer, reason: reason, sender: uint64(service), tag: call.tag, key: call.key, origin: call.origin})
}

func (c *Cell) complete(call *outgoingCall, ticket uint64, m *message) {
	if call.blocking {
		c.resolve(call.process, waitAnswer, ticket, m)
	} else {
		c.post(call.process, m)
	}
}

// closeCall returns nil if the call is not open. An answer that comes afterwards is late.
func (c *Cell) closeCall(ticket uint64) (call *outgoingCall, service model.JobID) {
	index, number := ticket>>ticketNumberBits, ticket&(1<<ticketNumberBits-1)
	if index >= uint64(len(c.links)) {
		return nil, 0
	}
	l := c.links[index]
	call = l.calls.get(number)
	l.calls.remove(number)
	return call, l.job
}

// failCall answers an open call with an error.
func (c *Cell) failCall(ticket uint64, reason reprisev1.Reason) {
	if call, service := c.closeCall(ticket); call != nil {
		c.complete(call, ticket, c.answerMessage(call, service, reason))
	}
}

func (c *Cell) linkDown(service model.JobID) {
	for index, l := range c.links {
		if l.job == service {
			l.down = true
			for number := range l.calls.entries {
				c.failCall(uint64(index)<<ticketNumberBits|number, reprisev1.Reason_REASON_LINK_DOWN)
			}
		}
	}
}

func (c *Cell) takeAnswer(from model.CellID, e *envelope) {
	index := slices.IndexFunc(c.links, func(l *link) bool { return l.job == from.Job() })
	if index < 0 || c.links[index].calls.get(e.to) == nil {
		reason := reprisev1.Reason_REASON_LATE
		if !c.live {
			reason = reprisev1.Reason_REASON_JOB_ENDED
		}
		c.logRejection(&reprisev1.Rejection{Process: c.mainPID(), Kind: kindAnswer, Sender: uint64(from.Job()), Tag: e.tag, Reason: reason})
		return
	}
	calls := &c.links[index].calls
	call := calls.get(e.to)
	calls.remove(e.to)
	c.following(call.cause)
	m := c.answerMessage(call, from.Job(), e.reason)
	if e.reason == noReason {
		m.reason = c.fill(m, e.content, asValue) // the caller must hear something
	}
	c.complete(call, uint64(index)<<ticketNumberBits|e.to, m)
}

// A call's origin is negative, unlike every address. It holds the part, so that
// it means nothing in another.
func (c *Cell) originOf(id uint64) int64 { return -int64(id*model.MaxParts + uint64(c.id.Part())) }

func (c *Cell) callOf(origin int64) (uint64, *incomingCall) {
	id := uint64(-origin) / model.MaxParts
	if origin != c.originOf(id) {
		return 0, nil
	}
	return id, c.calls.get(id)
}

// openCallBytes is what the calls take that the job has yet to answer. They may fill as much as its memory limit, on top of that.
func (c *Cell) openCallBytes() int64 { return int64(c.calls.len()) * entryBytes }

func (c *Cell) takeCall(from model.CellID, e *envelope) {
	m := c.newMessage(message{kind: kindCall, sender: uint64(from.Job()), tag: e.tag, key: e.key})
	if c.live { // otherwise the grid tells the caller that the link is down
		c.lastCall++
		c.calls.add(c.lastCall, &incomingCall{caller: from, number: e.to, tag: e.tag, deadline: c.now + callLifetime})
		m.origin = c.originOf(c.lastCall)
	}
	refusal := c.refusal()
	if refusal == noReason && c.rules.KeepsMailApart() && c.openCallBytes() > c.memoryMiB<<20 {
		refusal = reprisev1.Reason_REASON_MAILBOX_FULL
	}
	c.arrive(c.receiverOf(uint64(e.key)), m, e.content, asValue, refusal)
}

func (c *Cell) noteTaker(origin int64, p *process) {
	if _, call := c.callOf(origin); call != nil {
		call.taken, call.taker = true, p.pid
	}
}

// answer closes an incoming call, and reports whether it was open.
func (c *Cell) answer(origin int64, content []byte, reason reprisev1.Reason) bool {
	id, call := c.callOf(origin)
	if call == nil {
		return false
	}
	c.calls.remove(id)
	c.mail(call.caller, &envelope{kind: kindAnswer, reason: reason, to: call.number, tag: call.tag, content: content})
	return true
}

func (c *Cell) answerFrom(p *process, origin int64, content []byte) {
	if !c.answer(origin, content, noReason) {
		c.logRejection(&reprisev1.Rejection{Process: p.pid, Kind: kindAnswer, Reason: reprisev1.Reason_REASON_LATE})
	}
}

// expireCalls bounds the state that unanswered calls leave on both sides.
func (c *Cell) expireCalls() {
	for id, call := range c.calls.entries {
		if call.deadline > c.now {
			break
		}
		c.answer(c.originOf(id), nil, reprisev1.Reason_REASON_TIMEOUT)
	}
}

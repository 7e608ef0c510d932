package admission

import (
	"fmt"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

const (
	// maxHeldBytes may wait. A line may hold no more than is left, so that none shuts out the others.
	maxHeldBytes = 64 << 20
	// holdFor is how long an offer waits. A start or a message is then refused, and any other is offered again by its sender.
	holdFor = 2 * time.Second
	// An admitted submission is remembered for between one and two of these, which covers the repeats that were on their way.
	rememberFor = time.Second
)

// waiting knows every offer that waits, for its epoch or for its turn.
type waiting struct {
	bytes    int
	names    map[offerName]bool
	requests map[requestName]*offer
	// started has the epochs of the latest submissions, the newer ones first.
	started   [2]map[requestName]model.Epoch
	forgetsAt time.Duration
}

func newWaiting() waiting {
	return waiting{names: map[offerName]bool{}, requests: map[requestName]*offer{}, started: [2]map[requestName]model.Epoch{{}}}
}

// hold reports whether an offer may wait in a line, which is nil if new. Otherwise it is refused.
func (d *Desk) hold(o *offer, l *line) bool {
	w := &d.waiting
	if w.bytes > maxHeldBytes || l != nil && l.bytes > maxHeldBytes-w.bytes {
		d.refuseBusy(o)
		return false
	}
	w.bytes, o.heldAt = w.bytes+o.bytes, d.env.Uptime()
	if !o.ordered() && o.id != 0 {
		w.names[o.offerName] = true
	}
	for _, repeat := range o.repeats {
		w.names[repeat] = true
	}
	if o.request != (requestName{}) && w.requests[o.request] == nil {
		w.requests[o.request] = o
	}
	return true
}

// release follows each hold.
func (d *Desk) release(o *offer) *offer {
	w := &d.waiting
	w.bytes -= o.bytes
	delete(w.names, o.offerName)
	for _, repeat := range o.repeats {
		delete(w.names, repeat)
	}
	if w.requests[o.request] == o {
		delete(w.requests, o.request)
	}
	return o
}

// join reports whether an offer repeats one that waits, whose outcome it then shares.
func (d *Desk) join(o *offer) bool {
	o.nameMessages()
	first := d.waiting.requests[o.request]
	if !o.isRepeatOf(first) {
		return false
	}
	for _, repeat := range append(o.repeats, o.offerName) {
		first.repeats, d.waiting.names[repeat] = append(first.repeats, repeat), true
	}
	return true
}

// recall reports whether an offer repeats a submission that has just been admitted, and answers it if so.
// It names the present epoch, since the caller may have seen the job go on, and a gateway may show it as it was in the epoch named.
func (d *Desk) recall(o *offer) bool {
	for _, started := range d.waiting.started {
		if epoch, known := started[o.request]; known {
			o.answer(d.writer.AnswerOnCommit, &meshpb.OfferReply{Epoch: uint64(max(epoch, d.writer.Epoch)), Repeated: true})
			return true
		}
	}
	return false
}

func (d *Desk) refuseBusy(o *offer) {
	if d.answerIfSaved(o) {
		return
	}
	o.answer(d.send, &meshpb.OfferReply{Status: meshpb.OfferReply_STATUS_BUSY, Detail: fmt.Sprintf("lane %d is taking inputs as fast as it can", d.log.Lane)})
}

func (d *Desk) expire(now time.Duration) {
	for l := d.early.overdue(now); l != nil; l = d.early.overdue(now) {
		d.release(d.early.pop(l))
	}
	for c := range d.turns {
		t := &d.turns[c]
		for l := t.overdue(now); l != nil; l = t.overdue(now) {
			o := d.release(t.pop(l))
			t.left(l, o)
			if _, gap := d.prospect(o); terms[c].isNew {
				d.refuseNew(o, gap)
			}
		}
		t.forget()
	}
	if w := &d.waiting; now >= w.forgetsAt {
		w.started, w.forgetsAt = [2]map[requestName]model.Epoch{{}, w.started[0]}, now+rememberFor
	}
}

// awaitEpoch has an offer wait if its epoch has not begun, or if it must follow one that waits. It reports whether the offer is dealt with.
func (d *Desk) awaitEpoch(o *offer) bool {
	name := lineName{sender: o.from}
	if !o.ordered() {
		name.alone = o.id
	}
	l := d.early.lines[name]
	if l == nil && o.epoch <= d.writer.Epoch && d.admitting() {
		return false
	}
	if !d.join(o) && d.hold(o, l) {
		d.early.push(name, o, uint64(max(o.epoch, d.writer.Epoch)))
	}
	return true
}

// retryEarly passes on the offers whose epoch has begun.
func (d *Desk) retryEarly() {
	for l := d.early.first(); l != nil && d.admitting() && l.rank <= uint64(d.writer.Epoch); l = d.early.first() {
		if next := l.offers[0].epoch; next > d.writer.Epoch {
			d.early.rerank(l, uint64(next))
		} else {
			d.takeTurn(d.release(d.early.pop(l)))
		}
	}
}

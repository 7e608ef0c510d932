// Package vouch is a copy's side of its leader's gate. It keeps the replies and crossings that the cells have sent, and says
// which marks and bodies to send when. It reads no clock and sends nothing itself.
//
// A reply is kept until the journal calls its epoch delivered. A crossing keeps its body until it is stamped, and its mark until the journal
// says so of its whole epoch, since another copy may have missed that news, and then needs a second voice before the next leader.
// In a gate.Stall its stamp is enough.
package vouch

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/exec/worker/budget"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
	"github.com/reprise-grid/reprise/internal/journal/replies"
	"github.com/reprise-grid/reprise/internal/platform/backoff"
)

const (
	// A stream that makes no progress is repeated after a wait that doubles between these.
	firstWait, longestWait = 100 * time.Millisecond, 400 * time.Millisecond
	// disputeFor is how long a third copy gets to decide between two that differ in an output, though their digests agree.
	disputeFor = 3 * time.Second
	// An unkept body may stop the worker's cells from growing. If each worker is stopped by other cells' bodies, none is ever seconded, so it is held only for unkeptFor.
	unkeptFor = 30 * time.Second
	// A crossing of up to packedBytes is kept as it will be sent. A larger one shares its body with the outbox.
	packedBytes = 1 << 10
	// A reply on the disk takes a round trip more, so one of up to shortReply goes there only once the purse is overdrawn.
	shortReply = 16 << 10
	// placeBytes is the most that a reply holds which no disk can take: its mark, in an array with room to grow, and a body too short to be shelved.
	placeBytes = 2*markBytes + CrossingWeight
)

var repeatWaits = backoff.Waits[time.Duration]{First: firstWait, Most: longestWait}

// Book holds the outputs of one run of a copy.
type Book struct {
	// Shelve, if set, puts a reply on the disk. It returns nil if that has no room.
	Shelve func(packed []byte) stored.Bytes

	// Stalled says that a gate.Stall lasts.
	Stalled bool

	purse *budget.Purse
	term  uint64
	byID  map[gate.StreamID]*stream
	// streams are in the order of their first outputs, and due are those with something to send.
	streams, due []*stream
	// The book has no crossing through settled, and no reply through after. The present leader needs no reply through covered.
	settled, after, covered model.Epoch
	// Some replies through the epoch shed had no room, and were let go once they had passed. No later leader can be given those.
	shed model.Epoch

	load load
	// replyBytes includes the replies on the disk, which onDisk counts. crossingBytes is in memory.
	replyBytes, onDisk, crossingBytes int

	// room spares a short run its allocations.
	room struct {
		run    gate.Run
		marks  [8]uint64
		bodies [8][]byte
	}
}

// Crossing is one that a cell has sent.
type Crossing struct {
	model.Input
	// Shelved is the body, if it is kept on the disk.
	Shelved stored.Bytes
	// Last is set on the cell's end. It waits for the cell's other crossings, so that callers get their answers before they learn of the end.
	Last bool
	// Unkept says that the body had room neither in the outbox nor on the disk, and so counts as travelling until it is stamped.
	Unkept bool
}

// New returns the book of a copy that will give it the replies after some epoch.
func New(purse *budget.Purse, term uint64, after model.Epoch) *Book {
	return &Book{purse: purse, term: term, after: after, byID: map[gate.StreamID]*stream{}, load: load{cells: map[model.CellID]cellLoad{}}}
}

// AddCrossing takes a crossing with its body, even if that is shelved too.
func (b *Book) AddCrossing(c Crossing) {
	if c.Epoch <= b.settled {
		return
	}
	o := output{epoch: c.Epoch, weight: weightOf(&c.Input), packed: pack(&c.Input), shelved: c.Shelved, unkept: c.Unkept}
	if o.mark = gate.Mark(o.packed); len(c.Body) > packedBytes || c.Shelved != nil || c.Last || c.Unkept {
		o.packed, o.crossing = nil, b.keepApart(c)
	}
	b.crossingBytes += len(o.packed)
	b.add(gate.StreamID{Cell: model.CellID(c.Source), Channel: uint32(c.Cell.Lane())}, c.Seq, o)
}

func (b *Book) keepApart(c Crossing) *Crossing {
	if c.Shelved != nil {
		c.Body = nil
	} else if c.Unkept {
		b.purse.Force(c.Cell.Lane(), int64(len(c.Body)))
	}
	b.crossingBytes += len(c.Body)
	return &c
}

// AddReply takes a reply.
func (b *Book) AddReply(reply *meshpb.Output) {
	if model.Epoch(reply.Epoch) <= b.after {
		return
	}
	o := output{epoch: model.Epoch(reply.Epoch), weight: replies.Size(reply)}
	o.packed = replies.Pack(reply)
	o.mark = gate.Mark(o.packed)
	b.replyBytes += markBytes + len(o.packed)
	b.purse.Place(placeBytes)
	if size := len(o.packed); b.Shelve != nil && (size > shortReply && !b.purse.Fits(int64(size)) || size > CrossingWeight && b.purse.Overdrawn()) {
		if o.shelved = b.Shelve(o.packed); o.shelved != nil {
			o.packed = nil
			b.onDisk++
		} else {
			o.unkept = true
			b.purse.Force(model.CellID(reply.Cell).Lane(), int64(size))
		}
	}
	b.purse.Keep(int64(len(o.packed)))
	b.add(gate.StreamID{Cell: model.CellID(reply.Cell), Channel: gate.Replies}, reply.Number, o)
}

// shelveUnkept tries the disk again for a stream's unkept replies, and reports whether that may have more room.
func (b *Book) shelveUnkept(s *stream) bool {
	for i := s.passed; s.Channel == gate.Replies && i < len(s.outputs); i++ {
		if o := &s.outputs[i]; o.unkept {
			shelved := b.Shelve(o.packed)
			if shelved == nil {
				return false
			}
			b.purse.Arrived(s.lane(), shelved.Size())
			b.purse.Keep(-shelved.Size())
			o.packed, o.shelved, o.unkept = nil, shelved, false
			b.onDisk++
		}
	}
	return true
}

// shedPassed lets go of a stream's replies that have passed, if one of those from some place on is unkept.
func (b *Book) shedPassed(s *stream, from int) {
	if s.Channel == gate.Replies && slices.ContainsFunc(s.outputs[from:s.passed], func(o output) bool { return o.unkept }) {
		b.shed = max(b.shed, s.outputs[s.passed-1].epoch)
		b.finish(s, s.passed)
	}
}

func (b *Book) dropReply(s *stream, o *output) {
	if o.unkept {
		b.purse.Arrived(s.lane(), int64(len(o.packed)))
	}
	b.purse.Keep(-int64(len(o.packed)))
	if b.replyBytes -= len(o.packed); o.shelved != nil {
		b.replyBytes -= int(o.shelved.Size())
		b.onDisk--
	}
}

func (b *Book) add(id gate.StreamID, number uint64, o output) {
	s := b.byID[id]
	if s == nil {
		s = &stream{StreamID: id, first: number, oldest: o.epoch}
		b.byID[id], b.streams = s, append(b.streams, s)
	}
	s.outputs = append(s.outputs, o)
	b.load.add(id, o.weight)
	b.schedule(s)
}

func (b *Book) schedule(s *stream) {
	if !s.due {
		s.due, b.due = true, append(b.due, s)
	}
}

// SetTerm has everything vouched for again, if the leader is a new one.
func (b *Book) SetTerm(term uint64) {
	if term == b.term {
		return
	}
	if b.term, b.covered = term, 0; b.shed > b.after {
		b.Forget(b.settled, b.shed)
	}
	for _, s := range b.streams {
		for i := s.done; s.Channel == gate.Replies && i < s.passed; i++ {
			b.load.add(s.StreamID, s.outputs[i].weight)
		}
		s.attempt, s.narrow = attempt{}, false
		b.schedule(s)
	}
}

// Hear takes the gate's answer.
func (b *Book) Hear(m *meshpb.Passed, now time.Duration) {
	if m.Term != b.term {
		return
	}
	b.covered = max(b.covered, model.Epoch(m.Covered))
	for news := range gate.Streams(m) {
		s := b.byID[news.StreamID]
		if s == nil {
			continue
		}
		passed, before := s.passed, s.passed+s.done
		b.pass(s, s.countTo(news.Passed))
		b.shedPassed(s, passed)
		if b.finish(s, s.countTo(news.Stamped)); s.passed+s.done > before {
			s.attempt = attempt{passed: s.passed, sent: s.sent, repeatAt: now + firstWait}
		}
		if s.first+uint64(s.passed) != news.Passed+1 {
			continue // The rest is about an output that is not this copy's next.
		}
		if news.Next != gate.Disputed {
			s.disputedAt = 0
		} else if s.disputedAt == 0 {
			s.disputedAt = now
		}
		if news.Next == gate.LacksBody && now >= s.supplyAt {
			s.wanted = true
			b.schedule(s)
		}
	}
}

// pass notes that a stream's first n outputs need no more vouching in this term.
func (b *Book) pass(s *stream, n int) {
	for ; s.passed < n; s.passed++ {
		o := &s.outputs[s.passed]
		if b.arrive(s, o); s.Channel == gate.Replies && s.passed >= s.done {
			b.load.add(s.StreamID, -o.weight)
		}
	}
	if s.sent = max(s.sent, s.passed); s.narrow {
		b.schedule(s)
	}
}

func (b *Book) arrive(s *stream, o *output) {
	if o.travelling {
		o.travelling = false
		b.purse.Arrived(s.lane(), o.shelved.Size())
	}
}

// finish lets go of the bodies of a stream's first n outputs.
func (b *Book) finish(s *stream, n int) {
	if n <= s.done {
		return
	}
	weight := 0
	for b.pass(s, n); s.done < n; s.done++ {
		o := &s.outputs[s.done]
		if s.Channel == gate.Replies {
			b.dropReply(s, o)
		} else {
			b.crossingBytes -= len(o.packed)
			weight += o.weight
		}
		if c := o.crossing; c != nil {
			if b.crossingBytes -= len(c.Body); c.Unkept {
				b.purse.Arrived(c.Cell.Lane(), int64(len(c.Body)))
			}
		}
		o.crossing, o.packed, o.shelved = nil, nil, nil
	}
	b.load.add(s.StreamID, -weight)
	if toGrid := b.byID[gate.StreamID{Cell: s.Cell}]; toGrid != nil && toGrid.sent < len(toGrid.outputs) {
		b.schedule(toGrid) // The cell's end may have waited for these.
	}
}

// Forget drops what the journal calls settled or delivered. If the replies are too many, it also drops those that the leader has.
func (b *Book) Forget(settled, delivered model.Epoch) {
	if b.settled, b.after = max(b.settled, settled), max(b.after, delivered); b.replyBytes > replies.KeptBytes || b.purse.Crowded() {
		b.after = max(b.after, b.covered)
	}
	b.streams = slices.DeleteFunc(b.streams, func(s *stream) bool {
		stamped := 0
		if b.Stalled && s.Channel != gate.Replies {
			stamped = s.done
		}
		if stamped == 0 && s.oldest > b.settled && (s.Channel != gate.Replies || s.oldest > max(b.covered, b.after)) {
			return false
		}
		n := max(stamped, s.countThrough(b.settled))
		if s.Channel == gate.Replies {
			b.pass(s, s.countThrough(b.covered))
			n = s.countThrough(b.after)
			b.replyBytes -= n * markBytes
			b.purse.Place(-int64(n) * placeBytes)
		}
		b.pass(s, n)
		b.finish(s, n)
		if s.drop(n); len(s.outputs) == 0 {
			delete(b.byID, s.StreamID)
		}
		return len(s.outputs) == 0
	})
}

// Review has the streams that stand still repeated, and reports whether any is still open. It returns an error if the copy must start again.
func (b *Book) Review(now time.Duration, verified model.Epoch) (open bool, _ error) {
	tryDisk := !b.purse.Fits(0)
	for _, s := range b.streams {
		if !s.open() {
			continue
		}
		tryDisk = tryDisk && b.shelveUnkept(s)
		if err := s.checkStuck(now, verified); err != nil {
			return true, err
		}
		if open = true; now >= s.repeatAt {
			s.wait = repeatWaits.After(max(s.wait, firstWait))
			s.sent, s.repeating = s.passed, true
		}
		if s.repeating || s.wanted {
			b.schedule(s)
		}
	}
	return open, nil
}

// Progress lowers an epoch through which the cells are complete: to one through which their crossings are stamped, and to the book's coverage.
func (b *Book) Progress(complete model.Epoch) (stamped model.Epoch, _ *meshpb.Coverage) {
	stamped, replied := complete, complete
	for _, s := range b.streams {
		switch next := s.floor(); {
		case next == len(s.outputs):
		case s.Channel == gate.Replies:
			replied = min(replied, s.outputs[next].epoch-1)
		default:
			stamped = min(stamped, s.outputs[next].epoch-1)
		}
	}
	return stamped, &meshpb.Coverage{Term: b.term, After: uint64(b.after), Through: uint64(replied)}
}

// Stamped reports whether a crossing that the book has been given is saved in its lane.
func (b *Book) Stamped(in *model.Input) bool {
	s := b.byID[gate.StreamID{Cell: model.CellID(in.Source), Channel: uint32(in.Cell.Lane())}]
	return s == nil || in.Seq < s.first+uint64(s.done)
}

// OnDisk counts the replies that are there.
func (b *Book) OnDisk() int { return b.onDisk }

// CrossingBytes returns the memory of the bodies that await their stamps.
func (b *Book) CrossingBytes() int { return b.crossingBytes }

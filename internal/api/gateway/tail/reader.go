package tail

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/replies"
)

const (
	// ReaderBytes bounds the replies that wait for one client.
	ReaderBytes = 32 << 20
	// ChargeStep is by how much they may pass what their account holds.
	ChargeStep    = 4 << 10
	replyOverhead = 128
	// A reader that catches up looks through scanBytes at a time, since no reply reaches any other meanwhile.
	scanBytes = 64 << 10
)

// ErrOverflow is the error of a reader that fell too far behind.
var ErrOverflow = errors.New("replies came faster than they were read, and some were dropped; listen again with the last cursor")

// ErrLost is the error of a reader that would miss replies.
var ErrLost = errors.New("some replies may not have reached this node; listen again with the last cursor")

// Account bounds the memory that replies hold until they are read. It is safe for concurrent use.
type Account interface {
	Hold(bytes int) error
	Release(bytes int)
}

// Size returns about how much memory a reply holds.
func Size(reply *reprisev1.Reply) int {
	return replyOverhead + len(reply.Payload.GetRaw()) + len(reply.Payload.GetJson())
}

// Reader takes the replies to some addresses, each part's in order and with none missing.
type Reader struct {
	// Ready has a value whenever Take has something new.
	Ready chan struct{}

	tail      *Tail
	addresses map[uint64]bool
	account   Account

	// The tail's lock guards the rest.
	places []place
	queue  []queued
	// The queue holds bytes, of which held are charged.
	bytes, held int
	err         error
}

// place is how far a reader has come in one lane.
type place struct {
	// No reply through this epoch is still to be queued.
	after model.Epoch
	// One that is behind goes on at the batch next, unless it is paused. Any other is given replies as they come.
	behind, paused bool
	next           int
}

type queued struct {
	*reprisev1.Reply
	address uint64
	lane    int
}

// Gap is the epochs of a lane, after one and through another, whose replies a reader does not get.
type Gap struct{ After, Through model.Epoch }

// Read opens a reader, until ctx ends. One that resumes also gets the replies that came before it, and a lane with a gap then waits for Filled.
func (t *Tail) Read(ctx context.Context, addresses []uint64, from Cursor, resumes bool, account Account) (*Reader, map[model.LaneID]Gap) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.readers == nil {
		t.readers = map[uint64][]*Reader{}
	}
	r, gaps := &Reader{Ready: make(chan struct{}, 1), tail: t, addresses: map[uint64]bool{}, account: account}, map[model.LaneID]Gap{}
	for _, address := range addresses {
		if !r.addresses[address] {
			r.addresses[address], t.readers[address] = true, append(t.readers[address], r)
		}
	}
	for at, epoch := range from {
		r.place(at).after = epoch
	}
	for at := 0; resumes && at < len(t.lanes); at++ {
		p, l := r.place(at), t.lanes[at]
		lacks := l.lacks
		for address := range r.addresses {
			lacks = max(lacks, l.omitted[address])
		}
		if p.paused = lacks > p.after; p.paused {
			if len(l.batches) > 0 { // The oldest will be gone by the time that the gap is filled.
				lacks = max(lacks, l.batches[len(l.batches)/2].through)
			}
			gaps[model.LaneID(at+1)], p.after = Gap{p.after, lacks}, lacks
		}
		skipped := sort.Search(len(l.batches), func(i int) bool { return l.batches[i].latest > p.after })
		p.next, p.behind = l.first+skipped, p.paused || skipped < len(l.batches)
	}
	r.wake()
	context.AfterFunc(ctx, func() { r.close(ctx.Err()) }) // Its stream may be stuck in a write.
	return r, gaps
}

func (r *Reader) close(cause error) {
	t := r.tail
	t.mu.Lock()
	defer t.mu.Unlock()
	r.fail(cause)
	for address := range r.addresses {
		if t.readers[address] = slices.DeleteFunc(t.readers[address], func(other *Reader) bool { return other == r }); len(t.readers[address]) == 0 {
			delete(t.readers, address)
		}
	}
}

// Filled says that the replies of all gaps have been sent.
func (r *Reader) Filled() {
	r.tail.mu.Lock()
	defer r.tail.mu.Unlock()
	for at := range r.places {
		r.places[at].paused = false
	}
	r.wake()
}

// Take returns the next replies to one address, until they pass so many bytes. It moves the cursor past all that it has returned.
func (r *Reader) Take(bytes int, cursor *Cursor) (address uint64, taken []*reprisev1.Reply, _ error) {
	r.tail.mu.Lock()
	defer r.tail.mu.Unlock()
	if len(r.queue) == 0 {
		r.catchUp()
	}
	if r.err != nil {
		return 0, nil, r.err
	}
	n, size := 0, 0
	for ; n < len(r.queue) && size < bytes && r.queue[n].address == r.queue[0].address; n++ {
		size += Size(r.queue[n].Reply)
	}
	taken = make([]*reprisev1.Reply, n)
	for i, q := range r.queue[:n] {
		address, taken[i] = q.address, q.Reply
	}
	if clear(r.queue[:n]); n < len(r.queue) {
		r.wake()
	}
	if r.queue, r.bytes = r.queue[n:], r.bytes-size; r.held > r.bytes {
		r.account.Release(r.held - r.bytes)
		r.held = r.bytes
	}
	r.move(cursor)
	return address, taken, nil
}

func (r *Reader) move(cursor *Cursor) {
	*cursor = cursor.Widened(len(r.tail.lanes))
	for at, l := range r.tail.lanes {
		p := r.place(at)
		if !p.behind {
			p.after = max(p.after, l.through)
		}
		if !p.paused {
			(*cursor)[at] = p.after
		}
	}
	for _, q := range r.queue {
		(*cursor)[q.lane] = min((*cursor)[q.lane], model.Epoch(q.Epoch)-1)
	}
}

// catchUp queues some more of what the tail held before the reader came.
func (r *Reader) catchUp() {
	scanned := 0
	for at, l := range r.tail.lanes {
		for p := r.place(at); p.behind && !p.paused; p.next++ {
			if p.next = max(p.next, l.first); l.lacks > p.after {
				r.fail(ErrLost)
				return
			} else if scanned >= scanBytes {
				r.wake()
				return
			}
			if p.behind = p.next < l.first+len(l.batches); p.behind {
				b := &l.batches[p.next-l.first]
				for reply := range replies.All(b.packed) {
					if r.addresses[reply.Address] {
						r.put(at, &reply)
					}
				}
				p.after, scanned = max(p.after, b.through), scanned+len(b.packed)
			}
		}
	}
}

// place begins a lane that has been added since the reader came.
func (r *Reader) place(lane int) *place {
	for len(r.places) <= lane {
		r.places = append(r.places, place{})
	}
	return &r.places[lane]
}

func (r *Reader) put(lane int, reply *replies.Reply) {
	if r.err != nil || reply.Epoch <= r.places[lane].after {
		return
	} else if reply.Flags&replies.Omitted != 0 {
		r.fail(ErrLost)
		return
	}
	public := Public(reply)
	if r.queue, r.bytes = append(r.queue, queued{public, reply.Address, lane}), r.bytes+Size(public); r.bytes > r.held+ChargeStep {
		if r.bytes > ReaderBytes || r.account.Hold(r.bytes-r.held) != nil {
			r.fail(ErrOverflow)
			return
		}
		r.held = r.bytes
	}
	r.wake()
}

// miss ends a reader that is owed replies through an epoch, which the tail will not get. One that is behind finds that out as it catches up.
func (r *Reader) miss(lane int, through model.Epoch) {
	if p := r.place(lane); !p.behind && p.after < through {
		r.fail(ErrLost)
	}
}

func (r *Reader) fail(err error) {
	r.account.Release(r.held)
	r.queue, r.bytes, r.held, r.err = nil, 0, 0, cmp.Or(r.err, err)
	r.wake()
}

func (r *Reader) wake() {
	select {
	case r.Ready <- struct{}{}:
	default:
	}
}

// Package tail holds the latest replies to every session, at every gateway. So a stream can go on from its cursor at any node, without the logs.
package tail

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/replies"
)

const (
	// keptBytes bounds the tail. Each batch counts batchOverhead more than its bytes.
	keptBytes, batchOverhead = 32 << 20, 96
	// maxOmitted bounds a lane's addresses that are known to lack payloads.
	maxOmitted = 1 << 12
	// A lane that has not spoken wakesWithin after the gateway's rest may be down, and nobody waits for it any more.
	wakesWithin = 500 * time.Millisecond
)

// Tail is safe for concurrent use. The zero value is ready.
type Tail struct {
	mu sync.Mutex
	// lanes has the data lanes, from lane 1.
	lanes   []*lane
	bytes   int
	readers map[uint64][]*Reader
	// While the gateway rests, the relays tell it of the lanes only every few seconds.
	resting bool
	wokenAt time.Time
}

type lane struct {
	// batches are numbered from first. They hold every reply after the epoch lacks, and through the epoch through.
	batches        []batch
	first, bytes   int
	lacks, through model.Epoch
	// omitted has the last epoch in which a reply to each address came without its payload.
	omitted map[uint64]model.Epoch
	// The lane puts no more messages in the epoch ended. latest is that of any reply so far.
	ended, latest model.Epoch
	heard         bool
	// stale says that the lane has not spoken since the gateway's last rest.
	stale bool
}

type batch struct {
	packed []byte
	// These are the lane's, once it had the batch.
	latest, through model.Epoch
	at              time.Time
}

// Public returns a reply as the API has it.
func Public(r *replies.Reply) *reprisev1.Reply {
	return &reprisev1.Reply{Job: uint64(r.Cell.Job()), Part: uint32(r.Cell.Part()), Number: r.Number, Epoch: uint64(r.Epoch), Tag: r.Tag, Payload: r.Payload()}
}

func (t *Tail) widen(lanes int) {
	for len(t.lanes) < min(lanes, model.MaxLanes) {
		t.lanes = append(t.lanes, &lane{omitted: map[uint64]model.Epoch{}})
	}
}

// Add takes what a relay's message has brought.
func (t *Tail) Add(m *meshpb.Replies, step replies.Step) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.widen(int(max(m.Lane, m.Lanes)))
	at, now := int(m.Lane)-1, time.Now()
	l, kept := t.lanes[at], false
	l.stale = false
	if l.lacks = max(l.lacks, step.Gap); step.Gap != 0 {
		t.each(func(r *Reader) { r.miss(at, step.Gap) })
	}
	for reply := range replies.All(step.Packed) {
		if model.IsOwnAddress(reply.Address) {
			continue
		}
		if l.latest, kept = max(l.latest, reply.Epoch), true; reply.Flags&replies.Omitted != 0 {
			l.omit(&reply)
		}
		for _, r := range t.readers[reply.Address] {
			if !r.place(at).behind {
				r.put(at, &reply)
			}
		}
	}
	if l.through, l.ended, l.heard = step.Through, max(l.ended, model.Epoch(m.Ended)), true; kept {
		size := cap(step.Packed) + batchOverhead
		l.batches, l.bytes, t.bytes = append(l.batches, batch{step.Packed, l.latest, l.through, now}), l.bytes+size, t.bytes+size
	}
	// While an epoch is open, every cursor is before it.
	for len(l.batches) > 0 && now.Sub(l.batches[0].at) > replies.KeptFor && l.batches[0].latest <= l.through {
		t.evict(l)
	}
	for t.bytes > keptBytes {
		t.evict(slices.MaxFunc(t.lanes, func(a, b *lane) int { return a.bytes - b.bytes }))
	}
}

func (l *lane) omit(r *replies.Reply) {
	if l.omitted[r.Address] = max(l.omitted[r.Address], r.Epoch); len(l.omitted) > maxOmitted {
		for _, epoch := range l.omitted {
			l.lacks = max(l.lacks, epoch)
		}
		clear(l.omitted)
	}
}

func (t *Tail) evict(l *lane) {
	size := cap(l.batches[0].packed) + batchOverhead
	l.first, l.lacks, l.bytes, t.bytes = l.first+1, max(l.lacks, l.batches[0].latest), l.bytes-size, t.bytes-size
	l.batches[0], l.batches = batch{}, l.batches[1:]
}

func (t *Tail) each(visit func(*Reader)) {
	for _, readers := range t.readers {
		for _, r := range readers {
			visit(r)
		}
	}
}

// Interrupt ends every reader, since another node would serve it better.
func (t *Tail) Interrupt() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.each(func(r *Reader) { r.fail(ErrLost) })
}

// Addresses returns those that have readers.
func (t *Tail) Addresses() []uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Collect(maps.Keys(t.readers))
}

// SetResting says whether the gateway has asked the relays for little.
func (t *Tail) SetResting(resting bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.resting && !resting {
		t.wokenAt = time.Now()
		for _, l := range t.lanes {
			l.stale = true
		}
	}
	t.resting = resting
}

// Stale reports whether Now may be seconds old, so that a reader from there would get replies which were given long ago.
func (t *Tail) Stale() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.resting || time.Since(t.wokenAt) < wakesWithin && slices.ContainsFunc(t.lanes, func(l *lane) bool { return l.stale })
}

// Now returns a cursor before the replies to all messages that have yet to be saved. It reports whether all of so many lanes have been heard.
// If one has not, the cursor is only of less use.
func (t *Tail) Now(lanes int) (now Cursor, whole bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.widen(lanes)
	for _, l := range t.lanes {
		now = append(now, l.ended)
	}
	return now, !slices.ContainsFunc(t.lanes, func(l *lane) bool { return !l.heard })
}

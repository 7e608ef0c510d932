package main

import (
	"context"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
)

// outbox batches all that a process sends, by one rule in every design: a record leaves once
// its gap has passed since the last frame to that peer, and takes along all that waits there.
type outbox struct {
	env     actor.Env
	self    int
	peers   []batch
	waiting []int
	// late takes the frames that are to be delayed, if any are.
	late func(actor.Addr, *wrapperspb.BytesValue)
}

type batch struct {
	records     []byte
	due, sentAt time.Duration
	size        int
}

const never = time.Duration(1 << 62)

// begin starts a record, and returns the buffer to which the caller appends the rest.
func (o *outbox) begin(to int, gap time.Duration, kind byte) *[]byte {
	b := &o.peers[to]
	if b.records == nil {
		b.records, b.due, o.waiting = make([]byte, 0, b.size), never, append(o.waiting, to)
	}
	b.records, b.due = append(b.records, kind), min(b.due, b.sentAt+gap)
	return &b.records
}

func (o *outbox) item(to int, gap time.Duration, kind byte, it *item) {
	b := o.begin(to, gap, kind)
	*b = it.append(*b)
}

func (o *outbox) receipt(to int, gap time.Duration, kind byte, log int, r receipt) {
	b := o.begin(to, gap, kind)
	*b = r.append(appendInts(*b, log))
}

// flush sends what is due, and returns when more will be.
func (o *outbox) flush(now time.Duration) time.Duration {
	next, left := never, o.waiting[:0]
	for _, to := range o.waiting {
		b := &o.peers[to]
		if b.due > now && to != o.self {
			next, left = min(next, b.due), append(left, to)
			continue
		}
		address, frame := actor.Addr{Node: nodeOf(to), Port: actor.PortMain}, wrapperspb.Bytes(b.records)
		if o.late != nil && to != o.self {
			o.late(address, frame)
		} else {
			o.env.Send(address, frame)
		}
		*b = batch{sentAt: now, size: len(b.records)}
	}
	o.waiting = left
	return next
}

// delayLine returns a function that sends a frame after a delay. It sleeps in the kernel, since Go's timers can be a millisecond late.
func delayLine(ctx context.Context, node *live.Node, delay time.Duration) func(actor.Addr, *wrapperspb.BytesValue) {
	type delayed struct {
		to    actor.Addr
		frame *wrapperspb.BytesValue
		due   time.Time
	}
	line := make(chan delayed, 1<<16)
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case d := <-line:
				for wait := time.Until(d.due); wait > 0; wait = time.Until(d.due) {
					span := unix.NsecToTimeval(int64(wait))
					_, _ = unix.Select(0, nil, nil, nil, &span) // a signal only ends it early
				}
				node.Post(d.to, d.frame)
			}
		}
	}()
	return func(to actor.Addr, frame *wrapperspb.BytesValue) { line <- delayed{to, frame, time.Now().Add(delay)} }
}

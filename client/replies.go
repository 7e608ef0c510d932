package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

const (
	// Replies are pushed and not stored, so two nodes listen and either may fail.
	replyListeners = 2
	// secondListenerWait bounds how long one unhealthy node delays the opening of a session.
	secondListenerWait = time.Second
)

// inbox merges the listeners' replies and drops the repeats.
type inbox struct {
	mu      sync.Mutex
	onReply func(*reprisev1.Reply)

	// state guards the rest. It is free during onReply, which may therefore send.
	state sync.Mutex
	// seen has the replies after through, by job and part.
	seen map[jobPart]seenReplies
	// endpoints holds each listener's node.
	endpoints []int
	streams   []replyStream
	openings  uint64
	// resumed says that a job may have replied before any stream opened, so that none can vouch for an epoch.
	resumed bool
	// through is an epoch through which a whole stream has brought every reply.
	through uint64
	// asked has, for each job that was written to or named, an epoch before which it has not replied. No job ever leaves it.
	asked map[uint64]uint64
	// lastAsked numbers those jobs by their latest message, of which there have been asks.
	lastAsked map[uint64]uint64
	asks      uint64
	// address names the session in the jobs' logs.
	address uint64
	// gap has a value if replies may have been missed.
	gap chan struct{}
}

type jobPart struct {
	job  uint64
	part uint32
}

func newInbox(listeners int, resumed bool) *inbox {
	return &inbox{
		seen: map[jobPart]seenReplies{}, endpoints: slices.Repeat([]int{-1}, listeners),
		streams: make([]replyStream, listeners), asked: map[uint64]uint64{}, lastAsked: map[uint64]uint64{}, gap: make(chan struct{}, 1), resumed: resumed,
	}
}

func (s *Session) listen(ctx context.Context, onReply func(*reprisev1.Reply)) error {
	listeners := min(replyListeners, len(s.client.apis()))
	s.replies = newInbox(listeners, s.resumed)
	s.replies.onReply = func(reply *reprisev1.Reply) {
		if s.ctx.Err() == nil {
			callBack(func() { onReply(reply) })
		}
	}
	if len(s.named) > 0 {
		now, err := s.client.recent(ctx)
		if err != nil {
			return err
		}
		for _, job := range s.named {
			s.replies.ask(job, s.epochAt(now))
		}
	}
	s.tasks.Go(func() { s.close(s.recoverReplies()) })
	listening := make(chan struct{}, listeners)
	for listener := range listeners {
		announce := sync.OnceFunc(func() { listening <- struct{}{} })
		rotation := s.client.rotation()
		s.tasks.Go(func() {
			s.close(subscription[reprisev1.RepliesRequest, reprisev1.RepliesResponse]{
				method:  API.Replies,
				endless: true,
				patient: true, // A node ends every stream while it has no majority, and jobs may go on replying.
				pick:    func() int { return s.replies.move(listener, rotation) },
				resume: func() *reprisev1.RepliesRequest {
					return &reprisev1.RepliesRequest{Session: s.name, Jobs: s.named}
				},
				yield: func(response *reprisev1.RepliesResponse) error {
					s.replies.heard(listener, response.Address)
					announce()
					for _, reply := range response.Replies {
						raise(&s.epoch, reply.Epoch)
						s.replies.pass(reply)
					}
					s.replies.reached(listener, response.ThroughEpoch)
					return nil
				},
			}.run(s.ctx, s.client))
		})
	}
	var enough <-chan time.Time
	for range listeners {
		select {
		case <-listening:
			enough = time.After(secondListenerWait)
		case <-enough:
		case <-s.ctx.Done():
			return s.Err()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// move gives a listener the next node that no other uses.
func (b *inbox) move(listener int, rotation func() int) int {
	b.state.Lock()
	defer b.state.Unlock()
	b.endpoints[listener], b.streams[listener] = -1, replyStream{}
	b.considerRecovery()
	endpoint := rotation()
	// The cluster may have shrunk to fewer nodes than there are listeners.
	for tries := len(b.endpoints); tries > 0 && slices.Contains(b.endpoints, endpoint); tries-- {
		endpoint = rotation()
	}
	b.endpoints[listener] = endpoint
	return endpoint
}

// reached notes a stream's word that it has brought every reply through an epoch, since it opened.
func (b *inbox) reached(listener int, epoch uint64) {
	b.state.Lock()
	defer b.state.Unlock()
	if !b.streams[listener].whole || b.resumed || epoch <= b.through {
		return
	}
	b.through = epoch
	for part, seen := range b.seen {
		for len(seen) > 0 && seen[0].lastEpoch <= epoch {
			seen = seen[1:]
		}
		if b.seen[part] = seen; len(seen) == 0 {
			delete(b.seen, part)
		}
	}
}

func (b *inbox) pass(reply *reprisev1.Reply) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.fresh(reply) {
		b.onReply(reply)
	}
}

func (b *inbox) fresh(reply *reprisev1.Reply) (fresh bool) {
	b.state.Lock()
	defer b.state.Unlock()
	if b.through != 0 && reply.Epoch <= b.through {
		return false
	}
	part := jobPart{reply.Job, reply.Part}
	b.seen[part], fresh = b.seen[part].with(reply)
	return fresh
}

// seenReplies holds the numbers of a part's replies that have come, in order.
type seenReplies []replyRun

// replyRun is some consecutive numbers.
type replyRun struct{ first, last, lastEpoch uint64 }

func (s seenReplies) with(reply *reprisev1.Reply) (_ seenReplies, fresh bool) {
	n := reply.Number
	at, _ := slices.BinarySearchFunc(s, n, func(r replyRun, n uint64) int { return cmp.Compare(r.last, n) })
	switch {
	case at < len(s) && s[at].first <= n:
		return s, false
	case at > 0 && s[at-1].last == n-1:
		s[at-1].last, s[at-1].lastEpoch = n, reply.Epoch
		return s, true
	}
	return slices.Insert(s, at, replyRun{n, n, reply.Epoch}), true
}

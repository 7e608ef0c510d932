package client

import (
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
	// replyReach is how many later replies of its part a reply may trail and still be passed on.
	replyReach = 4096
)

// inbox merges the listeners' replies and drops the repeats.
type inbox struct {
	mu      sync.Mutex
	onReply func(*reprisev1.Reply)

	// state guards the rest. It is free during onReply, which may therefore call Forget.
	state sync.Mutex
	// seen is by job and part.
	seen map[uint64]map[uint32]*seenReplies
	// endpoints holds each listener's node.
	endpoints []int
	streams   []replyStream
	// asked has, for each job that may reply, an epoch before which all its replies have come.
	asked map[uint64]uint64
	// lastAsked numbers those jobs by their latest message that wanted a reply, of which there have been asks.
	lastAsked map[uint64]uint64
	asks      uint64
	// address names the session in the jobs' logs.
	address uint64
	// gap has a value if replies may have been missed.
	gap chan struct{}
}

// route is the way by which a reply came.
type route int

const (
	fromWholeStream route = iota
	fromBrokenStream
	fromLog
)

func (s *Session) listen(ctx context.Context, onReply func(*reprisev1.Reply)) error {
	listeners := min(replyListeners, len(s.client.apis()))
	s.replies = &inbox{
		onReply: onReply, seen: map[uint64]map[uint32]*seenReplies{}, endpoints: slices.Repeat([]int{-1}, listeners),
		streams: make([]replyStream, listeners), asked: map[uint64]uint64{}, lastAsked: map[uint64]uint64{}, gap: make(chan struct{}, 1),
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
				pick:    func() int { return s.replies.move(listener, rotation) },
				resume:  func() *reprisev1.RepliesRequest { return &reprisev1.RepliesRequest{Session: s.name} },
				yield: func(response *reprisev1.RepliesResponse) error {
					by := fromBrokenStream
					if s.replies.heard(listener, response.Address) {
						by = fromWholeStream
					}
					announce()
					for _, reply := range response.Replies {
						raise(&s.epoch, reply.Epoch)
						s.replies.pass(reply, by)
					}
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

func (b *inbox) pass(reply *reprisev1.Reply, by route) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.fresh(reply, by) {
		b.onReply(reply)
	}
}

func (b *inbox) fresh(reply *reprisev1.Reply, by route) bool {
	b.state.Lock()
	defer b.state.Unlock()
	from, asked := b.asked[reply.Job]
	if !asked && by == fromLog {
		return false // The job has been forgotten, and with it which replies are repeats.
	}
	if b.seen[reply.Job] == nil {
		b.seen[reply.Job] = map[uint32]*seenReplies{}
	}
	seen := b.seen[reply.Job][reply.Part]
	if seen == nil {
		seen = new(seenReplies)
		b.seen[reply.Job][reply.Part] = seen
	}
	at, repeated := slices.BinarySearch(seen.numbers, reply.Number)
	if repeated || reply.Number <= seen.through {
		return false
	}
	seen.numbers = slices.Insert(seen.numbers, at, reply.Number)
	if by == fromWholeStream {
		if old := len(seen.numbers) - replyReach; old > 0 {
			seen.through, seen.numbers = seen.numbers[old-1], seen.numbers[old:]
		}
		if asked {
			b.asked[reply.Job] = max(from, max(reply.Epoch, epochSlack)-epochSlack) // Other parts may be behind.
		}
	}
	return true
}

// seenReplies holds the numbers of a part's latest replies, in order. All through the given one have come too.
type seenReplies struct {
	through uint64
	numbers []uint64
}

func (b *inbox) forget(job uint64) {
	b.state.Lock()
	defer b.state.Unlock()
	delete(b.seen, job)
	delete(b.asked, job)
	delete(b.lastAsked, job)
}

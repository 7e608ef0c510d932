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
	// seen holds the latest reply numbers, in order, by job and part.
	seen map[uint64]map[uint32][]uint64
	// endpoints holds each listener's node.
	endpoints []int
}

func (s *Session) listen(ctx context.Context, onReply func(*reprisev1.Reply)) error {
	listeners := min(replyListeners, len(s.client.apis()))
	s.replies = &inbox{onReply: onReply, seen: map[uint64]map[uint32][]uint64{}, endpoints: slices.Repeat([]int{-1}, listeners)}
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
					announce()
					for _, reply := range response.Replies {
						raise(&s.epoch, reply.Epoch)
						s.replies.pass(reply)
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
	b.endpoints[listener] = -1
	endpoint := rotation()
	// The cluster may have shrunk to fewer nodes than there are listeners.
	for tries := len(b.endpoints); tries > 0 && slices.Contains(b.endpoints, endpoint); tries-- {
		endpoint = rotation()
	}
	b.endpoints[listener] = endpoint
	return endpoint
}

func (b *inbox) pass(reply *reprisev1.Reply) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.fresh(reply) {
		b.onReply(reply)
	}
}

func (b *inbox) fresh(reply *reprisev1.Reply) bool {
	b.state.Lock()
	defer b.state.Unlock()
	if b.seen[reply.Job] == nil {
		b.seen[reply.Job] = map[uint32][]uint64{}
	}
	numbers := b.seen[reply.Job][reply.Part]
	at, repeated := slices.BinarySearch(numbers, reply.Number)
	if repeated || at == 0 && len(numbers) == replyReach {
		return false
	}
	numbers = slices.Insert(numbers, at, reply.Number)
	b.seen[reply.Job][reply.Part] = numbers[max(0, len(numbers)-replyReach):]
	return true
}

func (b *inbox) forget(job uint64) {
	b.state.Lock()
	defer b.state.Unlock()
	delete(b.seen, job)
}

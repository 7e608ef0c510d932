package gateway

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/gateway/tail"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

const (
	// heldBytes bounds one stream's replies that wait for a verdict, each of which counts heldOverhead more than its size.
	heldBytes, heldOverhead = 32 << 20, 128
	// strangerPause lies between two verdicts on a job that is not heard, so that it cannot keep the node searching.
	strangerPause = time.Second
)

// judge is what a sieve needs of a hearing.
type judge interface {
	knows(session, job uint64, epoch model.Epoch) bool
	sift(ctx context.Context, session uint64, replies []*reprisev1.Reply) ([]*reprisev1.Reply, error)
}

// sieve passes on the pushed replies that a session hears. Those of a job that needs a verdict wait in their order, and hold up no other job's.
type sieve struct {
	ctx     context.Context
	judge   judge
	session uint64
	account tail.Account
	// wake gets a value when a verdict is ready for the next pass.
	wake chan<- struct{}

	// judging has each job's batch that is being sifted, and next the replies behind that.
	judging, next map[uint64]*heldReplies
	bytes         int
	refusedAt     *simplelru.LRU[uint64, time.Time]
}

// heldReplies are some replies of one job.
type heldReplies struct {
	replies  []*reprisev1.Reply
	bytes    int
	earliest uint64
	// dropped, if set, stands for the latest reply for which there was no room. That ends the stream only if the job is heard.
	dropped *reprisev1.Reply

	// Once judged is set, the verdict may be read.
	judged atomic.Bool
	heard  []*reprisev1.Reply
	err    error
}

func newSieve(ctx context.Context, judge judge, session uint64, account tail.Account, wake chan<- struct{}) *sieve {
	refusedAt, _ := simplelru.NewLRU[uint64, time.Time](1<<10, nil) // The size is positive.
	return &sieve{
		ctx: ctx, judge: judge, session: session, account: account, wake: wake,
		judging: map[uint64]*heldReplies{}, next: map[uint64]*heldReplies{}, refusedAt: refusedAt,
	}
}

// pass returns the replies that can be sent now, of those that it has held and these new ones, whose slice it may use.
func (s *sieve) pass(replies []*reprisev1.Reply) ([]*reprisev1.Reply, error) {
	var passed []*reprisev1.Reply
	for _, held := range s.judging {
		if held.judged.Load() {
			heard, err := s.settle(held)
			if err != nil {
				return nil, err
			}
			passed = append(passed, heard...)
		}
	}
	if len(passed) == 0 {
		passed = replies[:0]
	}
	for _, reply := range replies {
		if s.judging[reply.Job] == nil && s.next[reply.Job] == nil && s.judge.knows(s.session, reply.Job, model.Epoch(reply.Epoch)) {
			passed = append(passed, reply)
		} else {
			s.hold(reply)
		}
	}
	for job := range s.next {
		s.judgeNext(job)
	}
	return passed, nil
}

func (s *sieve) hold(reply *reprisev1.Reply) {
	held := s.next[reply.Job]
	if held == nil {
		held = &heldReplies{earliest: reply.Epoch}
		s.next[reply.Job] = held
	}
	held.earliest = min(held.earliest, reply.Epoch)
	switch size := heldOverhead + proto.Size(reply); {
	case s.bytes+size <= heldBytes && s.account.Hold(size) == nil:
		held.replies, held.bytes, s.bytes = append(held.replies, reply), held.bytes+size, s.bytes+size
	case held.dropped == nil:
		held.dropped = &reprisev1.Reply{Job: reply.Job, Epoch: reply.Epoch}
		held.replies = append(held.replies, held.dropped)
	default:
		held.dropped.Epoch = max(held.dropped.Epoch, reply.Epoch)
	}
}

func (s *sieve) judgeNext(job uint64) {
	held := s.next[job]
	if held == nil || s.judging[job] != nil {
		return
	}
	s.judging[job] = held
	delete(s.next, job)
	refusedAt, refused := s.refusedAt.Get(job)
	go func() {
		if refused {
			history.Sleep(s.ctx, strangerPause-time.Since(refusedAt))
		}
		held.heard, held.err = s.judge.sift(s.ctx, s.session, held.replies)
		held.judged.Store(true)
		select {
		case s.wake <- struct{}{}:
		default:
		}
	}()
}

// settle returns the replies that a verdict lets through.
func (s *sieve) settle(held *heldReplies) ([]*reprisev1.Reply, error) {
	job := held.replies[0].Job
	switch {
	case held.err != nil: // With any other code, a stranger's unreadable history would end the session.
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("it is not known whether the session hears job %d; listen again: %w", job, held.err))
	case len(held.heard) == 0:
		s.refusedAt.Add(job, time.Now())
	case held.dropped != nil:
		return nil, tail.ErrOverflow
	}
	s.account.Release(held.bytes)
	s.bytes -= held.bytes
	delete(s.judging, job)
	// Those that came meanwhile need no verdict of their own, or a busy job would never stop waiting for one.
	if next := s.next[job]; next != nil && len(held.heard) > 0 && s.judge.knows(s.session, job, model.Epoch(next.earliest)) {
		delete(s.next, job)
		next.heard = slices.Concat(held.heard, next.replies)
		return s.settle(next)
	}
	return held.heard, nil
}

// vouch lowers an epoch to one through which no reply is held.
func (s *sieve) vouch(through uint64) uint64 {
	for _, batches := range []map[uint64]*heldReplies{s.judging, s.next} {
		for _, held := range batches {
			through = min(through, held.earliest-1)
		}
	}
	return through
}

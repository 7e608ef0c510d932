package client

import (
	"cmp"
	"context"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// A message's delivery is sought in so many epochs before its reply, and then in so many times more.
const firstLookBack, lookBackGrowth = 256, 8

// FirstReply returns, by the logs, the first reply to a session whose only message went to a job, and got the known one.
// A resumed session gets new replies while it still reads the old ones, so the first to come need not be the first.
func (s *Session) FirstReply(ctx context.Context, job uint64, known *reprisev1.Reply) (*reprisev1.Reply, error) {
	var (
		first           *reprisev1.Reply
		delivered, from = uint64(0), known.Epoch
		err             error
	)
	// The whole log may be years long, and no reply comes before the message's delivery.
	for back := uint64(firstLookBack); delivered == 0 && from > 0; back *= lookBackGrowth {
		from = known.Epoch - min(back, known.Epoch)
		if first, delivered, err = s.firstIn(ctx, job, epochs{from, known.Epoch}); err != nil {
			return nil, err
		}
	}
	first = cmp.Or(first, known)
	// A service that was given the address may have replied sooner. Each one found shortens the next search, so they take turns.
	jobs, since := slices.Compact([]uint64{job, known.Job}), map[uint64]uint64{job: delivered, known.Job: delivered}
	err = s.followCalls(ctx, jobs, since, 1, func(ctx context.Context, other, _ uint64, _ bool) (uint64, error) {
		if other == job {
			return first.Epoch, nil
		}
		own, _, err := s.firstIn(ctx, other, epochs{delivered, first.Epoch})
		if own != nil && (own.Epoch < first.Epoch || own.Job >= first.Job) {
			first = own
		}
		return first.Epoch, err
	})
	if err != nil {
		return nil, err
	}
	return first, nil
}

// firstIn returns a job's first reply to the session in some epochs, or nil, and the epoch in which it got the session's message, or 0.
func (s *Session) firstIn(ctx context.Context, job uint64, in epochs) (first *reprisev1.Reply, delivered uint64, err error) {
	s.replies.state.Lock()
	address := s.replies.address
	s.replies.state.Unlock()
	err = s.readLog(ctx, job, in, []string{"delivery", "sent"}, func(block *reprisev1.Block, record *reprisev1.Record) bool {
		if first = cmp.Or(first, replyTo(address, job, block, record)); record.GetDelivery().GetSender() == address {
			delivered = block.Epoch
		}
		return true
	})
	return first, delivered, err
}

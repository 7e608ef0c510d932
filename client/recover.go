package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

const (
	// parallelRecoveries is how many jobs' logs are read at once.
	parallelRecoveries = 4
	// A message's delivery is sought in so many epochs before its reply, and then in so many times more.
	firstLookBack, lookBackGrowth = 256, 8
)

// replyStream is the state of one listener. Pushed replies are all there while some stream has stayed whole.
// One that opens later becomes whole only by the logs: what another stream brings says nothing of what it has yet to bring.
type replyStream struct {
	// opening numbers the times that a stream has opened. It is 0 while this one is closed.
	opening uint64
	whole   bool
}

func (b *inbox) someWhole() bool {
	return slices.ContainsFunc(b.streams, func(s replyStream) bool { return s.whole })
}

// heard notes a response on a stream.
func (b *inbox) heard(listener int, address uint64) {
	b.state.Lock()
	defer b.state.Unlock()
	stream := &b.streams[listener]
	if stream.opening == 0 {
		b.openings++
		*stream, b.address = replyStream{opening: b.openings, whole: len(b.asked) == 0}, address
		b.considerRecovery()
	}
}

func (b *inbox) considerRecovery() {
	if !b.someWhole() && slices.ContainsFunc(b.streams, func(s replyStream) bool { return s.opening != 0 }) {
		select {
		case b.gap <- struct{}{}:
		default:
		}
	}
}

// ask notes that a job may reply from an epoch on.
func (b *inbox) ask(job, epoch uint64) {
	b.state.Lock()
	defer b.state.Unlock()
	if _, known := b.asked[job]; !known {
		b.asked[job] = epoch
		for i := range b.streams {
			if stream := &b.streams[i]; b.resumed && stream.opening != 0 {
				b.openings++
				*stream = replyStream{opening: b.openings}
			}
		}
		b.considerRecovery()
	}
	b.asks++
	b.lastAsked[job] = b.asks
}

// recoverReplies reads from the jobs' logs what may have been sent while no stream was whole, until the session ends.
func (s *Session) recoverReplies() error {
	b := s.replies
	for {
		select {
		case <-b.gap:
		case <-s.ctx.Done():
			return s.ctx.Err()
		}
		b.state.Lock()
		streams, asked, address, needless := slices.Clone(b.streams), maps.Clone(b.asked), b.address, b.someWhole()
		// A long session has asked many jobs, and those that it still talks to should not wait for the others.
		jobs := slices.SortedFunc(maps.Keys(asked), func(x, y uint64) int { return cmp.Compare(b.lastAsked[y], b.lastAsked[x]) })
		vouched := b.through
		b.state.Unlock()
		if needless {
			continue
		}
		if err := s.readReplies(jobs, asked, vouched, address); err != nil {
			return fmt.Errorf("replies may have been missed, and cannot be read from the jobs' logs: %w", err)
		}
		b.state.Lock()
		for i, then := range streams {
			if now := &b.streams[i]; then.opening != 0 && now.opening == then.opening {
				now.whole = true
			}
		}
		b.considerRecovery()
		b.state.Unlock()
	}
}

// readReplies reads those of the epochs after the vouched one, from the jobs and then from the services that they have called since they were asked.
func (s *Session) readReplies(jobs []uint64, asked map[uint64]uint64, vouched, address uint64) error {
	now, err := Call(s.ctx, s.client, API.GetCluster, &reprisev1.GetClusterRequest{})
	if err != nil {
		return err
	}
	served := map[uint64]bool{}
	for len(jobs) > 0 {
		called := make([][]uint64, len(jobs))
		readers, ctx := errgroup.WithContext(s.ctx)
		readers.SetLimit(parallelRecoveries)
		for i, job := range jobs {
			from := max(asked[job], vouched+1)
			// The epoch after the last sealed one is open.
			request := &reprisev1.LogsRequest{Job: job, FromEpoch: from, ThroughEpoch: max(from, now.Epoch+1), Kinds: []string{"sent"}}
			readers.Go(func() error {
				err := s.readLog(ctx, request, func(block *reprisev1.Block, record *reprisev1.Record) {
					if reply := replyTo(address, job, block, record); reply != nil {
						s.replies.pass(reply, !served[job])
					}
				})
				if err == nil {
					called[i], err = s.services(ctx, job, asked[job], request.ThroughEpoch)
				}
				return err
			})
		}
		if err := readers.Wait(); err != nil {
			return err
		}
		callers := jobs
		jobs = nil
		for i, caller := range callers {
			for _, service := range called[i] {
				if since, read := asked[service]; !read || asked[caller] < since {
					jobs, asked[service], served[service] = append(jobs, service), asked[caller], true
				}
			}
		}
		slices.Sort(jobs)
		jobs = slices.Compact(jobs)
	}
	return nil
}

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
		if first, delivered, err = s.firstIn(ctx, job, from, known.Epoch); err != nil {
			return nil, err
		}
	}
	first = cmp.Or(first, known)
	// A service that was given the address may have replied sooner.
	for i, jobs := 0, slices.Compact([]uint64{job, known.Job}); i < len(jobs); i++ {
		if i > 0 {
			own, _, err := s.firstIn(ctx, jobs[i], delivered, first.Epoch)
			if err != nil {
				return nil, err
			} else if own != nil && (own.Epoch < first.Epoch || own.Job >= first.Job) {
				first = own
			}
		}
		called, err := s.services(ctx, jobs[i], delivered, first.Epoch)
		if err != nil {
			return nil, err
		}
		jobs = append(jobs, slices.DeleteFunc(called, func(service uint64) bool { return slices.Contains(jobs, service) })...)
	}
	return first, nil
}

// firstIn returns a job's first reply to the session in some epochs, or nil, and the epoch in which it got the session's message, or 0.
func (s *Session) firstIn(ctx context.Context, job, from, through uint64) (first *reprisev1.Reply, delivered uint64, err error) {
	s.replies.state.Lock()
	address := s.replies.address
	s.replies.state.Unlock()
	request := &reprisev1.LogsRequest{Job: job, FromEpoch: from, ThroughEpoch: through, Kinds: []string{"delivery", "sent"}}
	err = s.readLog(ctx, request, func(block *reprisev1.Block, record *reprisev1.Record) {
		if first = cmp.Or(first, replyTo(address, job, block, record)); record.GetDelivery().GetSender() == address {
			delivered = block.Epoch
		}
	})
	return first, delivered, err
}

// replyTo returns the reply that a record sends to an address, or nil.
func replyTo(address, job uint64, block *reprisev1.Block, record *reprisev1.Record) *reprisev1.Reply {
	sent := record.GetSent()
	if sent == nil || sent.GetAddress() != address {
		return nil
	}
	return &reprisev1.Reply{Job: job, Part: block.Part, Number: sent.Number, Epoch: block.Epoch, Tag: sent.Tag, Payload: sent.Payload}
}

func (s *Session) readLog(ctx context.Context, request *reprisev1.LogsRequest, yield func(*reprisev1.Block, *reprisev1.Record)) error {
	err := s.client.Logs(ctx, request, func(response *reprisev1.LogsResponse) error {
		for _, block := range response.Blocks {
			for _, record := range block.Records {
				yield(block, record)
			}
		}
		return nil
	})
	if code := connect.CodeOf(err); code == connect.CodeNotFound || code == connect.CodePermissionDenied {
		return nil // Messages to such a job fail, which tells their sender.
	}
	return err
}

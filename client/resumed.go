package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// A message's delivery is sought in so many epochs before its reply, and then in so many times more.
const firstLookBack, lookBackGrowth = 256, 8

// FirstReply returns, by the logs, the first reply to a session whose only message went to a job, and got the known one.
// A resumed session gets new replies while it still reads the old ones, so the first to come need not be the first.
func (s *Session) FirstReply(ctx context.Context, job uint64, known *reprisev1.Reply) (*reprisev1.Reply, error) {
	// The whole log may be years long, and no answer comes before the message's delivery.
	delivered, part, err := s.delivery(ctx, job, known.Epoch)
	if err != nil {
		return nil, err
	}
	var jobs []*reprisev1.ReadRepliesRequest_Job
	for _, id := range append([]uint64{job}, s.named...) {
		jobs = append(jobs, &reprisev1.ReadRepliesRequest_Job{Id: id, AfterEpoch: max(delivered, 1) - 1})
	}
	// Within an epoch, the part that was asked comes first, and then the rest of its job.
	distance := func(reply *reprisev1.Reply) int {
		switch {
		case reply.Job != job:
			return 2
		case reply.Part != part:
			return 1
		}
		return 0
	}
	first, logged := known, false
	err = s.readReplies(ctx, jobs, known.Epoch, func(reply *reprisev1.Reply) {
		if !logged || cmp.Or(cmp.Compare(reply.Epoch, first.Epoch), distance(reply)-distance(first), cmp.Compare(first.Job, reply.Job)) < 0 {
			first, logged = reply, true
		}
	})
	if err != nil {
		return nil, err
	}
	return first, nil
}

// delivery returns the epoch and the part in which a job got the session's message, if that is no later than a given one, or else 0.
func (s *Session) delivery(ctx context.Context, job, latest uint64) (delivered uint64, part uint32, err error) {
	s.replies.state.Lock()
	address := s.replies.address
	s.replies.state.Unlock()
	for back, from := uint64(firstLookBack), latest; delivered == 0 && from > 0 && err == nil; back *= lookBackGrowth {
		from = latest - min(back, latest)
		request := &reprisev1.LogsRequest{Job: job, FromEpoch: from, ThroughEpoch: latest, Kinds: []string{"delivery"}}
		err = s.client.Logs(ctx, request, func(response *reprisev1.LogsResponse) error {
			for _, block := range response.Blocks {
				for _, record := range block.Records {
					if record.GetDelivery().GetSender() == address {
						delivered, part = block.Epoch, block.Part
					}
				}
			}
			return nil
		})
	}
	return delivered, part, err
}

// readEarlier gives a resumed session what some jobs replied before its stream began.
func (s *Session) readEarlier(ids ...uint64) {
	if !s.resumed || len(ids) == 0 {
		return
	}
	var jobs []*reprisev1.ReadRepliesRequest_Job
	for _, id := range ids {
		jobs = append(jobs, &reprisev1.ReadRepliesRequest_Job{Id: id})
	}
	s.tasks.Go(func() {
		s.readingEarlier.Lock()
		defer s.readingEarlier.Unlock()
		if err := s.readReplies(s.ctx, jobs, 0, func(reply *reprisev1.Reply) { s.pass([]*reprisev1.Reply{reply}) }); err != nil {
			s.close(fmt.Errorf("earlier replies cannot be read from the jobs' logs: %w", err))
		}
	})
}

// readReplies yields from the logs what the session hears of some jobs and their services, through an epoch,
// or with 0, through the one that is open. It may repeat some.
func (s *Session) readReplies(ctx context.Context, jobs []*reprisev1.ReadRepliesRequest_Job, through uint64, yield func(*reprisev1.Reply)) error {
	for some := range slices.Chunk(jobs, jobsPerRead) {
		var read uint64
		rest := func() *reprisev1.ReadRepliesRequest {
			for _, job := range some {
				job.AfterEpoch = max(job.AfterEpoch, read)
			}
			return &reprisev1.ReadRepliesRequest{Sessions: []string{s.name}, Jobs: some, ThroughEpoch: through, ThroughNow: through == 0}
		}
		if err := streamFrom(ctx, s.client, API.ReadReplies, rest, (*reprisev1.RepliesResponse).GetThroughEpoch, func(response *reprisev1.RepliesResponse) error {
			for _, reply := range response.Replies {
				yield(reply)
			}
			read = max(read, response.ThroughEpoch)
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// jobsPerRead is how many jobs one ReadReplies may name.
const jobsPerRead = 1024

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
		wake(b.gap)
	}
}

func wake(waiter chan<- struct{}) {
	select {
	case waiter <- struct{}{}:
	default:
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

// latestFirst returns the asked jobs. A long session has many, and those that it still talks to should not wait for the others.
func (b *inbox) latestFirst() []uint64 {
	return slices.SortedFunc(maps.Keys(b.asked), func(x, y uint64) int { return cmp.Compare(b.lastAsked[y], b.lastAsked[x]) })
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
		streams, asked, needless := slices.Clone(b.streams), maps.Clone(b.asked), b.someWhole()
		jobs, vouched := b.latestFirst(), b.through
		b.state.Unlock()
		if needless {
			continue
		}
		if err := s.passLogged(jobs, asked, vouched); err != nil {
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

// passLogged passes on the logged replies of the epochs after the vouched one.
func (s *Session) passLogged(ids []uint64, asked map[uint64]uint64, vouched uint64) error {
	jobs := make([]*reprisev1.ReadRepliesRequest_Job, len(ids))
	for i, id := range ids {
		jobs[i] = &reprisev1.ReadRepliesRequest_Job{Id: id, AfterEpoch: max(asked[id]-1, vouched)}
	}
	return s.readReplies(s.ctx, jobs, 0, s.replies.pass)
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

package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// parallelRecoveries is how many jobs' logs are read at once.
const parallelRecoveries = 4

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
		streams, asked, address, needless := slices.Clone(b.streams), maps.Clone(b.asked), b.address, b.someWhole()
		jobs, vouched := b.latestFirst(), b.through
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
	return s.followCalls(s.ctx, jobs, asked, parallelRecoveries, func(ctx context.Context, job, since uint64, served bool) (uint64, error) {
		from := max(since, vouched+1)
		through := max(from, now.Epoch+1) // The epoch after the last sealed one is open.
		return through, s.passLogged(ctx, address, job, epochs{from, through}, !served)
	})
}

// passLogged passes on the replies in some epochs of a job's log. Those of an asked job are dropped once it is forgotten.
func (s *Session) passLogged(ctx context.Context, address, job uint64, in epochs, asked bool) error {
	return s.readLog(ctx, job, in, []string{"sent"}, func(block *reprisev1.Block, record *reprisev1.Record) bool {
		if reply := replyTo(address, job, block, record); reply != nil {
			s.replies.pass(reply, asked)
		}
		return true
	})
}

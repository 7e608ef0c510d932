package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// strangerPause follows the search for a service that nobody has called, so that such a one cannot keep the session reading logs.
const strangerPause = time.Second

// noteWithheld notes a node's word that another researcher's service has replied.
func (b *inbox) noteWithheld(all []*reprisev1.Withheld) {
	b.state.Lock()
	defer b.state.Unlock()
	for _, w := range all {
		if w.Epoch > b.through {
			in := cmp.Or(b.unread[w.Job], epochs{w.Epoch, w.Epoch})
			b.unread[w.Job] = epochs{min(in.from, w.Epoch), max(in.through, w.Epoch)}
			wake(b.withholding)
		}
	}
}

// beforeWithheld lowers an epoch to one through which every withheld reply has been read.
func (b *inbox) beforeWithheld(epoch uint64) uint64 {
	for _, services := range []map[uint64]epochs{b.unread, b.reading} {
		for _, in := range services {
			epoch = min(epoch, in.from-1)
		}
	}
	return epoch
}

// fetchWithheld reads withheld replies from the logs of the services that asked jobs have called, until the session ends.
func (s *Session) fetchWithheld() error {
	b, called := s.replies, map[uint64]bool{}
	for {
		select {
		case <-b.withholding:
		case <-s.ctx.Done():
			return s.ctx.Err()
		}
		b.state.Lock()
		withheld, address := b.unread, b.address
		b.unread, b.reading = map[uint64]epochs{}, withheld
		b.state.Unlock()

		all, err := s.findCalled(withheld, called)
		if err == nil {
			readers, ctx := errgroup.WithContext(s.ctx)
			readers.SetLimit(parallelRecoveries)
			for service, in := range withheld {
				if called[service] {
					readers.Go(func() error { return s.passLogged(ctx, address, service, in, false) })
				}
			}
			err = readers.Wait()
		}
		if err != nil {
			return fmt.Errorf("a service's replies may have been missed, and cannot be read from the jobs' logs: %w", err)
		}
		b.state.Lock()
		b.reading = nil
		b.state.Unlock()
		if !all {
			select {
			case <-time.After(strangerPause):
			case <-s.ctx.Done():
			}
		}
	}
}

// findCalled adds to called the services that asked jobs had called, directly or not, when they replied. It reports whether that is all of them.
func (s *Session) findCalled(services map[uint64]epochs, called map[uint64]bool) (all bool, _ error) {
	sought, latest := map[uint64]bool{}, uint64(0)
	for service, in := range services {
		if !called[service] {
			sought[service], latest = true, max(latest, in.through)
		}
	}
	if len(sought) == 0 {
		return true, nil
	}
	s.replies.state.Lock()
	jobs, asked := s.replies.latestFirst(), maps.Clone(s.replies.asked)
	s.replies.state.Unlock()
	var mu sync.Mutex
	err := s.followCalls(s.ctx, jobs, asked, parallelRecoveries, func(_ context.Context, job, since uint64, _ bool) (uint64, error) {
		mu.Lock()
		defer mu.Unlock()
		if sought[job] {
			called[job] = true
			delete(sought, job)
		}
		if len(sought) == 0 {
			return 0, errComplete
		}
		return max(since, latest), nil
	})
	if errors.Is(err, errComplete) {
		return true, nil
	}
	return false, err
}

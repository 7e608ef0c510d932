package client

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// starting is a node that starts one job each millisecond for any user, and refuses what would wait half a second.
type starting struct {
	distant
	mu       sync.Mutex
	freeAt   map[string]time.Time
	refusals int
}

func (s *starting) Submit(ctx context.Context, r *connect.Request[reprisev1.SubmitRequest]) (*connect.Response[reprisev1.SubmitResponse], error) {
	user := r.Header().Get(UserHeader)
	s.mu.Lock()
	wait := max(0, time.Until(s.freeAt[user])) + time.Millisecond
	if wait > 500*time.Millisecond {
		s.refusals++
		s.mu.Unlock()
		err := connect.NewWireError(connect.CodeResourceExhausted, errors.New("busy"))
		err.Meta().Set(RetryHeader, "250")
		return nil, err
	}
	s.freeAt[user] = time.Now().Add(wait)
	s.mu.Unlock()
	return connect.NewResponse(&reprisev1.SubmitResponse{}), taking(wait)(ctx)
}

func startingClient() (*Client, *starting) {
	c, node := &Client{cluster: &cluster{}, retryFor: defaultRetryFor}, &starting{freeAt: map[string]time.Time{}}
	c.endpoints.Store(&endpoints{apis: []API{node}, standings: newStandings(1)})
	c.announcePreference()
	c.submissions.of = map[caller]*line{}
	c.reached.Store(true)
	return c, node
}

func TestAFloodOfSubmissionsWaitsInTheClientAndHoldsUpNoOtherCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobs = 15_000
		c, node := startingClient()
		submit := func(c *Client) {
			if _, err := Call(t.Context(), c, API.Submit, &reprisev1.SubmitRequest{}); err != nil {
				t.Error(err)
			}
		}
		var flood sync.WaitGroup
		began := time.Now()
		for range jobs {
			flood.Go(func() { submit(c) })
			time.Sleep(200 * time.Microsecond)
		}
		asked := time.Now()
		if submit(c.As("quiet")); time.Since(asked) > time.Millisecond {
			t.Errorf("another caller waited %v", time.Since(asked))
		}
		flood.Wait()
		if took := time.Since(began); took > jobs*time.Millisecond*11/10 || node.refusals > jobs/3 || len(c.submissions.of) > 0 {
			t.Errorf("%d jobs took %v and %d refusals, and %d lines are left", jobs, took, node.refusals, len(c.submissions.of))
		}
	})
}

func TestASubmissionThatGivesUpInLineSaysWhyAndFreesItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, node := startingClient()
		node.freeAt[""] = time.Now().Add(time.Minute)
		var calls sync.WaitGroup
		for _, patience := range []time.Duration{time.Hour, time.Second} {
			calls.Go(func() {
				_, err := Call(t.Context(), c.RetryingFor(patience), API.Submit, &reprisev1.SubmitRequest{})
				if givesUp := patience == time.Second; givesUp && connect.CodeOf(err) != connect.CodeResourceExhausted || !givesUp && err != nil {
					t.Errorf("with a patience of %v: %v", patience, err)
				}
			})
			synctest.Wait()
		}
		if calls.Wait(); len(c.submissions.of) > 0 {
			t.Error("the line is left")
		}
	})
}

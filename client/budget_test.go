package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// scripted is a node that counts its calls.
type scripted struct {
	distant
	calls  atomic.Int64
	answer func(context.Context) error
}

func (s *scripted) GetJob(ctx context.Context, _ *connect.Request[reprisev1.GetJobRequest]) (*connect.Response[reprisev1.GetJobResponse], error) {
	s.calls.Add(1)
	return connect.NewResponse(&reprisev1.GetJobResponse{}), s.answer(ctx)
}

func taking(d time.Duration) func(context.Context) error {
	return func(ctx context.Context) error {
		select {
		case <-time.After(d):
			return nil
		case <-ctx.Done():
			return connect.NewError(connect.CodeCanceled, ctx.Err())
		}
	}
}

// crowdCalls makes that many calls at once of five nodes. It returns the longest wait, and the calls that each node got.
func crowdCalls(t *testing.T, calls int, first, others func(context.Context) error) (took time.Duration, got [5]int64) {
	c, nodes := &Client{cluster: &cluster{}, retryFor: defaultRetryFor}, [5]scripted{{answer: first}, {answer: others}, {answer: others}, {answer: others}, {answer: others}}
	var apis []API
	for i := range nodes {
		apis = append(apis, &nodes[i])
	}
	c.endpoints.Store(&endpoints{apis: apis, standings: newStandings(len(apis))})
	c.announcePreference()
	c.reached.Store(true)
	var all sync.WaitGroup
	began := time.Now()
	for range calls {
		all.Go(func() {
			if _, err := Call(t.Context(), c, API.GetJob, &reprisev1.GetJobRequest{}); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	took = time.Since(began)
	for i := range nodes {
		got[i] = nodes[i].calls.Load()
	}
	time.Sleep(time.Minute)
	return took, got
}

func TestCallsThatWaitInAQueueAreSeldomRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls = 5000
		_, got := crowdCalls(t, calls, taking(time.Second), taking(time.Second))
		if repeats := got[0] + got[1] + got[2] + got[3] + got[4] - calls; repeats > calls/10 {
			t.Errorf("%d slow calls were repeated %d times: %v", calls, repeats, got)
		}
	})
}

func TestAllCallsLeaveASilentNodeThoughFewMayBeRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if took, got := crowdCalls(t, 5000, taking(time.Hour), taking(time.Millisecond)); took > 2*minHedge {
			t.Errorf("the last call took %v, and the nodes got %v", took, got)
		}
	})
}

func TestARefusedCallWaitsAsToldAndStaysWithItsNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls = 20
		opens := time.Now().Add(500 * time.Millisecond)
		refuse := func(context.Context) error {
			if time.Now().After(opens) {
				return nil
			}
			err := connect.NewWireError(connect.CodeResourceExhausted, errors.New("busy"))
			err.Meta().Set(RetryHeader, "300")
			return err
		}
		if took, got := crowdCalls(t, calls, refuse, refuse); got != [5]int64{3 * calls} || took < 600*time.Millisecond {
			t.Errorf("after %v the nodes had got %v, want two refusals and a success for each call at the first", took, got)
		}
	})
}

func TestCallsStayWithANodeThatIsSilentForLessThanAnswersUsuallyTake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := &cluster{}, newStandings(2)
		c.announcePreference()
		c.latency.Store(int64(300 * time.Millisecond))
		call := c.newCourse(nodes, time.Hour)
		call.next()
		nodes[0].hear()
		c.move(0, 1)
		for _, want := range []int{-1, 1} {
			time.Sleep(200 * time.Millisecond)
			if got, _ := call.next(); got != want {
				t.Errorf("the next attempt goes to %d, want %d", got, want)
			}
		}
	})
}

package client

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

const commitTime = 5 * time.Millisecond

// committer saves each request in commitTime, and notes its size.
type committer struct {
	API
	mu    sync.Mutex
	sizes []int
}

func (c *committer) Send(_ context.Context, r *connect.Request[reprisev1.SendRequest]) (*connect.Response[reprisev1.SendResponse], error) {
	c.mu.Lock()
	c.sizes = append(c.sizes, len(r.Msg.Messages))
	c.mu.Unlock()
	time.Sleep(commitTime)
	return connect.NewResponse(&reprisev1.SendResponse{}), nil
}

func TestCallersAnsweredTogetherShareTheirNextRequest(t *testing.T) {
	const callers, rounds, step = 32, 6, 10 * time.Microsecond
	synctest.Test(t, func(t *testing.T) {
		node, c := new(committer), &Client{cluster: new(cluster), retryFor: time.Minute}
		c.endpoints.Store(&endpoints{apis: []API{node}, plain: []API{node}, standings: newStandings(1)})
		c.announcePreference()
		c.now.Store(&reading{epoch: 1, taken: time.Now()})
		s, err := c.OpenSession(t.Context(), nil)
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		send := func() time.Duration {
			began := time.Now()
			if err := s.Send(t.Context(), Message{Job: 1}); err != nil {
				t.Error(err)
			}
			return time.Since(began)
		}
		var all sync.WaitGroup
		for i := range callers {
			all.Go(func() {
				for round := range rounds {
					time.Sleep(time.Duration(i) * step)
					if took := send(); round == rounds-1 && took > commitTime+callers*step {
						t.Errorf("caller %d took %v, so its request did not leave with the last caller", i, took)
					}
				}
			})
		}
		all.Wait()
		if last := node.sizes[len(node.sizes)-3:]; !slices.Equal(last, []int{callers, callers, callers}) {
			t.Errorf("the requests held %v messages", node.sizes)
		}
		if took := send(); took > commitTime+returnWithin {
			t.Errorf("with the others gone, a message took %v", took)
		}
		if took := send(); took != commitTime {
			t.Errorf("a lone caller took %v", took)
		}
	})
}

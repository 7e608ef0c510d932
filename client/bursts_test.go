package client

import (
	"context"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestOnlyABurstOfSubmissionsTakesMoreConnections(t *testing.T) {
	for calls, spreads := range map[int]bool{callsPerConnection: false, 4 * callsPerConnection: true} {
		var (
			mu            sync.Mutex
			peers         = map[string]bool{}
			arrived, done sync.WaitGroup
		)
		arrived.Add(calls)
		c, _ := serve(t, &node{submit: func(_ context.Context, r *connect.Request[reprisev1.SubmitRequest]) error {
			mu.Lock()
			peers[r.Peer().Addr] = true
			mu.Unlock()
			arrived.Done()
			arrived.Wait()
			return nil
		}})
		if _, err := Call(t.Context(), c, API.WhoAmI, &reprisev1.WhoAmIRequest{}); err != nil {
			t.Fatal(err)
		}
		for range calls {
			done.Go(func() {
				if _, err := c.Submit(t.Context(), &reprisev1.SubmitRequest{RequestId: "r"}); err != nil {
					t.Error(err)
				}
			})
		}
		if done.Wait(); len(peers) > 1 != spreads {
			t.Errorf("%d calls at once took %d connections", calls, len(peers))
		}
	}
}

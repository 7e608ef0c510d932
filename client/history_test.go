package client

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func (*node) WatchJobs(_ context.Context, _ *connect.Request[reprisev1.WatchJobsRequest], s *connect.ServerStream[reprisev1.WatchJobsResponse]) error {
	return errors.Join(s.Send(&reprisev1.WatchJobsResponse{Epoch: 9000}), failure(connect.CodeUnavailable))
}

// Each stream breaks after one response, and by its next opening the cluster has been recovered.
func TestNoStreamIsResumedAfterARecovery(t *testing.T) {
	again := func(heard *int) error {
		if *heard++; *heard > 1 {
			return errors.New("it was resumed")
		}
		return nil
	}
	for name, follow := range map[string]func(*Client, *int) error{
		"Logs": func(c *Client, heard *int) error {
			return c.Logs(t.Context(), &reprisev1.LogsRequest{}, func(*reprisev1.LogsResponse) error { return again(heard) })
		},
		"WatchJobs": func(c *Client, heard *int) error {
			return c.WatchJobs(t.Context(), 0, func(*reprisev1.WatchJobsResponse) error { return again(heard) })
		},
		"Replies": func(c *Client, _ *int) error {
			resumed := make(chan struct{})
			s, err := c.OpenSession(t.Context(), func(r *reprisev1.Reply) {
				if r.Number == 2 {
					close(resumed)
				}
			})
			if err != nil {
				return err
			}
			defer s.Close()
			select {
			case <-s.Done():
			case <-resumed:
			}
			return s.Err()
		},
	} {
		var opened atomic.Uint64
		c, servers := serve(t, &node{
			logs: func(_ *reprisev1.LogsRequest, send func(*reprisev1.LogsResponse) error) error {
				return errors.Join(send(&reprisev1.LogsResponse{ThroughEpoch: 9000}), failure(connect.CodeUnavailable))
			},
			replies: func(_ context.Context, _ *reprisev1.RepliesRequest, send func(*reprisev1.RepliesResponse) error) error {
				return send(&reprisev1.RepliesResponse{Replies: []*reprisev1.Reply{{Job: 1, Number: opened.Load(), Epoch: 9000}}})
			},
		})
		api := servers[0].Config.Handler
		servers[0].Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if w.Header().Set(recoveryHeader, "8"); opened.Add(1) > 1 {
				w.Header().Set(recoveryHeader, "7")
			}
			api.ServeHTTP(w, r)
		})
		if err := follow(c, new(int)); !errors.Is(err, ErrRecovered) || connect.CodeOf(err) != connect.CodeDataLoss {
			t.Errorf("%s ends with %v", name, err)
		}
		if err := c.Logs(t.Context(), &reprisev1.LogsRequest{ThroughEpoch: 9000}, func(*reprisev1.LogsResponse) error { return nil }); err != nil {
			t.Errorf("after %s, a new stream ends with %v", name, err)
		}
	}
}

func TestAnyOtherLineageIsErrRecovered(t *testing.T) {
	for said, want := range map[string]bool{"7": true, "8": false, "9": true} {
		c, servers := serve(t, new(node))
		servers[0].Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set(recoveryHeader, said)
			_ = connect.NewErrorWriter().Write(w, r, failure(connect.CodeDataLoss))
		})
		knowing := func() *Client {
			c.history.Store(new(history))
			c.history.Load().recovery.Store(new(recoveryNumber("8")))
			return c
		}
		_, waited := knowing().Wait(t.Context(), 1)
		_, cancelled := knowing().Cancel(t.Context(), 1)
		watched := c.WatchJobs(knowing().history.Load().bind(t.Context()), 0, nil)
		for _, err := range []error{waited, cancelled, watched} {
			if errors.Is(err, ErrRecovered) != want || connect.CodeOf(err) != connect.CodeDataLoss {
				t.Errorf("a client of 8, at a node of %s: %v", said, err)
			}
		}
	}
}

// The original disks may be put back after a restore, and then the restored ones again.
func TestAJobIsSubmittedOnlyOnceTheClientKnowsItsLineage(t *testing.T) {
	for _, own := range []string{"7", "8", "9"} {
		var submitted atomic.Int32
		c, servers := serve(t, &node{submit: func(context.Context, *connect.Request[reprisev1.SubmitRequest]) error {
			submitted.Add(1)
			return nil
		}})
		api := servers[0].Config.Handler
		servers[0].Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set(recoveryHeader, own)
			if named := r.Header.Get(recoveryHeader); named != own {
				_ = connect.NewErrorWriter().Write(w, r, failure(connect.CodeDataLoss))
				return
			}
			api.ServeHTTP(w, r)
		})
		c.history.Load().recovery.Store(new(recoveryNumber("8")))
		if _, err := c.Submit(t.Context(), &reprisev1.SubmitRequest{RequestId: "mine"}); submitted.Load() != 1 || err != nil {
			t.Errorf("a node of %s took %d jobs from a client of 8: %v", own, submitted.Load(), err)
		}
	}
}

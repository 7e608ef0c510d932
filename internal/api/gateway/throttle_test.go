package gateway

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/internal/api/access"
)

// slowSubmits refuses submissions, or answers them once it is released.
type slowSubmits struct {
	reprisev1connect.UnimplementedRepriseServiceHandler
	refuses  bool
	arrived  atomic.Int64
	released chan struct{}
}

func (s *slowSubmits) Submit(context.Context, *connect.Request[reprisev1.SubmitRequest]) (*connect.Response[reprisev1.SubmitResponse], error) {
	if s.arrived.Add(1) <= submitTurns && s.refuses {
		return nil, overloaded(longestHint, errors.New("busy"))
	} else if !s.refuses {
		<-s.released
	}
	return respond(new(reprisev1.SubmitResponse), nil)
}

func TestAFloodOfSubmissionsTakesTurnsUnlessOthersShareItsConnection(t *testing.T) {
	const flood = 3000
	for name, test := range map[string]struct {
		refuses, heldBack bool
		other             string
	}{
		"waiting": {false, true, "hog"},
		"refused": {true, true, "hog"},
		"shared":  {false, false, "alice"},
	} {
		t.Run(name, func(t *testing.T) {
			service := &slowSubmits{refuses: test.refuses, released: make(chan struct{})}
			_, api := reprisev1connect.NewRepriseServiceHandler(service, connect.WithInterceptors(connect.UnaryInterceptorFunc(throttled)))
			var read atomic.Int64
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if read.Add(1); claim(w, r, &access.Caller{User: r.Header.Get("User")}) {
					api.ServeHTTP(w, r)
				}
			}))
			server.Listener, server.EnableHTTP2 = newConnections(server.Listener, newDoor()), true
			server.Config.ConnContext, server.Config.HTTP2 = withConnection, &http.HTTP2Config{MaxConcurrentStreams: 2 * flood}
			server.StartTLS()
			defer server.Close()
			release := sync.OnceFunc(func() { close(service.released) })
			defer release()
			client := reprisev1connect.NewRepriseServiceClient(server.Client(), server.URL)
			var calls sync.WaitGroup
			submit := func(user string, count int) {
				for range count {
					calls.Go(func() {
						request := connect.NewRequest(&reprisev1.SubmitRequest{Source: string(make([]byte, 200))})
						request.Header().Set("User", user)
						if _, err := client.Submit(t.Context(), request); err != nil && connect.CodeOf(err) != connect.CodeResourceExhausted {
							t.Error(err)
						}
					})
				}
			}
			await := func(count int64) {
				eventually(t, "the requests to arrive", func() bool { return service.arrived.Load() >= count })
			}
			submit(test.other, 1)
			await(1)
			began := time.Now()
			submit("hog", submitTurns-1)
			await(submitTurns)
			time.Sleep(50 * time.Millisecond)
			if submit("hog", flood); !test.heldBack {
				await(submitTurns + flood)
			} else if time.Sleep(400 * time.Millisecond); service.arrived.Load() > flood/2 && time.Since(began) < longestHint {
				t.Errorf("%d requests have had a turn", service.arrived.Load())
			}
			if !test.refuses { // All have been read, and so is a call that follows them.
				eventually(t, "the flood to be read", func() bool { return read.Load() >= submitTurns+flood })
				cancel := connect.NewRequest(new(reprisev1.CancelRequest))
				cancel.Header().Set("User", "hog")
				if _, err := client.Cancel(t.Context(), cancel); connect.CodeOf(err) != connect.CodeUnimplemented {
					t.Errorf("a cancellation gets %v", err)
				}
			}
			release()
			calls.Wait()
		})
	}
}

func TestSubmissionsThatWaitForRoomHoldUpNoConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &connection{all: &connections{door: newDoor()}}
		c.throttle.usedBy("ada")
		ctx, full := context.WithValue(t.Context(), connectionKey{}, c), exhausted(roomHint, errors.New("no room"))
		full.Meta().Set(NoRoomHeader, "1")
		for range mostPending / refusalWeight {
			countRefusal(ctx, full)
		}
		countRefusal(ctx, overloaded(longestHint, errors.New("busy")))
		if pending := c.throttle.pending.Load().await(); pending != refusalWeight {
			t.Errorf("%d requests are pending, and only one was refused for overload", pending/refusalWeight)
		}
		time.Sleep(longestHint)
	})
}

func TestAConnectionIsNotReadWhileManyOfItsRefusalsArePending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		far.Close()
		c, began := &connection{Conn: near, all: &connections{door: newDoor()}}, time.Now()
		c.throttle.usedBy("hog")
		for range mostPending / refusalWeight {
			countRefusal(context.WithValue(t.Context(), connectionKey{}, c), overloaded(longestHint, errors.New("busy")))
		}
		if _, _ = c.Read(make([]byte, 1)); time.Since(began) < longestHint {
			t.Errorf("it is read after %v", time.Since(began))
		}
		time.Sleep(longestHint)
	})
}

func TestSubmissionsThatWaitBackUpInTheirSenderPastOneBound(t *testing.T) {
	for size, most := range map[int]int{10: mostPending, 15 * pendingBytes: mostPending / 16} {
		synctest.Test(t, func(t *testing.T) {
			c := &connection{all: &connections{door: newDoor()}}
			c.throttle.usedBy("ada")
			ctx, answer := context.WithValue(t.Context(), connectionKey{}, c), make(chan struct{})
			_, user := soleUser(ctx)
			heldUpBy := func(submissions int) bool {
				for range submissions {
					go func() {
						if err := c.awaitTurn(ctx, user, &reprisev1.SubmitRequest{Source: string(make([]byte, size))}); err != nil {
							t.Error(err)
						}
						<-answer
						user.submitting.Release(1)
					}()
				}
				synctest.Wait()
				began := time.Now()
				user.pending.await()
				return time.Since(began) > 0
			}
			if heldUpBy(submitTurns+most-1) || !heldUpBy(1) {
				t.Errorf("of submissions of %d bytes, another number than %d stops the connection", size, most)
			}
			close(answer)
			if synctest.Wait(); user.pending.await() != 0 {
				t.Error("some still count after their answers")
			}
		})
	}
}

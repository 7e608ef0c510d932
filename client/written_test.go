package client

import (
	"context"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// Every job but the first has ended by the cursor. The session then meets a gap, and lists all that it has.
func TestASessionListsNoJobThatHasEndedBeforeItsGap(t *testing.T) {
	const through = 9100
	wrote, asked, listed := make(chan struct{}), make(chan struct{}), make(chan *reprisev1.RepliesRequest, 1)
	client, _ := serve(t, &node{
		send: func(*reprisev1.SendRequest) error { return nil },
		logged: func(r *reprisev1.ReadRepliesRequest, send sendReplies) error {
			response := new(reprisev1.RepliesResponse)
			for _, job := range r.Jobs {
				if r.FindSpent && job.AfterEpoch == through && job.Id != 1 {
					response.Spent = append(response.Spent, job.Id)
				}
			}
			return send(response)
		},
		replies: func(ctx context.Context, r *reprisev1.RepliesRequest, send sendReplies) error {
			first := &reprisev1.RepliesResponse{Cursor: []byte{1}}
			select {
			case <-asked:
				first.LoggedThroughEpoch = through + 100
				if slices.Contains(r.Written, 1) && len(listed) == 0 {
					listed <- r
				}
			default:
			}
			err := send(first)
			for _, event := range []chan struct{}{wrote, asked} {
				select {
				case <-event:
				case <-ctx.Done():
				}
				if err == nil {
					err = send(&reprisev1.RepliesResponse{ThroughEpoch: through})
				}
			}
			return failure(connect.CodeUnavailable)
		},
	})
	s, err := client.OpenSession(t.Context(), func(*reprisev1.Reply) {})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	for job := range uint64(leastPruned) {
		s.replies.write(job+1, 1)
	}
	close(wrote)
	for pruned, giveUp := false, time.Now().Add(20*time.Second); !pruned && time.Now().Before(giveUp); time.Sleep(time.Millisecond) {
		s.replies.state.Lock()
		pruned = s.replies.written.pruned()
		s.replies.state.Unlock()
	}
	close(asked)
	if r := <-listed; len(r.Written) != 1 || !r.WrittenIsPruned {
		t.Errorf("it lists %d jobs, and says that they are pruned: %v", len(r.Written), r.WrittenIsPruned)
	}
}

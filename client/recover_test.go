package client

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func (*node) GetCluster(context.Context, *connect.Request[reprisev1.GetClusterRequest]) (*connect.Response[reprisev1.GetClusterResponse], error) {
	return connect.NewResponse(&reprisev1.GetClusterResponse{Epoch: 9100}), nil
}

// openBroken opens a session whose streams push reply 1 and break once a message is sent. The next ones push all from 4.
func openBroken(t *testing.T, last uint64, logs func(pushed <-chan struct{}, send func(*reprisev1.LogsResponse) error) error) (*Session, chan uint64) {
	sent, pushed := make(chan struct{}), make(chan struct{})
	n := &node{send: func(*reprisev1.SendRequest) error { return nil }}
	n.logs = func(r *reprisev1.LogsRequest, send func(*reprisev1.LogsResponse) error) error {
		if r.FromEpoch > 9000 || r.ThroughEpoch <= 9100 {
			t.Errorf("the log is read from epoch %d through %d", r.FromEpoch, r.ThroughEpoch)
		}
		return logs(pushed, send)
	}
	n.replies = func(ctx context.Context, send func(*reprisev1.RepliesResponse) error) error {
		response := &reprisev1.RepliesResponse{Address: 77}
		select {
		case <-sent:
			for number := uint64(4); number <= last; number++ {
				response.Replies = append(response.Replies, &reprisev1.Reply{Job: 1, Number: number, Epoch: 20000})
			}
			_ = send(response)
			<-ctx.Done()
		default:
			_ = send(response)
			<-sent
			_ = send(&reprisev1.RepliesResponse{Replies: []*reprisev1.Reply{{Job: 1, Number: 1, Epoch: 9000}}})
		}
		return failure(connect.CodeUnavailable)
	}
	c, _ := serve(t, n, n)
	numbers, allPushed := make(chan uint64, 2*last), sync.OnceFunc(func() { close(pushed) })
	s, err := c.OpenSession(t.Context(), func(r *reprisev1.Reply) {
		if numbers <- r.Number; r.Number == last {
			allPushed()
		}
	})
	if err == nil {
		t.Cleanup(s.Close)
		err = s.Send(t.Context(), Message{Job: 1, WantReply: true})
	}
	if close(sent); err != nil {
		t.Fatal(err)
	}
	return s, numbers
}

func TestRepliesThatBothStreamsMissedAreReadFromTheLog(t *testing.T) {
	const last = 2 * replyReach
	_, numbers := openBroken(t, last, func(pushed <-chan struct{}, send func(*reprisev1.LogsResponse) error) error {
		<-pushed
		block := &reprisev1.Block{Epoch: 9000}
		for _, sent := range [][2]uint64{{1, 77}, {2, 78}, {4, 77}, {3, 77}} {
			record := &reprisev1.Sent{Number: sent[0], To: &reprisev1.Sent_Address{Address: sent[1]}}
			block.Records = append(block.Records, &reprisev1.Record{Kind: &reprisev1.Record_Sent{Sent: record}})
		}
		return send(&reprisev1.LogsResponse{Blocks: []*reprisev1.Block{block}})
	})
	var got []uint64
	for !slices.Contains(got[max(len(got), 1)-1:], 3) {
		got = append(got, <-numbers)
	}
	if slices.Sort(got); len(got) != last-1 || len(slices.Compact(got)) != last-1 || got[1] != 3 {
		t.Errorf("%d replies came, starting with %v", len(got), got[:4])
	}
}

func TestASessionEndsIfMissedRepliesCannotBeRead(t *testing.T) {
	s, _ := openBroken(t, 5, func(<-chan struct{}, func(*reprisev1.LogsResponse) error) error { return failure(connect.CodeDataLoss) })
	if <-s.Done(); !strings.Contains(s.Err().Error(), "replies may have been missed") {
		t.Error(s.Err())
	}
}

func TestTheLatestJobsRepliesAreReadFirst(t *testing.T) {
	const jobs, latest = 200, 7
	sent, read := make(chan struct{}), make(chan uint64, jobs)
	n := &node{send: func(*reprisev1.SendRequest) error { return nil }}
	n.logs = func(r *reprisev1.LogsRequest, _ func(*reprisev1.LogsResponse) error) error {
		read <- r.Job
		<-t.Context().Done()
		return nil
	}
	n.replies = func(ctx context.Context, send func(*reprisev1.RepliesResponse) error) error {
		end := (<-chan struct{})(sent)
		select {
		case <-sent:
			end = ctx.Done()
		default:
		}
		_ = send(&reprisev1.RepliesResponse{Address: 77})
		<-end
		return failure(connect.CodeUnavailable)
	}
	c, _ := serve(t, n, n)
	s, err := c.OpenSession(t.Context(), func(*reprisev1.Reply) {})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	for job := uint64(1); job <= jobs && err == nil; job++ {
		err = s.Send(t.Context(), Message{Job: job, WantReply: true})
	}
	if err = cmp.Or(err, s.Send(t.Context(), Message{Job: latest, WantReply: true})); err != nil {
		t.Fatal(err)
	}
	close(sent)
	var first []uint64
	for range parallelRecoveries {
		first = append(first, <-read)
	}
	if slices.Sort(first); !slices.Equal(first, []uint64{latest, jobs - 2, jobs - 1, jobs}) {
		t.Errorf("the logs of jobs %v were read first", first)
	}
}

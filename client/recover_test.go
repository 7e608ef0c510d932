package client

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// openBroken opens a session whose streams push reply 1 and break once a message is sent. The next ones push all from 4.
func openBroken(t *testing.T, last uint64, logs func(pushed <-chan struct{}, send func(*reprisev1.RepliesResponse) error) error) (*Session, chan uint64) {
	sent, pushed := make(chan struct{}), make(chan struct{})
	n := &node{send: func(*reprisev1.SendRequest) error { return nil }}
	n.logged = func(r *reprisev1.ReadRepliesRequest, send func(*reprisev1.RepliesResponse) error) error {
		if r.Jobs[0].AfterEpoch >= 9000 || !r.ThroughNow {
			t.Errorf("the log is read after epoch %d through %d", r.Jobs[0].AfterEpoch, r.ThroughEpoch)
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
	const last = 8192
	_, numbers := openBroken(t, last, func(pushed <-chan struct{}, send func(*reprisev1.RepliesResponse) error) error {
		<-pushed
		return send(&reprisev1.RepliesResponse{Replies: slices.Concat(numbered(1, 1), numbered(4, 4), numbered(3, 3))})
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
	s, _ := openBroken(t, 5, func(<-chan struct{}, func(*reprisev1.RepliesResponse) error) error {
		return failure(connect.CodeDataLoss)
	})
	if <-s.Done(); !strings.Contains(s.Err().Error(), "replies may have been missed") {
		t.Error(s.Err())
	}
}

func TestTheLatestJobsRepliesAreReadFirst(t *testing.T) {
	const jobs, latest = 200, 7
	sent, read := make(chan struct{}), make(chan uint64, jobs)
	n := &node{send: func(*reprisev1.SendRequest) error { return nil }}
	n.logged = func(r *reprisev1.ReadRepliesRequest, _ func(*reprisev1.RepliesResponse) error) error {
		for _, job := range r.Jobs {
			read <- job.Id
		}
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
	for range 4 {
		first = append(first, <-read)
	}
	if slices.Sort(first); !slices.Equal(first, []uint64{latest, jobs - 2, jobs - 1, jobs}) {
		t.Errorf("the logs of jobs %v were read first", first)
	}
}

// script is what the streams of a session push, in the order of their opening. One that has a script ends after it, unless it stays.
type script struct {
	pushed [][]*reprisev1.RepliesResponse
	stays  bool
	logged []*reprisev1.Reply
	// handling is how long each reply takes the session.
	handling time.Duration
	// forgets has the session forget its job as soon as the message is saved.
	forgets bool
}

func oneByOne(replies ...*reprisev1.Reply) (responses []*reprisev1.RepliesResponse) {
	for _, reply := range replies {
		responses = append(responses, &reprisev1.RepliesResponse{Replies: []*reprisev1.Reply{reply}})
	}
	return responses
}

// expect demands so many different replies, and none twice. It returns the epoch from which the log was last read.
func (c script) expect(t *testing.T, want int) uint64 {
	var opened atomic.Int32
	var readFrom atomic.Uint64
	sent := make(chan struct{})
	n := &node{send: func(*reprisev1.SendRequest) error { return nil }}
	n.logged = func(r *reprisev1.ReadRepliesRequest, send func(*reprisev1.RepliesResponse) error) error {
		readFrom.Store(r.Jobs[0].AfterEpoch + 1)
		response := &reprisev1.RepliesResponse{ThroughEpoch: r.ThroughEpoch}
		for _, reply := range c.logged {
			if reply.Epoch > r.Jobs[0].AfterEpoch {
				response.Replies = append(response.Replies, reply)
			}
		}
		return send(response)
	}
	n.replies = func(ctx context.Context, send func(*reprisev1.RepliesResponse) error) error {
		stream := int(opened.Add(1)) - 1
		if _ = send(&reprisev1.RepliesResponse{Address: 77}); stream < len(c.pushed) {
			<-sent
			for _, response := range c.pushed[stream] {
				_ = send(response)
			}
		}
		if c.stays || stream >= len(c.pushed) {
			<-ctx.Done()
		}
		return failure(connect.CodeUnavailable)
	}
	client, _ := serve(t, n, n)
	came, all := map[[2]uint64]bool{}, make(chan struct{})
	s, err := client.OpenSession(t.Context(), func(r *reprisev1.Reply) {
		time.Sleep(c.handling)
		if id := [2]uint64{uint64(r.Part), r.Number}; came[id] {
			t.Errorf("%v came twice", r)
		} else if came[id] = true; len(came) == want {
			close(all)
		}
	})
	if err == nil {
		defer s.Close()
		if err = s.Send(t.Context(), Message{Job: 1, WantReply: true}); c.forgets {
			s.Forget(1)
		}
	}
	if close(sent); err != nil {
		t.Fatal(err)
	}
	select {
	case <-all:
	case <-time.After(20 * time.Second):
		s.Close()
		t.Errorf("%d of %d replies came", len(came), want)
	}
	return readFrom.Load()
}

func numbered(from, through uint64) (replies []*reprisev1.Reply) {
	for number := from; number <= through; number++ {
		replies = append(replies, &reprisev1.Reply{Job: 1, Number: number, Epoch: 9000})
	}
	return replies
}

// Both streams have ended at their nodes, and the session is still reading one of them long after a third has opened.
func TestABacklogDoesNotVouchForANewStream(t *testing.T) {
	t.Parallel()
	script{pushed: [][]*reprisev1.RepliesResponse{nil, oneByOne(numbered(1, 20)...)}, logged: numbered(1, 21), handling: 100 * time.Millisecond}.expect(t, 21)
}

func TestAForgottenJobsRepliesAreReadFromTheLogOnce(t *testing.T) {
	t.Parallel()
	pushed := oneByOne(numbered(1, 2)...)
	script{pushed: [][]*reprisev1.RepliesResponse{pushed, pushed}, logged: numbered(1, 5), forgets: true}.expect(t, 5)
}

func TestAReplyIsPassedOnHoweverFarItTrails(t *testing.T) {
	t.Parallel()
	late := []*reprisev1.RepliesResponse{{Replies: numbered(2, 20_000)}, {Replies: numbered(1, 3)}}
	script{pushed: [][]*reprisev1.RepliesResponse{late, nil}, stays: true}.expect(t, 20_000)
}

func TestTheLogIsReadFromWhereANodeHasVouchedForEveryPart(t *testing.T) {
	t.Parallel()
	behind, ahead := &reprisev1.Reply{Job: 1, Part: 1, Number: 1, Epoch: 8601}, &reprisev1.Reply{Job: 1, Number: 1, Epoch: 9100}
	pushed := []*reprisev1.RepliesResponse{{Replies: []*reprisev1.Reply{ahead, {Job: 1, Number: 2, Epoch: 12000}}, ThroughEpoch: 8600}}
	if from := (script{pushed: [][]*reprisev1.RepliesResponse{pushed, pushed}, logged: []*reprisev1.Reply{behind, ahead}}).expect(t, 3); from != 8601 {
		t.Errorf("the log was read from epoch %d", from)
	}
}

func TestTheFirstReplyIsSoughtNoFurtherBackThanItsMessage(t *testing.T) {
	const address, latest = 77, 100_000_000
	for _, age := range []uint64{1, 256, 257, 100_000, latest - 1} {
		delivered := latest - age
		log := []*reprisev1.Block{
			{Epoch: delivered, Records: []*reprisev1.Record{{Kind: &reprisev1.Record_Delivery{Delivery: &reprisev1.Delivery{Sender: address}}}}},
			{Epoch: latest, Records: []*reprisev1.Record{{Kind: &reprisev1.Record_Delivery{Delivery: &reprisev1.Delivery{Sender: address + 1}}}}},
		}
		n := &node{logs: func(r *reprisev1.LogsRequest, send func(*reprisev1.LogsResponse) error) error {
			if latest-r.FromEpoch > 1000+10*age {
				t.Errorf("for a message of %d epochs ago, the log is read from epoch %d", age, r.FromEpoch)
			}
			blocks := slices.DeleteFunc(slices.Clone(log), func(b *reprisev1.Block) bool { return b.Epoch < r.FromEpoch || b.Epoch > r.ThroughEpoch })
			return send(&reprisev1.LogsResponse{Blocks: blocks, ThroughEpoch: r.ThroughEpoch})
		}}
		// Job 2 gets the message and calls job 1. Each replies twice, the service first.
		n.logged = func(r *reprisev1.ReadRepliesRequest, send func(*reprisev1.RepliesResponse) error) error {
			if r.Jobs[0].AfterEpoch != delivered-1 || r.ThroughEpoch != latest {
				t.Errorf("for a message of epoch %d, the request is %v", delivered, r)
			}
			return send(&reprisev1.RepliesResponse{Replies: []*reprisev1.Reply{
				{Job: 2, Number: 1, Epoch: latest}, {Job: 2, Number: 2, Epoch: latest}, {Job: 1, Number: 1, Epoch: delivered}, {Job: 1, Number: 2, Epoch: delivered},
			}})
		}
		c, _ := serve(t, n)
		s := &Session{client: c, replies: &inbox{address: address}}
		if first, err := s.FirstReply(t.Context(), 2, &reprisev1.Reply{Job: 2, Number: 2, Epoch: latest}); err != nil || first.Job != 1 || first.Number != 1 {
			t.Errorf("for a message of %d epochs ago, the first reply is %v: %v", age, first, err)
		}
	}
}

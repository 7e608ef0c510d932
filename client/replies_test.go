package client

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

type sendReplies = func(*reprisev1.RepliesResponse) error

// replier is a cluster whose job 1 has replied, in each epoch, once from each of two parts. Part 1 is far behind the other.
type replier struct {
	epochs uint64
	asked  chan struct{}
	// logged, if set, says that only the logs have the replies.
	logged bool
	// fault is called before each response but the first.
	fault func(ctx context.Context, node int) error
}

const firstEpoch, partLag = 9000, 7

func (c *replier) node(number int) *node {
	return &node{send: func(*reprisev1.SendRequest) error { return nil }, replies: func(ctx context.Context, r *reprisev1.RepliesRequest, send sendReplies) error {
		at, _ := binary.Uvarint(r.Cursor)
		first := &reprisev1.RepliesResponse{Address: 77, Cursor: binary.AppendUvarint(nil, at)}
		if c.logged && r.Cursor != nil {
			first.LoggedThroughEpoch = firstEpoch + c.epochs
		}
		err := send(first)
		if <-c.asked; c.logged && r.Cursor == nil {
			return failure(connect.CodeUnavailable)
		}
		for n := at + 1; n <= c.epochs+partLag && err == nil; n++ {
			behind := max(at+partLag, n) - partLag
			response := &reprisev1.RepliesResponse{Cursor: binary.AppendUvarint(nil, behind), ThroughEpoch: firstEpoch + behind}
			for part, n := range []uint64{n, behind} {
				if at < n && n <= c.epochs && (!c.logged || slices.Contains(r.Written, 1) && r.AfterEpoch <= firstEpoch) {
					response.Replies = append(response.Replies, &reprisev1.Reply{Job: 1, Part: uint32(part), Number: n, Epoch: firstEpoch + n})
				}
			}
			if err = c.fault(ctx, number); err == nil {
				err = send(response)
			}
		}
		if err == nil {
			<-ctx.Done()
		}
		return err
	}}
}

// expect has a session write to job 1 and then do more, and demands each reply once and in order. It returns the session's error.
func (c *replier) expect(t *testing.T, more func(*Session)) error {
	c.asked = make(chan struct{})
	client, _ := serve(t, c.node(0), c.node(1))
	var last [2]uint64
	all := make(chan struct{})
	s, err := client.OpenSession(t.Context(), func(r *reprisev1.Reply) {
		if last[r.Part]++; r.Number != last[r.Part] {
			t.Errorf("%v came in place %d", r, last[r.Part])
		} else if last == [2]uint64{c.epochs, c.epochs} {
			close(all)
		}
	})
	if err == nil {
		defer s.Close()
		err = s.Send(t.Context(), Message{Job: 1, WantReply: true})
		more(s)
	}
	if close(c.asked); err != nil {
		t.Fatal(err)
	}
	select {
	case <-s.Done():
		return s.Err()
	case <-all:
	case <-time.After(20 * time.Second):
	}
	if s.Close(); last != [2]uint64{c.epochs, c.epochs} || len(s.replies.seen) > 0 {
		t.Errorf("%v of %d replies came, and %v is remembered", last, c.epochs, s.replies.seen)
	}
	return nil
}

func breaking(context.Context, int) error {
	if rand.N(20) == 0 {
		return failure(connect.CodeUnavailable)
	}
	return nil
}

func TestEachReplyComesOnceAndInOrderThroughFaults(t *testing.T) {
	silent := func(ctx context.Context, node int) error {
		if node == 0 {
			<-ctx.Done()
		}
		return ctx.Err()
	}
	for name, c := range map[string]struct {
		*replier
		more func(*Session)
	}{
		"streams break":                    {&replier{epochs: 200, fault: breaking}, func(*Session) {}},
		"a node falls silent":              {&replier{epochs: 20, fault: silent}, func(*Session) {}},
		"a forgotten job's are in the log": {&replier{epochs: 20, logged: true, fault: breaking}, func(s *Session) { s.Forget(1) }},
		"the oldest of many jobs' are in the log": {&replier{epochs: 20, logged: true, fault: breaking}, func(s *Session) {
			for job := range uint64(latestJobs) {
				_ = s.Post(Message{Job: 2 + job}, func(error) {})
			}
			_ = s.Send(t.Context(), Message{Job: 1 + latestJobs})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			if err := c.expect(t, c.more); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAStreamLeavesANodeThatCallsHaveFoundSlow(t *testing.T) {
	var slow atomic.Int32
	c := &replier{epochs: 100, fault: func(_ context.Context, node int) error {
		if node == 0 {
			slow.Add(1)
			time.Sleep(20 * time.Millisecond)
		}
		return nil
	}}
	if err := c.expect(t, func(s *Session) { s.client.preferred.Store(1); s.client.announcePreference() }); err != nil || slow.Load() > 50 {
		t.Errorf("%d responses came from the slow node: %v", slow.Load(), err)
	}
}

func TestASessionEndsIfMissedRepliesCannotBeRead(t *testing.T) {
	c := &replier{epochs: 5, logged: true, fault: func(context.Context, int) error { return failure(connect.CodeDataLoss) }}
	if err := c.expect(t, func(*Session) {}); err == nil || !strings.Contains(err.Error(), "replies may have been missed") {
		t.Error(err)
	}
}

// A gap may end in an epoch that is still open.
func TestAJobThatIsFirstAskedWhileAGapIsFilledIsListed(t *testing.T) {
	filling, asked, got := make(chan struct{}), make(chan struct{}), make(chan *reprisev1.Reply, 1)
	n := &node{send: func(*reprisev1.SendRequest) error { return nil }}
	n.replies = func(ctx context.Context, r *reprisev1.RepliesRequest, send sendReplies) error {
		if r.Cursor == nil {
			return send(&reprisev1.RepliesResponse{Cursor: []byte("before")})
		}
		_ = send(&reprisev1.RepliesResponse{Cursor: r.Cursor, LoggedThroughEpoch: firstEpoch + 1000})
		filled := &reprisev1.RepliesResponse{Cursor: []byte("after"), ThroughEpoch: firstEpoch + 1000}
		if len(r.Written) == 0 {
			time.Sleep(50 * time.Millisecond)
			close(filling)
			<-asked
		} else if string(r.Cursor) == "before" {
			filled.Replies = []*reprisev1.Reply{{Job: 1, Number: 1, Epoch: filled.ThroughEpoch}}
		}
		_ = send(filled)
		<-ctx.Done()
		return nil
	}
	client, _ := serve(t, n)
	s, err := client.OpenSession(t.Context(), func(r *reprisev1.Reply) { got <- r })
	if err == nil {
		defer s.Close()
		<-filling
		err = s.Send(t.Context(), Message{Job: 1, WantReply: true})
	}
	close(asked)
	select {
	case <-got:
	case <-time.After(10 * time.Second):
		t.Errorf("the reply is lost: %v", err)
	}
}

func TestASessionOutlastsAnEarlierReleasesStreamOnlyThroughAnUpgrade(t *testing.T) {
	for _, upgrades := range []bool{true, false} {
		var streams atomic.Uint64
		client, _ := serve(t, &node{replies: func(ctx context.Context, r *reprisev1.RepliesRequest, send sendReplies) error {
			if n := streams.Add(1); n < 3 || !upgrades {
				return send(&reprisev1.RepliesResponse{Address: 77, ThroughEpoch: firstEpoch + n})
			} else if r.Resume && r.AfterEpoch == firstEpoch+1 {
				_ = send(&reprisev1.RepliesResponse{Cursor: []byte{1}, Replies: []*reprisev1.Reply{{Job: 1, Number: 1, Epoch: firstEpoch + 2}}})
			}
			<-ctx.Done()
			return nil
		}})
		got := make(chan *reprisev1.Reply, 1)
		s, err := client.RetryingFor(time.Second).OpenSession(t.Context(), func(r *reprisev1.Reply) { got <- r })
		if err != nil {
			t.Fatal(err)
		}
		select {
		case <-got:
		case <-s.Done():
			if upgrades || !strings.Contains(s.Err().Error(), "earlier release") {
				t.Error(s.Err())
			}
		case <-time.After(20 * time.Second):
			t.Errorf("a reply is lost in silence; upgraded: %t", upgrades)
		}
		s.Close()
	}
}

func TestStreamsThatBreakAfterEachReplyGetThroughAnEpoch(t *testing.T) {
	const count = 3
	client, _ := serve(t, &node{replies: func(ctx context.Context, r *reprisev1.RepliesRequest, send sendReplies) error {
		next := &reprisev1.Reply{Job: 1, Number: 1, Epoch: firstEpoch}
		for _, had := range r.Received {
			if had.Address == 77 && had.Job == 1 {
				next.Number = had.Number + 1
			}
		}
		if _ = send(&reprisev1.RepliesResponse{Address: 77, Cursor: []byte{0}, Replies: []*reprisev1.Reply{next}}); next.Number == count {
			<-ctx.Done()
		}
		return failure(connect.CodeUnavailable)
	}})
	numbers := make(chan uint64, count)
	s, err := client.OpenSession(t.Context(), func(r *reprisev1.Reply) { numbers <- r.Number })
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	for want := range uint64(count) {
		select {
		case got := <-numbers:
			if got != want+1 {
				t.Fatalf("reply %d came in place %d", got, want+1)
			}
		case <-time.After(20 * time.Second):
			t.Fatalf("only %d replies came", want)
		}
	}
}

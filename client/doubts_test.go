package client

import (
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// savingNode keeps the tag that each number has had, and then answers as told.
func savingNode(t *testing.T, answer func() error) (*node, func(want map[uint64]int64)) {
	var mu sync.Mutex
	saved := map[uint64]int64{}
	n := &node{send: func(r *reprisev1.SendRequest) error {
		mu.Lock()
		for _, m := range r.Messages {
			if tag, used := saved[m.Seq]; used && tag != m.Tag {
				t.Errorf("number %d has the tags %d and %d", m.Seq, tag, m.Tag)
			}
			saved[m.Seq] = m.Tag
		}
		mu.Unlock()
		return answer()
	}}
	return n, func(want map[uint64]int64) {
		mu.Lock()
		defer mu.Unlock()
		if !maps.Equal(saved, want) {
			t.Errorf("saved %v, not %v", saved, want)
		}
	}
}

// openSlow opens a session whose node ends the context at the first message, and answers once the channel is closed.
func openSlow(t *testing.T) (context.Context, *Session, chan<- struct{}, func(want map[uint64]int64)) {
	ctx, cancel := context.WithCancel(t.Context())
	answer := make(chan struct{})
	n, expect := savingNode(t, func() error { cancel(); <-answer; return nil })
	c, _ := serve(t, n)
	s, _ := c.OpenSession(t.Context(), nil)
	t.Cleanup(s.Close)
	return ctx, s, answer, expect
}

func TestASendWhoseContextEndedCanBeRepeated(t *testing.T) {
	ctx, s, answer, expect := openSlow(t)
	first := s.Send(ctx, Message{Job: 1, Tag: 7})
	never := s.Send(ctx, Message{Job: 1, Tag: 8})
	close(answer)
	if !errors.Is(first, context.Canceled) || !errors.Is(never, context.Canceled) {
		t.Fatalf("got %v and %v", first, never)
	}
	for range 2 { // The second is a new message.
		if err := s.Send(t.Context(), Message{Job: 1, Tag: 7}); err != nil {
			t.Fatal(err)
		}
	}
	expect(map[uint64]int64{1: 7, 2: 7})
	if pending, ok := errors.AsType[*PendingError](first); !ok || !errors.Is(pending.Wait(t.Context()), errRepeated) {
		t.Errorf("%v is not pending, or its message was acknowledged to two callers", first)
	}
}

func TestAMessageThatWasWaitedForStandsForNoOther(t *testing.T) {
	ctx, s, answer, expect := openSlow(t)
	pending, ok := errors.AsType[*PendingError](s.Send(ctx, Message{Job: 1, Tag: 7}))
	close(answer)
	if !ok {
		t.Fatal("the message is not pending")
	}
	if err := errors.Join(pending.Wait(t.Context()), s.Send(t.Context(), Message{Job: 1, Tag: 7}), pending.Wait(t.Context())); err != nil {
		t.Fatal(err)
	}
	expect(map[uint64]int64{1: 7, 2: 7})
}

func TestASendThatGaveUpCanBeRepeated(t *testing.T) {
	var down atomic.Bool
	n, expect := savingNode(t, func() error {
		if down.Load() {
			return failure(connect.CodeFailedPrecondition)
		}
		return nil
	})
	c, _ := serve(t, n)
	s, _ := c.OpenSession(t.Context(), nil)
	defer s.Close()
	for i, step := range []struct {
		tag       int64
		down, err bool
	}{{1, false, false}, {2, true, true}, {2, true, true}, {3, false, true}, {2, false, false}, {3, false, false}} {
		down.Store(step.down)
		if err := s.Send(t.Context(), Message{Job: 1, Tag: step.tag}); (err != nil) != step.err {
			t.Errorf("step %d: %v", i, err)
		}
	}
	expect(map[uint64]int64{1: 1, 2: 2, 3: 3})
}

func TestASessionCanBeClosedFromItsCallbacks(t *testing.T) {
	sent, closed := make(chan struct{}), make(chan struct{}, 2)
	n := &node{send: func(*reprisev1.SendRequest) error { return nil }}
	n.replies = func(ctx context.Context, _ *reprisev1.RepliesRequest, send func(*reprisev1.RepliesResponse) error) error {
		_ = send(&reprisev1.RepliesResponse{})
		<-sent
		_ = send(&reprisev1.RepliesResponse{Replies: []*reprisev1.Reply{{Number: 1, Epoch: 1}, {Number: 2, Epoch: 1}, {Number: 3, Epoch: 1}}})
		<-ctx.Done()
		return nil
	}
	c, _ := serve(t, n)
	var listener atomic.Pointer[Session]
	s, err := c.OpenSession(t.Context(), func(*reprisev1.Reply) { listener.Load().Close(); closed <- struct{}{} })
	if err != nil {
		t.Fatal(err)
	}
	listener.Store(s)
	close(sent)
	sender, _ := c.OpenSession(t.Context(), nil)
	_ = sender.Post(Message{Job: 1}, func(error) { sender.Close(); closed <- struct{}{} })
	for range 2 {
		select {
		case <-closed:
		case <-time.After(20 * time.Second):
			t.Fatal("Close has not returned")
		}
	}
	if s.Close(); len(closed) > 0 {
		t.Error("a reply was passed on after Close")
	}
}

func TestOneUntrustedNodeFailsNoCall(t *testing.T) {
	sound, _ := serve(t, &node{})
	// The server's certificate is not for this name.
	untrusted := strings.Replace(sound.config.Endpoints[0], "127.0.0.1", "localhost", 1)
	for _, endpoints := range [][]string{{untrusted, sound.config.Endpoints[0]}, {untrusted}} {
		config := sound.config
		config.Endpoints = endpoints
		c, err := New(config)
		if err != nil {
			t.Fatal(err)
		}
		c.preferred.Store(0)
		_, err = Call(t.Context(), c, API.WhoAmI, &reprisev1.WhoAmIRequest{})
		if _, refused := errors.AsType[*tls.CertificateVerificationError](err); refused != (len(endpoints) == 1) || !refused && err != nil {
			t.Errorf("at %v: %v", endpoints, err)
		}
		c.Close()
	}
}

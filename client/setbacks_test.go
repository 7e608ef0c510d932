package client

import (
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestNothingIsSentAheadForAWhileAfterASetback(t *testing.T) {
	refusal := failure(connect.CodeResourceExhausted)
	refusal.Meta().Set(RetryHeader, "1")
	for name, c := range map[string]struct {
		// setback answers the second message, while the first is under way.
		setback error
		bytes   int
		wary    bool
	}{
		"a refusal":        {refusal, 1, true},
		"much was wasted":  {failure(connect.CodeAborted), maxRequestBytes, true},
		"a little was not": {failure(connect.CodeAborted), 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			var setBack atomic.Bool
			arrived, answer := make(chan uint64, 100), make(chan struct{})
			defer close(answer)
			client, _ := serve(t, &node{send: func(r *reprisev1.SendRequest) error {
				last := r.Messages[len(r.Messages)-1].Seq
				if last == 2 && !setBack.Swap(true) {
					return c.setback
				}
				arrived <- last
				<-answer
				return nil
			}})
			s, err := client.OpenSession(t.Context(), nil)
			if err != nil {
				t.Fatal(err)
			}
			defer s.Close()
			post := func(job uint64, bytes int) {
				payload := &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: make([]byte, bytes)}}
				if err := s.Post(Message{Job: job, Payload: payload}, func(error) {}); err != nil {
					t.Fatal(err)
				}
			}
			for _, bytes := range []int{1, c.bytes} {
				post(1, bytes)
				<-arrived
			}
			s.mu.Lock()
			stream := s.streams[1][0]
			stream.waiting, stream.rewound = make([]queuedMessage, 1), false
			if held := !s.maySend(stream); held != c.wary {
				t.Errorf("the next message is held back: %t", held)
			}
			stream.waiting, s.setBackAt = nil, time.Now().Add(-waryFor)
			s.mu.Unlock()
			post(2, 1) // Another part's message is not ahead, and its request finds that the time has passed.
			<-arrived
			post(1, 1)
			for <-arrived != 3 {
			}
		})
	}
}

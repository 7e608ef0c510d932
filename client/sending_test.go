package client

import (
	"cmp"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestAMessageDoesNotWaitForEarlierAnswers(t *testing.T) {
	const messages = 40
	arrived, answer := make(chan uint64, 100*messages), make(chan struct{})
	c, _ := serve(t, &node{send: func(r *reprisev1.SendRequest) error {
		arrived <- r.Messages[len(r.Messages)-1].Seq
		<-answer
		return nil
	}})
	s, err := c.OpenSession(t.Context(), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	var saved sync.WaitGroup
	for seq := uint64(1); seq <= messages; seq++ {
		saved.Add(1)
		if err := s.Post(Message{Job: 1}, func(err error) {
			if saved.Done(); err != nil {
				t.Error(err)
			}
		}); err != nil {
			t.Fatal(err)
		}
		for <-arrived != seq {
		}
	}
	close(answer)
	saved.Wait()
}

func TestARefusalFailsOnlyItsOwnPartsLaterMessages(t *testing.T) {
	first, refuse := make(chan struct{}), make(chan struct{})
	begun, gapped := sync.OnceFunc(func() { close(first) }), sync.OnceFunc(func() { close(refuse) })
	c, _ := serve(t, &node{send: func(r *reprisev1.SendRequest) error {
		for _, m := range r.Messages {
			if m.Job == 1 && m.Seq == 1 {
				begun()
				<-refuse
				return failure(connect.CodeInvalidArgument)
			} else if m.Job == 1 {
				gapped()
				return failure(connect.CodeAborted)
			}
		}
		return nil
	}})
	s, err := c.OpenSession(t.Context(), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	var outcomes [3]chan error
	for i, job := range []uint64{1, 1, 2} {
		outcomes[i] = make(chan error, 1)
		if err := s.Post(Message{Job: job}, func(err error) { outcomes[i] <- err }); err != nil {
			t.Fatal(err)
		}
		<-first
	}
	for i, outcome := range outcomes {
		if err := <-outcome; (connect.CodeOf(err) == connect.CodeInvalidArgument) != (i < 2) || i == 2 && err != nil {
			t.Errorf("message %d ends in %v", i, err)
		}
	}
}

// A stalled request once made every later one wait its turn to be sent again, a round trip each.
func TestAGapIsRepairedInOneRoundWithTheFirstEpochs(t *testing.T) {
	const messages = 30
	arrived, gap, stalled := make(chan uint64, 100*messages), make(chan struct{}), make(chan struct{})
	defer close(stalled)
	var mu sync.Mutex
	epochs := map[uint64]uint64{}
	c, _ := serve(t, &node{send: func(r *reprisev1.SendRequest) error {
		mu.Lock()
		for _, m := range r.Messages {
			epoch := cmp.Or(m.AfterEpoch, r.AfterEpoch)
			if epochs[m.Seq] = cmp.Or(epochs[m.Seq], epoch); epochs[m.Seq] != epoch {
				t.Errorf("message %d went with epoch %d, and then %d", m.Seq, epochs[m.Seq], epoch)
			}
		}
		mu.Unlock()
		arrived <- r.Messages[0].Seq
		switch {
		case len(r.Messages) == messages:
			return nil
		case r.Messages[0].Seq == 1:
			<-stalled
		}
		<-gap
		return failure(connect.CodeAborted)
	}})
	s, err := c.OpenSession(t.Context(), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	outcomes := make(chan error, messages)
	for seq := uint64(1); seq <= messages; seq++ {
		s.epoch.Store(10_000 + seq)
		if err := s.Post(Message{Job: 1}, func(err error) { outcomes <- err }); err != nil {
			t.Fatal(err)
		}
		for <-arrived != seq {
		}
	}
	close(gap)
	for range messages {
		if err := <-outcomes; err != nil {
			t.Fatal(err)
		}
	}
}

package client

import (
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
	gapped := sync.OnceFunc(func() { close(refuse) })
	c, _ := serve(t, &node{send: func(r *reprisev1.SendRequest) error {
		for _, m := range r.Messages {
			if m.Job == 1 && m.Seq == 1 {
				close(first)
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

package client

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestAForgottenJobsReplyIsNotRepeated(t *testing.T) {
	b, got := newInbox(1, false), 0
	b.onReply = func(reply *reprisev1.Reply) { got++; b.forget(reply.Job) }
	b.heard(0, 1)
	b.ask(1, 5)
	reply := &reprisev1.Reply{Job: 1, Number: 1, Epoch: 7}
	for _, through := range []uint64{6, 7, 8} {
		b.pass(reply, false)
		b.reached(0, through)
	}
	if got != 1 || len(b.seen)+len(b.forgotten) > 0 {
		t.Errorf("the reply came %d times, and %v is remembered", got, b.seen)
	}
}

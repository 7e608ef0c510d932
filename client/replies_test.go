package client

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestAReplyIsNotRepeatedOnceItsNumberIsForgotten(t *testing.T) {
	b, got := newInbox(1, false), 0
	b.onReply = func(*reprisev1.Reply) { got++ }
	b.heard(0, 1)
	b.ask(1, 5)
	reply := &reprisev1.Reply{Job: 1, Number: 1, Epoch: 7}
	for _, through := range []uint64{6, 7, 8} {
		b.pass(reply)
		b.reached(0, through)
	}
	if got != 1 || len(b.seen) > 0 {
		t.Errorf("the reply came %d times, and %v is remembered", got, b.seen)
	}
}

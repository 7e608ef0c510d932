package queue_test

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/queue"
)

// A queue that was loaded from a checkpoint would serve it, so the live one must.
func TestARequestThatAHalvingMakesExpressIsStillServed(t *testing.T) {
	var q queue.Queue
	var l queue.Line
	q.Advance(queue.HalfLife)
	ada, r := q.User("lab", "ada"), &queue.Request{Length: 60 * second, Least: 60 * second}
	q.Charge(ada, 300*second, queue.HalfLife)
	q.Add(&l, ada, r)
	q.Advance(2 * queue.HalfLife)
	if got := inOrder(&l, 60*second); !r.Express() || len(got) != 1 {
		t.Errorf("the request is express: %t, and the line offers %d", r.Express(), len(got))
	}
}

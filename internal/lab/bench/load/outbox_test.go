package load

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
)

// stalledSession saves nothing by itself. It notes each tag, and a forgotten job as 0.
type stalledSession struct {
	seen    []int64
	unsaved []func(error)
}

func (s *stalledSession) Post(m client.Message, saved func(error)) error {
	s.seen, s.unsaved = append(s.seen, m.Tag), append(s.unsaved, saved)
	return nil
}

func (s *stalledSession) Forget(uint64) { s.seen = append(s.seen, 0) }

func TestMessagesForAFullSessionWaitInOrder(t *testing.T) {
	session, payload := new(stalledSession), &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: make([]byte, postBelow/2)}}
	box := &outbox{session: session, waiting: []letter{{ordinal: 1}, {ordinal: 2}, {ordinal: 3}, {}, {ordinal: 4}}}
	for i, want := range [][]int64{{1, 2}, {1, 2, 3}, {1, 2, 3, 0, 4}} {
		err := box.flush(func(l letter) client.Message { return client.Message{Tag: int64(l.ordinal), Payload: payload} }, func(error) {})
		if err != nil || !slices.Equal(session.seen, want) {
			t.Fatalf("with %d saved, the session has had %v, want %v: %v", i, session.seen, want, err)
		}
		session.unsaved[i](nil)
	}
}

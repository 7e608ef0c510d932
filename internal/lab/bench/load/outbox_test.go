package load

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/client"
)

// stalledSession has room for two messages, and saves nothing by itself. It notes each tag, and a forgotten job as 0.
type stalledSession struct {
	seen    []int64
	unsaved int
}

func (s *stalledSession) TryPost(m client.Message, _ func(error)) error {
	if s.unsaved == 2 {
		return client.ErrFull
	}
	s.seen, s.unsaved = append(s.seen, m.Tag), s.unsaved+1
	return nil
}

func (s *stalledSession) Forget(uint64) { s.seen = append(s.seen, 0) }

func TestMessagesForAFullSessionWaitInOrder(t *testing.T) {
	session := new(stalledSession)
	box := &outbox{session: session, waiting: []letter{{ordinal: 1}, {ordinal: 2}, {ordinal: 3}, {}, {ordinal: 4}}}
	for i, want := range [][]int64{{1, 2}, {1, 2, 3, 0}, {1, 2, 3, 0, 4}} {
		err := box.flush(func(l letter) client.Message { return client.Message{Tag: int64(l.ordinal)} }, func(error) {})
		if err != nil || !slices.Equal(session.seen, want) {
			t.Fatalf("with %d saved, the session has had %v, want %v: %v", i, session.seen, want, err)
		}
		session.unsaved--
	}
}

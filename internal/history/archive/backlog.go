package archive

import (
	"context"
	"time"

	"github.com/reprise-grid/reprise/internal/gen/historypb"
)

// A lane that returns from a stall closes a small segment for every 5 s of that, and all that the other lanes do from then on rests on the last of them.
// So while it archives those one by one, the replica that does so also keeps the whole of its committed log in a tail.
const (
	// A backlog has at least leastBacklog segments. If it has more bytes than these, the store's bandwidth holds it up, and a tail would add to that.
	leastBacklog                       = 3
	mostBacklogBytes, mostBytesForEach = 32 << 20, 1 << 20
	// After a tail that took over slowTail, the next waits for twice as long, so that the segments have the store.
	backlogRest, slowTail = time.Second, 5 * time.Second
)

// coverBacklog is for a lane that goes on. A tail that fails is not reported, since the segments are on their way.
func (s *standstill) coverBacklog(ctx context.Context, committed uint64) {
	archived, began, uploaded := s.Archived(), time.Now(), s.uploaded.Load()
	waiting := s.Index.Closed() - min(archived, s.Index.Closed())
	if uploaded == 0 || uploaded < archived || waiting < leastBacklog || began.Before(s.backlogDue) {
		return
	}
	defer func() {
		s.backlogDue = time.Now().Add(backlogRest)
		if took := time.Since(began); took > slowTail {
			s.backlogDue = time.Now().Add(2 * took)
		}
	}()
	segment, err := s.Index.Summary(archived - 1)
	if err != nil || s.failing() {
		return
	}
	room := min(mostBacklogBytes, mostBytesForEach*int(waiting))
	for entry, err := range s.Log.Range(s.Index.Lane, segment.End.Index+1, committed+1) {
		if room -= len(entry.Data); room < 0 || err != nil {
			return
		}
	}
	last := &historypb.EntryId{Index: committed}
	if last.Term, err = s.Log.Term(s.Index.Lane, committed); err != nil || s.Archive.TakesFiles(ctx) != nil {
		return
	}
	// A restore takes the files of a tail for granted.
	if s.secureFiles(ctx, segment.End, last) == nil {
		_ = s.secureTail(ctx, archived, segment.End, last)
	}
}

package index

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/internal/gen/historypb"
)

// EachEntryAhead is EachEntry for a long range, and begins to read so many segments at once. A quiet lane's
// are small, so its reader would otherwise spend its time waiting for requests.
func (l *Lane) EachEntryAhead(ctx context.Context, lo, hi uint64, atOnce int, visit func(index uint64, entry []byte) error) error {
	reading, group := errgroup.WithContext(ctx)
	reading.SetLimit(atOnce)
	done := make(chan struct{})
	close(done)
	for lo < hi {
		s, err := l.holding(ctx, (*historypb.Position).GetIndex, lo)
		if err != nil {
			return cmp.Or(reading.Wait(), err)
		}
		from, to, turn, next := lo, min(hi, s.End.Index+1), done, make(chan struct{})
		reading.Go(func() error {
			err := l.EachEntry(group, from, to, func(index uint64, entry []byte) error {
				select {
				case <-turn:
					return visit(index, entry)
				case <-group.Done():
					return group.Err()
				}
			})
			if err == nil {
				close(next)
			}
			return err
		})
		lo, done = to, next
	}
	return reading.Wait()
}

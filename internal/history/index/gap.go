package index

import (
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
)

// skipGap lets a node without an archive index what its log holds. One segment stands for all that the log has
// let go. A read of it fails as of any that only the archive has.
func (l *Lane) skipGap(first uint64) error {
	if l.Snapshot == nil {
		return unsetArchive(first)
	}
	books, err := ledger.Load(l.Lane, l.Snapshot(l.Lane).Data)
	if err != nil {
		return err
	} else if books.Index+1 < first {
		return unsetArchive(first)
	}
	next := newBuilder(l.open.number+1, books, nil)
	gap := l.unreadable(l.open.number, l.open.start, next.start)
	l.update(func() { l.open, l.unfiled, l.failure = next, append(l.unfiled, gap), nil })
	return nil
}

// Gap returns why the index leaves out some of the lane, or nil.
func (l *Lane) Gap() error {
	l.mu.RLock()
	whole := l.unfiled == nil
	l.mu.RUnlock()
	if whole {
		return nil
	}
	return unsetArchive(l.Journal.First(l.Lane))
}

func (l *Lane) unfiledSummary(number uint64) *historypb.Summary {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if l.unfiled == nil || number < l.unfiled[0].Number || number-l.unfiled[0].Number >= uint64(len(l.unfiled)) {
		return nil
	}
	return l.unfiled[number-l.unfiled[0].Number]
}

package index

import (
	"context"
	"fmt"

	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
)

var errOtherHistory = fmt.Errorf("%w: it holds a history from which this node's log does not go on; check that the cluster's own archive is mounted, and those that it was restored from", history.ErrNoArchive)

// fetched holds summaries from the archive until they are known to lead to the log. It outlasts an attempt that fails.
type fetched struct {
	// after is how many segments the index had before them.
	after uint64
	rows  []byte
	end   *historypb.Position
}

// sameSeal tells histories apart, by the time in their seals.
func sameSeal(a, b *historypb.Position) bool { return a.Index == b.Index && a.Time == b.Time }

// logStart returns the position after which the log begins, or nil if that is not known.
func (l *Lane) logStart() (*historypb.Position, error) {
	if l.Snapshot == nil {
		return nil, nil
	}
	books, err := ledger.Load(l.Lane, l.Snapshot(l.Lane).Data)
	if err != nil {
		return nil, err
	}
	return &historypb.Position{Index: books.Index, Time: int64(books.Seal.Time)}, nil
}

// importSegments copies from the archive the summaries of all that lies before the log's first entry.
// It keeps none unless each goes on from the one before, and the log from the last.
func (l *Lane) importSegments(ctx context.Context, first uint64) error {
	start, err := l.logStart()
	if err != nil {
		return err
	} else if start != nil {
		first = start.Index + 1
	}
	f := &l.fetched
	if f.rows == nil || f.after != l.open.number {
		*f = fetched{after: l.open.number, end: l.open.start}
	}
	count, joined := f.after+uint64(len(f.rows))/RowBytes, true
	if count > 0 {
		// What it has may be from another archive, and this one may have no next segment to show that.
		_, last, err := l.archivedRow(ctx, count-1)
		if err == nil {
			joined = sameSeal(last.End, f.end)
		} else if f.rows != nil {
			*f = fetched{}
			return err
		}
	}
	for ; joined && f.end.Index+1 < first; count++ {
		row, summary, err := l.archivedRow(ctx, count)
		if err != nil {
			return err
		}
		joined = sameSeal(f.end, summary.Start)
		f.rows, f.end = append(f.rows, row...), summary.End
		l.imported.Add(1)
	}
	done := *f
	if *f = (fetched{}); !joined || start != nil && !sameSeal(done.end, start) {
		// The index's own summaries may be the foreign ones, and the log has let go of all that they describe.
		l.update(func() { l.rebuildFrom = 0 })
		return errOtherHistory
	}
	if _, err := l.rows.WriteAt(done.rows, int64(done.after)*RowBytes); err != nil {
		return err
	}
	// A restart goes on from the last one's file, and the archive may then be down.
	if err := l.fetchFile(ctx, l.FS, count-1); err != nil {
		return err
	}
	return l.resume(ctx, none)
}

// matchLogStart is matchLog for a segment that the log has let go. Of an earlier one than the last, the next import tells.
func (l *Lane) matchLogStart(s *historypb.Summary) error {
	start, err := l.logStart()
	if start != nil && s.End.Index >= start.Index && !sameSeal(s.End, start) {
		return errOtherHistory
	}
	return err
}

// matchArchive comes before a read of the archive's segment, which must be the index's own. Not every archive has a name that tells.
func (l *Lane) matchArchive(ctx context.Context, own *historypb.Summary) error {
	archived, err := l.Archive.Summary(ctx, l.Lane, own.Number)
	if err != nil || sameSeal(archived.End, own.End) {
		return err
	}
	if _, archived, err = l.archivedRow(ctx, own.Number); err == nil && !sameSeal(archived.End, own.End) {
		return errOtherHistory
	}
	return err
}

// archivedRow reads a segment's summary afresh.
func (l *Lane) archivedRow(ctx context.Context, number uint64) ([]byte, *historypb.Summary, error) {
	row, err := l.Archive.ReadIndex(ctx, l.Lane, number, 0, RowBytes)
	if err != nil {
		return nil, nil, err
	}
	summary, err := ReadSummary(row, l.Lane, number)
	if err != nil {
		return nil, nil, fmt.Errorf("archived segment %d: %w", number, err)
	}
	return row, summary, nil
}

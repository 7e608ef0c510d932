package index

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

var errOtherHistory = fmt.Errorf("%w: it holds a history from which this node's log does not go on; check that the cluster's own archive is mounted, and those that it was restored from", history.ErrNoArchive)

// fetched describes the rows from the archive that are not yet known to lead to the log. It outlasts an attempt that fails.
type fetched struct {
	// after is how many segments the index had before them, and count how many it will have with them.
	after, count uint64
	// end is nil if no import is under way.
	end *historypb.Position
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
// It keeps none unless each goes on from the one before or from a hole, and the log from the last.
func (l *Lane) importSegments(ctx context.Context, first uint64) error {
	start, err := l.logStart()
	if err != nil {
		return err
	} else if start != nil {
		first = start.Index + 1
	}
	holes, err := l.Archive.Holes(ctx, l.Lane)
	if err != nil {
		return err
	}
	f := &l.fetched
	if f.end == nil {
		if err := disk.WriteChecked(l.FS, l.provenName(), binary.AppendUvarint(nil, l.open.number)); err != nil {
			return err
		}
		*f = fetched{after: l.open.number, count: l.open.number, end: l.open.start}
	}
	joined := true
	if f.count > 0 && holes.At(f.count-1) == nil {
		// What it has may be from another archive, and this one may have no next segment to show that.
		if last, err := l.archivedSummary(ctx, f.count-1); err == nil {
			joined = sameSeal(last.End, f.end)
		} else if f.count > f.after {
			*f = fetched{}
			return err
		}
	}
	for joined && f.end.Index+1 < first {
		if joined, err = l.importRun(ctx, holes, first); err != nil {
			return err
		}
	}
	done := *f
	// A log may begin among expired segments. It then holds the first that is kept, and resume compares the two.
	overlaps := holes.At(done.count-2).GetExpired() && done.end.Index >= first
	if *f = (fetched{}); !joined || start != nil && !overlaps && !sameSeal(done.end, start) {
		// The index's own summaries may be the foreign ones, and the log has let go of all that they describe.
		l.update(func() { l.rebuildFrom = 0 })
		return errOtherHistory
	}
	// A restart goes on from the last one's file, and the archive may then be down.
	if err := l.fetchFile(ctx, l.FS, done.count-1); err != nil {
		return err
	}
	if err := l.changeHoles(func(own Holes) Holes { return Merged(slices.Concat(own, holes.Before(done.count))...) }); err != nil {
		return err
	}
	if err := l.dropRows(done.count); err != nil {
		return err
	}
	if err := l.resume(ctx, none); err != nil || !overlaps || l.open.number == done.count {
		return err
	}
	return errOtherHistory
}

// importRun takes the rows of one read, and reports whether they go on from those before.
func (l *Lane) importRun(ctx context.Context, holes Holes, first uint64) (joined bool, _ error) {
	f := l.fetched
	from := holes.Skip(f.count)
	rows, err := l.Archive.ReadRows(ctx, l.Lane, from)
	if err != nil {
		return false, err
	}
	for number, until := from, min(holes.wholeUntil(from), from+uint64(len(rows))/RowBytes); number < until && f.end.Index+1 < first; number++ {
		summary, err := ReadSummary(rows[(number-from)*RowBytes:][:RowBytes], l.Lane, number)
		if err != nil {
			return false, fmt.Errorf("archived segment %d: %w", number, err)
		} else if number == f.count && !sameSeal(f.end, summary.Start) {
			return false, nil
		}
		f.count, f.end = number+1, summary.End
	}
	// The log shares the disk, and one of its syncs would otherwise wait for all the rows.
	if _, err = l.rows.WriteAt(rows[:(f.count-from)*RowBytes], int64(from)*RowBytes); err == nil && len(rows) > readBytes {
		err = l.rows.Sync()
	}
	if err == nil {
		l.fetched = f
		l.imported.Add(f.count - from)
	}
	return true, err
}

// provenName is that of a file which is there during an import. It says how many rows came before, and a restart keeps only those.
func (l *Lane) provenName() string { return fmt.Sprintf("lane-%d/proven", l.Lane) }

func (l *Lane) provenRows() uint64 {
	data, err := disk.ReadChecked(l.FS, l.provenName())
	if errors.Is(err, fs.ErrNotExist) {
		return none
	}
	count, _ := binary.Uvarint(data) // 0 if it is damaged
	return count
}

// dropRows keeps only the first count, which are proven, unless an import is to go on after them.
func (l *Lane) dropRows(count uint64) error {
	if l.fetched.end != nil && l.fetched.after == count {
		return nil
	}
	l.fetched = fetched{}
	if err := l.rows.Truncate(int64(count) * RowBytes); err != nil || l.provenRows() == none {
		return err
	}
	return errors.Join(l.rows.Sync(), l.FS.Remove(l.provenName()), l.FS.SyncDir(path.Dir(l.provenName())))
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
	if err := l.checkKept(own.Number); err != nil {
		return err
	}
	archived, err := l.Archive.Summary(ctx, l.Lane, own.Number)
	if err != nil || sameSeal(archived.End, own.End) {
		return err
	}
	if archived, err = l.archivedSummary(ctx, own.Number); err == nil && !sameSeal(archived.End, own.End) {
		return errOtherHistory
	}
	return err
}

// archivedSummary reads a segment's summary afresh.
func (l *Lane) archivedSummary(ctx context.Context, number uint64) (*historypb.Summary, error) {
	row, err := l.Archive.ReadIndex(ctx, l.Lane, number, 0, RowBytes)
	if err != nil {
		return nil, err
	}
	summary, err := ReadSummary(row, l.Lane, number)
	if err != nil {
		return nil, fmt.Errorf("archived segment %d: %w", number, err)
	}
	return summary, nil
}

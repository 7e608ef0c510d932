package index

import (
	"context"
	"errors"
	"fmt"

	"github.com/reprise-grid/reprise/internal/history"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// Seed gives the index in another folder what it needs to go on after the first count segments, which are archived, without the archive.
func (l *Lane) Seed(ctx context.Context, files disk.FS, count uint64) error {
	if count == 0 {
		return nil
	}
	rows := make([]byte, count*RowBytes)
	if _, err := l.rows.ReadAt(rows, 0); err != nil {
		return err
	}
	if err := disk.WriteFile(files, l.rowsName(), rows); err != nil {
		return err
	}
	return l.fetchFile(ctx, files, count-1)
}

func (l *Lane) rowsName() string { return fmt.Sprintf("lane-%d/segments", l.Lane) }

// fetchFile copies a segment's index file from the archive. Damage is left to whoever reads that part of it.
func (l *Lane) fetchFile(ctx context.Context, files disk.FS, number uint64) error {
	s, err := l.readRow(number)
	if err != nil {
		return err
	}
	file, err := l.Archive.ReadIndex(ctx, l.Lane, number, 0, s.Cells.GetOffset()+s.Cells.GetSize())
	if errors.Is(err, history.ErrDamaged) {
		return nil
	} else if err != nil {
		return err
	}
	return disk.WriteFile(files, l.fileName(number), file)
}

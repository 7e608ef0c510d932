package index

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// Seed gives the index in another folder what it needs to go on after the first count segments, which are archived, without the archive.
func (l *Lane) Seed(ctx context.Context, files disk.FS, count uint64) error {
	if count == 0 {
		return nil
	}
	if holes := l.Holes().Before(count); len(holes) > 0 {
		if err := disk.WriteChecked(files, l.holesName(), model.Marshal(&historypb.Holes{Holes: holes})); err != nil {
			return err
		}
	}
	rows, err := files.Create(l.rowsName())
	if err != nil {
		return err
	}
	start := int64(min(l.First(), count)) * RowBytes
	_, err = io.CopyBuffer(io.NewOffsetWriter(rows, start), io.NewSectionReader(l.rows, start, int64(count)*RowBytes-start), make([]byte, readBytes))
	if err := errors.Join(err, rows.Sync(), rows.Close()); err != nil {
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

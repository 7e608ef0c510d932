package index

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/catalog/runs"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/slack"
)

const (
	// Segments are mapped once there are mappedAtLeast new ones, since that syncs the disk that the log is on.
	mappedAtLeast = 8
	mappedRows    = 1 << 17
	mapEvery      = time.Second
	// One write covers up to mappedSegments, which are read mappedAtOnce. A map that is farBehind looks for a copy first.
	mappedSegments, mappedAtOnce, farBehind = 4096, 8, 64
)

// presence is a table of the segments in which each cell has inputs or digests. Its mark is how many
// segments it covers, and a print of the last. It is only a shortcut: summaries answer for the rest.
type presence struct {
	mu sync.RWMutex
	// table is nil unless it is open, and known to describe this history.
	table *runs.Table
	// abandon ends the use of that table.
	abandon context.CancelCauseFunc
}

// presenceKey sorts a cell's segments from the oldest.
func presenceKey(cell model.CellID, segment uint64) runs.Key {
	return runs.Key{Table: uint64(cell), ID: ^segment}
}

func markAfter(s *historypb.Summary) runs.Mark {
	return runs.Mark{s.Number + 1, uint64(s.End.Time) ^ uint64(s.Cells.GetChecksum())}
}

func (l *Lane) presenceFolder() string { return fmt.Sprintf("cells-%d", l.Lane) }

// MapCells notes which segments hold each cell until the context ends, so that a job's age costs its readers nothing.
func (l *Lane) MapCells(ctx context.Context) {
	for ; ctx.Err() == nil; history.Sleep(ctx, retryAfter) {
		if err := l.keepMapping(ctx); errors.Is(err, runs.ErrDamaged) {
			l.Log.Warn("rebuilding the map of cells", "lane", l.Lane, "error", errors.Join(err, runs.Delete(l.FS, l.presenceFolder())))
		}
	}
}

func (l *Lane) keepMapping(ctx context.Context) error {
	table, err := runs.Open(l.FS, l.presenceFolder())
	if err != nil {
		return err
	}
	defer table.Close()
	ctx, abandon := context.WithCancelCause(ctx)
	defer abandon(nil)
	defer l.presence.use(nil, nil)
	var pace slack.Pace
	for looked := false; ctx.Err() == nil; pace.Rest(ctx) {
		if behind := l.Closed() > table.Mark()[0]+farBehind; !behind || l.Copies == nil {
			looked = false
		} else if !looked {
			if err := l.adoptMap(ctx, table); err != nil {
				return err
			}
			looked = true
		}
		mark := table.Mark()
		if mark[0] > l.First() {
			last, err := l.Summary(mark[0] - 1)
			if err != nil || last.Cells == nil {
				return err // The index has not got that far.
			}
			if markAfter(last) != mark {
				return fmt.Errorf("%w: it describes another history", runs.ErrDamaged)
			}
		}
		l.presence.use(table, abandon)
		if l.Closed() < mark[0]+mappedAtLeast {
			history.Sleep(ctx, history.UntilBeat(mapEvery))
		} else if err := l.mapMore(ctx, table); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

func (p *presence) use(table *runs.Table, abandon context.CancelCauseFunc) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.table, p.abandon = table, abandon
}

// adoptMap takes the latest copy that describes this history.
func (l *Lane) adoptMap(ctx context.Context, table *runs.Table) error {
	l.presence.use(nil, nil)
	return table.Adopt(ctx, l.Copies, l.Closed(), func(mark runs.Mark) (bool, error) {
		if mark[0] > l.Closed() {
			return false, nil
		}
		last, err := l.Summary(mark[0] - 1)
		return err == nil && markAfter(last) == mark, err
	})
}

// FreezeMap returns the map of cells once it lacks no more of the first so many segments than it may, or history.ErrBehind.
func (l *Lane) FreezeMap(_ context.Context, segments uint64) (*runs.Frozen, error) {
	l.presence.mu.RLock()
	defer l.presence.mu.RUnlock()
	if table := l.presence.table; table != nil && table.Mark()[0]+mappedAtLeast > segments {
		return table.Freeze()
	}
	return nil, history.ErrBehind
}

func (l *Lane) mapMore(ctx context.Context, table *runs.Table) error {
	var rows []runs.Row
	mark, holes := table.Mark(), l.Holes()
	for until := min(l.Closed(), holes.Skip(mark[0])+mappedSegments); holes.Skip(mark[0]) < until && len(rows) < mappedRows; {
		from := holes.Skip(mark[0])
		tables := make([][]byte, min(until, holes.wholeUntil(from), from+mappedAtOnce)-from)
		var reading errgroup.Group
		for i := range tables {
			reading.Go(func() error {
				s, err := l.segment(from + uint64(i))
				if err != nil || s.builder != nil {
					return cmp.Or(err, history.ErrBehind)
				}
				if tables[i], err = l.readSection(ctx, s.Summary, s.Cells); i == len(tables)-1 {
					mark = markAfter(s.Summary)
				}
				return l.repair(s.Number, err)
			})
		}
		if err := reading.Wait(); err != nil {
			return err
		}
		for i, cells := range tables {
			for row := range slices.Chunk(cells, cellRowBytes) {
				rows = append(rows, runs.Row{Key: presenceKey(model.CellID(binary.LittleEndian.Uint64(row)), from+uint64(i)), Value: row[cellIDBytes:]})
			}
		}
	}
	if err := table.Write(rows, mark); err != nil {
		return err
	}
	return table.TidyWithout(ctx, func(key runs.Key) bool { return ^key.ID < holes.Skip(0) })
}

// next returns the first segment from a given one that the table does not rule out for a cell.
func (p *presence) next(cell model.CellID, from uint64) (segment uint64, sure bool) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	if p.table == nil {
		return from, false
	}
	covered := p.table.Mark()[0]
	switch rows, err := p.table.Rows(presenceKey(cell, from), 1); {
	case err != nil:
		p.abandon(err)
		return from, false
	case len(rows) > 0:
		return ^rows[0].ID, true
	}
	return max(from, covered), false
}

// cellPlace is a segment that holds a cell.
type cellPlace struct {
	segment uint64
	// row is the cell's in that segment's table, less its id. It spares a reader the table, which grows with the lane's load. It may be empty.
	row []byte
}

// places yields the segments from a given one that hold a cell, for as long as the table can be read.
func (p *presence) places(cell model.CellID, from uint64) iter.Seq[cellPlace] {
	const rowsAtOnce = 256
	return func(yield func(cellPlace) bool) {
		for rows := p.rows(cell, from, rowsAtOnce); len(rows) > 0; rows = p.rows(cell, ^rows[len(rows)-1].ID+1, rowsAtOnce) {
			for _, row := range rows {
				if !yield(cellPlace{^row.ID, row.Value}) {
					return
				}
			}
		}
	}
}

func (p *presence) rows(cell model.CellID, from uint64, limit int) []runs.Row {
	p.mu.RLock()
	defer p.mu.RUnlock()
	if p.table == nil {
		return nil
	}
	rows, err := p.table.Rows(presenceKey(cell, from), limit)
	if err != nil {
		p.abandon(err)
	}
	return rows
}

// idleThrough returns the epoch, by some measure, through which the closed segments are known to
// hold nothing of a cell from a given one on. If none is, that is earlier than from.
func (l *Lane) idleThrough(ctx context.Context, cell model.CellID, reach Measure, from model.Epoch) (model.Epoch, error) {
	s, err := l.holding(ctx, reach, uint64(from))
	if err != nil {
		return 0, err
	}
	number, sure := l.presence.next(cell, s.Number)
	for s, err = l.segment(min(number, l.Closed(), l.Holes().wholeUntil(s.Number))); err == nil && !sure && s.builder == nil && !mayHold(s.Jobs, cell.Job()); {
		s, err = l.segment(s.Number + 1)
	}
	if err != nil {
		return 0, err
	}
	return model.Epoch(reach(s.Start)), nil
}

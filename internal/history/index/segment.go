package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"sort"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// segment is a reader's view of one segment.
type segment struct {
	*historypb.Summary
	lane *Lane
	// builder is set if the segment was open when the view was taken.
	builder *builder
}

// Closed returns how many segments are closed.
func (l *Lane) Closed() uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.open.number
}

// Summary describes a segment.
func (l *Lane) Summary(number uint64) (*historypb.Summary, error) {
	s, err := l.segment(number)
	return s.Summary, err
}

// File returns the whole index of a closed segment that the log still holds.
func (l *Lane) File(number uint64) ([]byte, error) {
	summary, err := l.Summary(number)
	if err != nil {
		return nil, err
	}
	file, err := disk.ReadFile(l.FS, l.fileName(number))
	if err != nil || !Intact(file, summary) {
		return nil, l.repair(number, errDamaged)
	}
	return file, nil
}

// Evict deletes the index files of the first count segments, which are in the archive. It spares that of
// the last closed one, from which the index goes on after a restart, even if the archive is then down or damaged.
func (l *Lane) Evict(count uint64) error {
	kept := l.fileName(min(count, max(l.Closed(), 1)-1))
	names, err := l.FS.List(path.Dir(kept))
	for _, name := range names {
		if name = path.Join(path.Dir(kept), name); name < kept {
			err = errors.Join(err, l.FS.Remove(name))
		}
	}
	return err
}

// ResumeIndex returns the oldest entry that a shard needs to recover from its latest checkpoint.
func (l *Lane) ResumeIndex() uint64 { return ResumeIndex(l.Lasting()) }

func (l *Lane) segment(number uint64) (segment, error) {
	l.mu.RLock()
	s, open := segment{lane: l}, l.open.number
	if number == open {
		s.Summary, s.builder = l.open.summary(), l.open
	}
	l.mu.RUnlock()
	var err error
	switch {
	case number > open:
		err = history.ErrBehind
	case number < open:
		if h := l.Holes().At(number); h != nil {
			s.Summary, err = l.standIn(h, number)
		} else if s.Summary, _ = l.summaries.Get(number); s.Summary == nil {
			if s.Summary, err = l.readRow(number); err == nil {
				l.summaries.Add(number, s.Summary)
			}
		}
	}
	return s, l.repair(number, err)
}

func (l *Lane) readRow(number uint64) (*historypb.Summary, error) {
	if summary := l.unfiledSummary(number); summary != nil {
		return summary, nil
	}
	row, err := l.readRows(number, 1)
	if err != nil {
		return nil, err
	}
	return ReadSummary(row, l.Lane, number)
}

func (l *Lane) readRows(from, count uint64) ([]byte, error) {
	rows := make([]byte, count*RowBytes)
	if _, err := l.rows.ReadAt(rows, int64(from)*RowBytes); errors.Is(err, fs.ErrClosed) {
		return nil, fmt.Errorf("%w: it has stopped", history.ErrBehind)
	} else if err != nil {
		return nil, errDamaged
	}
	return rows, nil
}

// Outruns reports whether the files of a lane's index, which nothing has open, have a segment that ends after an entry.
func Outruns(files disk.FS, lane model.LaneID, entry uint64) bool {
	l := &Lane{Config: Config{Lane: lane}}
	var err error
	if l.rows, err = files.Open(l.rowsName()); err != nil {
		return false
	}
	defer l.rows.Close()
	size, _ := l.rows.Size() // What cannot be read is built again.
	for count := uint64(size) / RowBytes; count > 0; count-- {
		if last, err := l.readRow(count - 1); err == nil {
			return last.End.Index > entry
		}
	}
	return false
}

// Rows returns those of some closed segments. One that is gone has zeros.
func (l *Lane) Rows(from, count uint64) ([]byte, error) {
	return l.scanRows(from, count, func(*historypb.Summary) {})
}

// scanRows is Rows, and visits those that are not gone.
func (l *Lane) scanRows(from, count uint64, visit func(*historypb.Summary)) ([]byte, error) {
	if from+count > l.Closed() {
		return nil, history.ErrBehind
	}
	rows, err := l.readRows(from, count)
	if err != nil {
		return nil, l.repair(from, err)
	}
	holes := l.Holes()
	for i := range count {
		if row := rows[i*RowBytes:][:RowBytes]; holes.At(from+i) != nil {
			clear(row)
		} else if summary, err := ReadSummary(row, l.Lane, from+i); err != nil {
			return nil, l.repair(from+i, err)
		} else {
			visit(summary)
		}
	}
	return rows, nil
}

func (l *Lane) find(reach Measure, want uint64) (segment, error) {
	closed := l.Closed()
	last, err := l.segment(closed)
	if err != nil || reach(last.Start) < want {
		return last, err
	}
	number := sort.Search(int(closed), func(number int) bool {
		s, failure := l.segment(uint64(number))
		if failure != nil {
			err = failure
		}
		return failure != nil || reach(s.End) >= want
	})
	if err != nil {
		return segment{}, err
	}
	return l.segment(uint64(number))
}

// Find describes the first segment that ends with reach at want or beyond, or else the open one.
func (l *Lane) Find(reach Measure, want uint64) (*historypb.Summary, error) {
	s, err := l.find(reach, want)
	return s.Summary, err
}

// holding returns the segment in which reach gets to want, and waits for that if need be.
func (l *Lane) holding(ctx context.Context, reach Measure, want uint64) (segment, error) {
	if _, err := l.Await(ctx, reach, want); err != nil {
		return segment{}, err
	}
	s, err := l.find(reach, want)
	if err == nil && reach(s.End) < want {
		err = history.ErrBehind
	}
	return s, err
}

// readSection reads part of a closed segment's index, from this node or from the archive.
func (l *Lane) readSection(ctx context.Context, s *historypb.Summary, section *historypb.Section) ([]byte, error) {
	if err := l.checkKept(s.Number); err != nil {
		return nil, err
	}
	data := make([]byte, section.GetSize())
	if file, err := l.FS.Open(l.fileName(s.Number)); err == nil {
		_, err = file.ReadAt(data, int64(section.GetOffset()))
		file.Close()
		if err == nil && Checksum(data) == section.GetChecksum() {
			return data, nil
		}
	}
	if len(data) == 0 {
		return nil, nil
	}
	if first := l.Journal.First(l.Lane); s.Start.Index+1 >= first {
		return nil, errDamaged
	} else if l.Archive == nil {
		return nil, unsetArchive(first) // Building the index again would only lose the rest of it.
	} else if err := l.matchArchive(ctx, s); err != nil {
		return nil, err
	}
	data, err := l.Archive.ReadIndex(ctx, l.Lane, s.Number, section.GetOffset(), section.GetSize())
	if err == nil && Checksum(data) != section.GetChecksum() {
		err = cmp.Or(l.Archive.Foreign(ctx),
			fmt.Errorf("the archive's index of lane %d, segment %d %w; restore that object from a backup", l.Lane, s.Number, history.ErrDamaged))
	}
	return data, err
}

func (l *Lane) readMessage(ctx context.Context, s *historypb.Summary, section *historypb.Section, into proto.Message) error {
	data, err := l.readSection(ctx, s, section)
	if err != nil {
		return err
	}
	return proto.Unmarshal(data, into)
}

// timeline may reach further than the view's End.
func (s segment) timeline(ctx context.Context) (*historypb.Timeline, error) {
	l := s.lane
	if s.builder != nil {
		l.mu.RLock()
		defer l.mu.RUnlock()
		t := s.builder.timeline
		return &historypb.Timeline{
			Seals: t.Seals, SealEntries: t.SealEntries, DigestEntries: t.DigestEntries,
			DigestEpochs: t.DigestEpochs, Hashes: t.Hashes, Checkpoints: t.Checkpoints,
		}, nil
	}
	t, cached := l.timelines.Get(s.Number)
	if !cached {
		data, err := l.readSection(ctx, s.Summary, s.Timeline)
		if err == nil {
			t, err = decodeTimeline(data)
		}
		if err != nil {
			return nil, l.repair(s.Number, err)
		}
		l.timelines.Add(s.Number, t)
	}
	return t, nil
}

// decodeTimeline does not copy the seals, which come first, since a busy lane has thousands in each segment.
func decodeTimeline(data []byte) (*historypb.Timeline, error) {
	const sealTag = 1<<3 | byte(protowire.BytesType)
	var seals [][]byte
	for len(data) > 0 && data[0] == sealTag {
		seal, size := protowire.ConsumeBytes(data[1:])
		if size < 0 {
			return nil, protowire.ParseError(size)
		}
		if seals == nil {
			seals = make([][]byte, 0, len(data)/(1+size)+1)
		}
		seals, data = append(seals, slices.Clip(seal)), data[1+size:]
	}
	t := &historypb.Timeline{Seals: seals}
	return t, proto.UnmarshalOptions{Merge: true}.Unmarshal(data, t)
}

// cell may reach further than the view's End. at may be any place of the cell, or none.
func (s segment) cell(ctx context.Context, id model.CellID, at cellPlace) (cellIndex, error) {
	l := s.lane
	if s.builder != nil {
		l.mu.RLock()
		defer l.mu.RUnlock()
		if c := s.builder.cells[id]; c != nil {
			return *c, nil
		}
		return cellIndex{}, nil
	}
	if at.segment == s.Number && len(at.row) == cellRowBytes-cellIDBytes {
		section, entriesBytes := readCellRow(at.row)
		return s.readCell(ctx, section, entriesBytes)
	}
	if !mayHold(s.Jobs, id.Job()) {
		return cellIndex{}, nil
	}
	table, cached := l.tables.Get(s.Number)
	if !cached {
		var err error
		if table, err = l.readSection(ctx, s.Summary, s.Cells); err != nil {
			return cellIndex{}, l.repair(s.Number, err)
		}
		l.tables.Add(s.Number, table)
	}
	section, entriesBytes := findCell(table, id)
	if section == nil {
		return cellIndex{}, nil
	}
	return s.readCell(ctx, section, entriesBytes)
}

func (s segment) readCell(ctx context.Context, section *historypb.Section, entriesBytes int) (cellIndex, error) {
	data, err := s.lane.readSection(ctx, s.Summary, section)
	if err != nil {
		return cellIndex{}, s.lane.repair(s.Number, err)
	}
	return cellIndex{entries: data[:entriesBytes], digests: data[entriesBytes:]}, nil
}

// EachEntry visits the entries from lo up to but not including hi, wherever they lie.
func (l *Lane) EachEntry(ctx context.Context, lo, hi uint64, visit func(index uint64, entry []byte) error) error {
	for lo < hi {
		entries, err := l.readEntries(ctx, lo, hi)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if err := visit(lo, entry); err != nil {
				return err
			}
			lo++
		}
	}
	return nil
}

func (l *Lane) readEntries(ctx context.Context, lo, hi uint64) ([][]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	entries, err := l.Journal.Entries(l.Lane, lo, hi, readBytes)
	if err == nil && len(entries) == 0 {
		err = history.ErrBehind
	}
	if err == nil || l.Archive == nil || lo >= l.Journal.First(l.Lane) {
		return entries, err
	}
	s, err := l.holding(ctx, (*historypb.Position).GetIndex, lo)
	if err == nil {
		err = l.matchArchive(ctx, s.Summary)
	}
	if err != nil {
		return nil, err
	}
	return l.Archive.ReadEntries(ctx, l.Lane, s.Number, lo, min(hi, s.End.Index+1))
}

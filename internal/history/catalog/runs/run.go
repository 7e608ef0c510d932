package runs

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"sort"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// blockBytes is the size at which a block is closed, and so about what one look-up reads.
const blockBytes = 16 << 10

// Key names a value. Keys sort by table, and within one from the highest id to the lowest.
type Key struct{ Table, ID uint64 }

// Compare orders keys.
func (k Key) Compare(other Key) int {
	if k.Table != other.Table {
		return cmp.Compare(k.Table, other.Table)
	}
	return cmp.Compare(other.ID, k.ID)
}

// Row is a key and its value.
type Row struct {
	Key
	Value []byte
}

// extent is a range of a file, and the checksum of its bytes.
type extent struct{ Offset, Size, Sum uint64 }

// block is a range of rows, each a key and a value with its length.
type block struct {
	Last Key
	At   extent
}

// listing is what the manifest says of a run.
type listing struct {
	Number uint64
	Blocks extent
}

// run is a file that never changes: blocks of sorted rows, and then the list of those blocks.
type run struct {
	listing
	file   disk.File
	blocks []block
	// tables is nil if the run was found on the disk, or is very large.
	tables *filter
	// pins counts those who hold the file open, besides the first.
	pins atomic.Int32
}

func (r *run) release() error {
	if r.pins.Add(-1) >= 0 {
		return nil
	}
	return r.file.Close()
}

var order = binary.LittleEndian

func (r *run) read(e extent) ([]byte, error) {
	data := make([]byte, e.Size)
	if _, err := r.file.ReadAt(data, int64(e.Offset)); err != nil {
		return nil, fmt.Errorf("%w: run %d: %w", ErrDamaged, r.Number, err)
	}
	if xxhash.Sum64(data) != e.Sum {
		return nil, fmt.Errorf("%w: run %d fails its checksum at byte %d", ErrDamaged, r.Number, e.Offset)
	}
	return data, nil
}

func openRun(fs disk.FS, name string, listed listing) (*run, error) {
	file, err := fs.Open(name)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	r := &run{listing: listed, file: file}
	data, err := r.read(listed.Blocks)
	if err == nil {
		r.blocks, err = decodeAll[block](data)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return r, nil
}

func decodeAll[T any](data []byte) ([]T, error) {
	all := make([]T, len(data)/binary.Size(new(T)))
	_, err := binary.Decode(data, order, all)
	return all, err
}

// writeRun stores one or more sorted rows durably.
func writeRun(fs disk.FS, name string, number uint64, rows iter.Seq2[Row, error]) (_ *run, err error) {
	file, err := fs.Create(name)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, file.Close(), fs.Remove(name))
		}
	}()
	r := &run{listing: listing{Number: number}, file: file}
	var (
		data   []byte
		last   Key
		size   uint64
		tables []uint64
	)
	write := func() (extent, error) {
		e := extent{Offset: size, Size: uint64(len(data)), Sum: xxhash.Sum64(data)}
		_, err := file.WriteAt(data, int64(size))
		data, size = data[:0], size+e.Size
		return e, err
	}
	endBlock := func() error {
		e, err := write()
		r.blocks = append(r.blocks, block{last, e})
		return err
	}
	for row, err := range rows {
		if err == nil && len(data) >= blockBytes {
			err = endBlock()
		}
		if err != nil {
			return nil, err
		}
		if (len(tables) == 0 || row.Table != last.Table) && len(tables) <= maxFiltered {
			tables = append(tables, row.Table)
		}
		data, last = protowire.AppendBytes(order.AppendUint64(order.AppendUint64(data, row.Table), row.ID), row.Value), row.Key
	}
	if err := endBlock(); err != nil {
		return nil, err
	}
	if data, err = binary.Append(data, order, r.blocks); err != nil {
		return nil, err
	}
	if r.Blocks, err = write(); err != nil {
		return nil, err
	}
	if len(tables) <= maxFiltered {
		r.tables = newFilter(tables)
	}
	return r, file.Sync()
}

// cursor walks a run. Its row counts only while valid is set.
type cursor struct {
	run   *run
	next  int
	rest  []byte
	row   Row
	valid bool
}

// seek returns a cursor at the first row that is not before a key.
func (r *run) seek(from Key) (*cursor, error) {
	c := &cursor{run: r, next: sort.Search(len(r.blocks), func(i int) bool { return r.blocks[i].Last.Compare(from) >= 0 })}
	err := c.advance()
	for err == nil && c.valid && c.row.Compare(from) < 0 {
		err = c.advance()
	}
	return c, err
}

func (c *cursor) advance() (err error) {
	if len(c.rest) == 0 && c.next < len(c.run.blocks) {
		c.rest, err = c.run.read(c.run.blocks[c.next].At)
		c.next++
	}
	if c.valid = len(c.rest) > 0; c.valid {
		const keyBytes = 16
		value, size := protowire.ConsumeBytes(c.rest[keyBytes:])
		c.row, c.rest = Row{Key{order.Uint64(c.rest), order.Uint64(c.rest[8:])}, value}, c.rest[keyBytes+size:]
	}
	return err
}

// merge yields the rows of some runs from a key on. Of rows with one key, that of the last run counts.
func merge(runs []*run, from Key) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		cursors := make([]*cursor, len(runs))
		var err error
		for i := 0; i < len(runs) && err == nil; i++ {
			cursors[i], err = runs[i].seek(from)
		}
		for err == nil {
			var first *cursor
			for _, c := range cursors {
				if c.valid && (first == nil || c.row.Compare(first.row.Key) <= 0) {
					first = c
				}
			}
			if first == nil || !yield(first.row, nil) {
				return
			}
			done := first.row.Key
			for _, c := range cursors {
				if err == nil && c.valid && c.row.Key == done {
					err = c.advance()
				}
			}
		}
		yield(Row{}, err)
	}
}

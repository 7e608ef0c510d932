// Package runs is a sorted table on disk that gives the right answer or ErrDamaged, whatever happens to its files.
//
// Each write adds a file of sorted rows, a run, and small runs are merged into larger ones. A checksummed
// manifest holds the checksum of each run's list of blocks, and that list holds those of the blocks. No byte
// is parsed before it has been checked, so damage can neither change a row, nor hide one, nor bring back an old one.
package runs

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"path"
	"slices"
	"sync"

	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// manifestFile is named after the format, so a build that reads another finds an empty table.
const manifestFile = "manifest-1"

// ErrDamaged marks a table that has to be deleted and filled again.
var ErrDamaged = errors.New("a file is damaged")

// Mark says what the rows are complete through. Its meaning is the caller's.
type Mark [2]uint64

// Table is an open table. One goroutine may write and tidy while any others read.
type Table struct {
	fs  disk.FS
	dir string
	// lastNumber is that of the latest run that was begun.
	lastNumber uint64

	mu   sync.RWMutex
	mark Mark
	// runs are in the order of their age, oldest first.
	runs []*run
}

// Open opens the table in a folder, which is empty if there is none.
func Open(fsys disk.FS, dir string) (*Table, error) {
	t := &Table{fs: fsys, dir: dir}
	if err := t.load(); err != nil {
		return nil, errors.Join(err, t.Close())
	}
	t.removeUnlisted()
	return t, nil
}

func (t *Table) load() error {
	manifest, err := disk.ReadChecked(t.fs, path.Join(t.dir, manifestFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var (
		size   int
		listed []listing
	)
	if err == nil {
		size, err = binary.Decode(manifest, order, &t.mark)
	}
	if err == nil {
		listed, err = decodeAll[listing](manifest[size:])
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	for _, l := range listed {
		r, err := openRun(t.fs, t.runFile(l.Number), l)
		if err != nil {
			return err
		}
		t.runs, t.lastNumber = append(t.runs, r), max(t.lastNumber, l.Number)
	}
	return nil
}

// Delete removes the table in a folder. It must not be open.
func Delete(fsys disk.FS, dir string) error {
	names, err := fsys.List(dir)
	for _, name := range names {
		err = errors.Join(err, fsys.Remove(path.Join(dir, name)))
	}
	return err
}

// Close releases the files.
func (t *Table) Close() (err error) {
	for _, r := range t.runs {
		err = errors.Join(err, r.release())
	}
	return err
}

// Pin returns the table as it is now, only to be read and then closed. It outlasts writes, merges and Close.
func (t *Table) Pin() *Table {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, r := range t.runs {
		r.pins.Add(1)
	}
	return &Table{mark: t.mark, runs: t.runs}
}

func (t *Table) runFile(number uint64) string { return fmt.Sprintf("%s/%012d.run", t.dir, number) }

// removeUnlisted frees space. What it fails to remove is tried again the next time.
func (t *Table) removeUnlisted() {
	names, _ := t.fs.List(t.dir)
	for _, name := range names {
		file := path.Join(t.dir, name)
		if name != manifestFile && !slices.ContainsFunc(t.runs, func(r *run) bool { return t.runFile(r.Number) == file }) {
			_ = t.fs.Remove(file)
		}
	}
}

// Mark returns that of the last write.
func (t *Table) Mark() Mark {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.mark
}

// Get returns a key's value, or nil.
func (t *Table) Get(key Key) ([]byte, error) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, r := range slices.Backward(t.runs) {
		if !r.tables.mayHave(key.Table) {
			continue
		}
		if c, err := r.seek(key); err != nil || c.valid && c.row.Key == key {
			return c.row.Value, err
		}
	}
	return nil, nil
}

// Rows returns up to limit rows of a key's table, from that key on.
func (t *Table) Rows(from Key, limit int) ([]Row, error) { return t.rows(from, 0, limit) }

// Between returns the rows of a key's table from that key down to an id.
func (t *Table) Between(from Key, low uint64) ([]Row, error) { return t.rows(from, low, -1) }

func (t *Table) rows(from Key, low uint64, limit int) (rows []Row, _ error) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	var having []*run
	for _, r := range t.runs {
		if r.tables.mayHave(from.Table) {
			having = append(having, r)
		}
	}
	if len(having) == 0 {
		return nil, nil
	}
	for row, err := range merge(having, from) {
		if err != nil || row.Table != from.Table || row.ID < low || len(rows) == limit {
			return rows, err
		}
		rows = append(rows, row)
	}
	return rows, nil
}

// Write adds or replaces rows, whose keys must differ, and sets the mark: all of it or none.
func (t *Table) Write(rows []Row, mark Mark) error {
	if len(rows) == 0 {
		return t.commit(t.runs, mark)
	}
	slices.SortFunc(rows, func(a, b Row) int { return a.Compare(b.Key) })
	return t.replace(len(t.runs), mark, func(yield func(Row, error) bool) {
		for i := 0; i < len(rows) && yield(rows[i], nil); i++ {
		}
	})
}

// Tidy merges the newest runs until each is larger than all later ones together, so that there are few.
func (t *Table) Tidy(ctx context.Context) error {
	return t.TidyWithout(ctx, func(Key) bool { return false })
}

// TidyWithout is Tidy, and leaves some rows out of what it merges.
func (t *Table) TidyWithout(ctx context.Context, gone func(Key) bool) error {
	from, later := len(t.runs), uint64(0)
	for i, r := range slices.Backward(t.runs) {
		if r.Blocks.Offset <= later {
			from = i
		}
		later += r.Blocks.Offset
	}
	if from == len(t.runs) {
		return nil
	}
	return t.replace(from, t.mark, func(yield func(Row, error) bool) {
		for row, err := range merge(t.runs[from:], Key{ID: ^uint64(0)}) {
			if err = errors.Join(err, ctx.Err()); (err != nil || !gone(row.Key)) && !yield(row, err) {
				return
			}
		}
	})
}

// replace puts a run of those rows in the place of all but the first keep runs.
func (t *Table) replace(keep int, mark Mark, rows iter.Seq2[Row, error]) error {
	t.lastNumber++
	added, err := writeRun(t.fs, t.runFile(t.lastNumber), t.lastNumber, rows)
	if err != nil {
		return err
	}
	replaced := t.runs[keep:]
	if err := t.commit(append(t.runs[:keep:keep], added), mark); err != nil {
		return errors.Join(err, added.file.Close())
	}
	for _, r := range replaced {
		err = errors.Join(err, r.release())
	}
	t.removeUnlisted()
	return err
}

func (t *Table) commit(runs []*run, mark Mark) error {
	listed := make([]listing, len(runs))
	for i, r := range runs {
		listed[i] = r.listing
	}
	manifest, err := binary.Append(order.AppendUint64(order.AppendUint64(nil, mark[0]), mark[1]), order, listed)
	if err == nil {
		err = disk.WriteChecked(t.fs, path.Join(t.dir, manifestFile), manifest)
	}
	if err == nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.runs, t.mark = runs, mark
	}
	return err
}

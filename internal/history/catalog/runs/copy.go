package runs

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/reprise-grid/reprise/internal/gen/historypb"
)

const (
	copyFormat = 1
	// After that many copies have been passed over, Adopt takes ever longer steps.
	triedInTurn = 64
)

// Shelf holds copies of a table.
type Shelf interface {
	// Latest returns the copy that covers the most segments, up to a limit, or nil.
	Latest(ctx context.Context, most uint64) (*historypb.TableCopy, error)
	// Spare returns the copy to take if no other will do, or nil.
	Spare(ctx context.Context) (*historypb.TableCopy, error)
	// ReadRun fails with ErrDamaged if the run is missing.
	ReadRun(ctx context.Context, run *historypb.TableRun, to io.Writer) error
}

// Frozen is a table as it was at one time. It can be read while the table changes.
type Frozen struct {
	// Copy lacks the count of segments.
	Copy *historypb.TableCopy
	held Table
}

// Freeze returns the table as it is now.
func (t *Table) Freeze() (*Frozen, error) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	f := &Frozen{Copy: &historypb.TableCopy{Format: copyFormat, Mark: slices.Clone(t.mark[:])}}
	for _, r := range t.runs {
		file, err := t.fs.Open(t.runFile(r.Number))
		if err != nil {
			return nil, errors.Join(err, f.Close())
		}
		f.held.runs = append(f.held.runs, &run{listing: r.listing, file: file, blocks: r.blocks})
		f.Copy.Runs = append(f.Copy.Runs, &historypb.TableRun{Offset: r.Blocks.Offset, Size: r.Blocks.Size, Checksum: r.Blocks.Sum})
	}
	return f, nil
}

// WriteRun writes the file of one of the copy's runs, and no byte that fails its checksum.
func (f *Frozen) WriteRun(at int, to io.Writer) error { return f.held.runs[at].writeTo(to) }

// Close releases the files.
func (f *Frozen) Close() error { return f.held.Close() }

func (r *run) writeTo(to io.Writer) error {
	for _, b := range append(slices.Clip(r.blocks), block{At: r.Blocks}) {
		data, err := r.read(b.At)
		if err == nil {
			_, err = to.Write(data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Adopt replaces the table with the latest sound copy that covers at most so many segments, and whose mark fits. It leaves
// the table as it is if none is ahead of it, by the first word of the mark. Nothing may read the table meanwhile.
func (t *Table) Adopt(ctx context.Context, shelf Shelf, most uint64, fits func(Mark) (bool, error)) error {
	defer t.removeUnlisted()
	tried := 0
	try := func(found *historypb.TableCopy) (done bool, _ error) {
		if found.GetFormat() != copyFormat || len(found.Mark) != len(t.mark) {
			return false, nil
		} else if found.Mark[0] <= t.mark[0] {
			return true, nil
		} else if fit, err := fits(Mark(found.Mark)); err != nil || !fit {
			return false, err
		} else if err := t.fetch(ctx, shelf, found); !errors.Is(err, ErrDamaged) {
			return true, err
		}
		tried = triedInTurn // Its neighbours share most of its runs.
		return false, nil
	}
	for step := uint64(1); ; tried++ {
		found, err := shelf.Latest(ctx, most)
		if err != nil {
			return err
		}
		done, err := try(found)
		if err != nil || done && tried == 0 {
			return err
		} else if done || found.GetSegments() < step {
			break
		}
		if most = found.Segments - step; tried >= triedInTurn {
			step *= 4
		}
	}
	spare, err := shelf.Spare(ctx)
	if err == nil {
		_, err = try(spare)
	}
	return err
}

func (t *Table) fetch(ctx context.Context, shelf Shelf, found *historypb.TableCopy) (err error) {
	var unused Table
	defer func() { err = errors.Join(err, unused.Close()) }()
	for _, wanted := range found.Runs {
		t.lastNumber++
		file, err := t.fs.Create(t.runFile(t.lastNumber))
		if err != nil {
			return err
		}
		if err := errors.Join(shelf.ReadRun(ctx, wanted, io.NewOffsetWriter(file, 0)), file.Sync(), file.Close()); err != nil {
			return err
		}
		r, err := openRun(t.fs, t.runFile(t.lastNumber), listing{t.lastNumber, extent{wanted.Offset, wanted.Size, wanted.Checksum}})
		if err != nil {
			return err
		}
		unused.runs = append(unused.runs, r)
		if err := r.writeTo(io.Discard); err != nil {
			return err
		}
	}
	replaced := t.runs
	if err = t.commit(unused.runs, Mark(found.Mark)); err == nil {
		unused.runs = replaced
	}
	return err
}

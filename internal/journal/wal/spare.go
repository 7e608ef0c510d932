package wal

import (
	"errors"
	"io/fs"
	"path"

	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// A sync that grows a file must commit the file system's own journal, and waits for all else in that.
// One over blocks that were written before need not. So the next segment is filled with zeros
// while this one is written. That writes each byte twice, which pays only while batches are small.
const (
	smallBatchBytes = 64 << 10
	// fillsPerSegment pieces of zeros are each synced, so that none holds up the disk for long.
	fillsPerSegment = 256
)

var spareName = path.Join(Dir, ".spare")

// spare is the writer's view of that file.
type spare struct {
	size int
	// filling says that the filler has the file, and failed that it is given up until the next segment.
	filling, failed bool
	// usualBatch is a running mean of the bytes that one sync covers.
	usualBatch int
}

// zeroing asks for zeros in a range of the spare file, and comes back with the outcome.
type zeroing struct {
	from, to int
	failed   bool
}

// nextFill returns the piece that is due, if any. The spare runs a quarter ahead, to be ready in time.
func (l *Log) nextFill() (next zeroing, due bool) {
	s, segment := &l.spare, l.options.SegmentBytes
	next = zeroing{from: s.size, to: s.size + max(segment/fillsPerSegment, min(segment, 4096))}
	due = !s.filling && !s.failed && s.usualBatch <= smallBatchBytes && l.Writable() && s.size < segment && next.to <= l.size+l.size/4
	s.filling = s.filling || due
	return next, due
}

func (s *spare) filled(f zeroing) {
	if s.size, s.filling, s.failed = f.to, false, f.failed; f.failed {
		s.size = 0
	}
}

// createSegment returns a new file that begins with data, not yet synced. On an error it leaves none behind.
func (l *Log) createSegment(name string, data []byte) (disk.File, error) {
	s := &l.spare
	if s.failed = false; s.filling || s.size == 0 {
		return createFile(l.fs, name, data)
	}
	s.size = 0
	if l.fs.Rename(spareName, name) != nil {
		return createFile(l.fs, name, data)
	}
	return beginFile(l.fs, l.fs.Open, name, data)
}

// filler is the actor at PortLogSpare.
type filler struct {
	env   actor.Env
	fs    disk.FS
	zeros []byte
}

func (f *filler) Receive(from actor.Addr, msg any) {
	if m, ok := msg.(zeroing); ok {
		if m.failed = f.write(m) != nil; m.failed {
			_ = f.fs.Remove(spareName) // the log does without
		}
		f.env.Send(from, m)
	}
}

func (*filler) Flush() {}

func (f *filler) write(m zeroing) error {
	open := f.fs.Open
	if m.from == 0 {
		// What an earlier run left may hold records, if a power cut undid its renaming. Truncating it
		// could harm a segment, as the power cut may also have left the file under both names.
		if err := f.fs.Remove(spareName); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		open = f.fs.Create
	}
	file, err := open(spareName)
	if err != nil {
		return err
	}
	if len(f.zeros) < m.to-m.from {
		f.zeros = make([]byte, m.to-m.from)
	}
	if _, err = file.WriteAt(f.zeros[:m.to-m.from], int64(m.from)); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

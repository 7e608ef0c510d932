package wal

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// failingReads fails those that touch a range of the files with some suffix.
type failingReads struct {
	disk.FS
	suffix   string
	from, to int64
	err      error
}

type failingFile struct {
	disk.File
	fault failingReads
}

func (f failingReads) Open(name string) (disk.File, error) {
	file, err := f.FS.Open(name)
	if err == nil && strings.HasSuffix(name, f.suffix) {
		file = failingFile{file, f}
	}
	return file, err
}

func (f failingFile) ReadAt(p []byte, offset int64) (int, error) {
	if offset >= f.fault.to || offset+int64(len(p)) <= f.fault.from {
		return f.File.ReadAt(p, offset)
	}
	n, _ := f.File.ReadAt(p[:max(f.fault.from-offset, 0)], offset)
	return n, f.fault.err
}

func TestOnlyLastingDamageCostsALaneItsEntries(t *testing.T) {
	const all = 1 << 30
	for name, test := range map[string]struct {
		fault failingReads
		opens bool
	}{
		"no memory for a snapshot":   {failingReads{suffix: ".snapshot", to: all, err: syscall.ENOMEM}, false},
		"a snapshot's device fails":  {failingReads{suffix: ".snapshot", to: all, err: syscall.EIO}, false},
		"a segment's device fails":   {failingReads{suffix: ".log", to: all, err: syscall.EIO}, false},
		"a bad sector in a snapshot": {failingReads{suffix: ".snapshot", from: 5000, to: 5001, err: syscall.EIO}, true},
		"a bad sector in a segment":  {failingReads{suffix: ".log", from: 5000, to: 5001, err: syscall.EIO}, true},
	} {
		t.Run(name, func(t *testing.T) {
			test.fault.FS = disk.NewMem(1)
			log, data := open(t, test.fault.FS.(*disk.Mem)), []byte(strings.Repeat("x", 3*sectorBytes))
			if err := log.Seed(&Write{
				Lane: 1, Snapshot: &Snapshot{Index: 5, Term: 1, Members: &journalpb.Members{Voters: []uint32{1}}, Data: data},
				Entries: []Entry{{Index: 6, Term: 1, Data: data}}, State: &State{Term: 1, Commit: 6},
			}); err != nil {
				t.Fatal(err)
			}
			reopened, err := Open(test.fault, Options{})
			switch {
			case !test.opens && !errors.Is(err, test.fault.err):
				t.Fatalf("the start went on, or gave another cause: %v", err)
			case test.opens && err != nil:
				t.Fatal(err)
			case test.opens && !reopened.State(1).Damaged:
				t.Fatal("the lane is not marked as damaged")
			}
		})
	}
}

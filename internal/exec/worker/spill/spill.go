// Package spill gives a worker files for what does not fit in its memory.
//
// All that they hold can be recomputed, so they are never synced. They have no names: the system frees
// one when the collector has closed it, or when the process ends. Their checksums stay in memory.
package spill

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const (
	// Name is that of every file, for the moment between its making and its removal.
	Name = "spill"
	// blockBytes have one checksum.
	blockBytes = 8 << 10
	// readBytes are read at a time.
	readBytes = 32 * blockBytes
	// What is expected to take up to smallBytes shares a file, since a process may open only so many. That takes
	// no more once it has sharedBytes, for it is freed only with the last of them.
	smallBytes, sharedBytes = 1 << 20, 16 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// naming keeps two Stores in one folder from opening the same file.
var naming sync.Mutex

// Store makes files. It is safe for concurrent use.
type Store struct {
	mu      sync.Mutex
	fs      disk.FS
	reserve int64
	log     *slog.Logger
	// What is soon dropped shares other files than what may stay for days, which would keep it on the disk.
	lasting, brief *file
	// usedBefore and failing keep the log to changes.
	usedBefore, failing bool
}

// New returns a Store that leaves that many bytes of the disk free, for the journal may share it.
func New(fs disk.FS, reserve int64, log *slog.Logger) *Store {
	return &Store{fs: fs, reserve: reserve, log: log}
}

// Create returns an empty file, if there is room for about that many bytes.
func (s *Store) Create(bytes int64) (stored.File, error) { return s.createIn(&s.lasting, bytes) }

// CreateBrief is Create for what is dropped as soon as its epoch is settled.
func (s *Store) CreateBrief(bytes int64) (stored.File, error) { return s.createIn(&s.brief, bytes) }

func (s *Store) createIn(shared **file, bytes int64) (stored.File, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f, err := s.create(shared, bytes)
	switch {
	case err != nil && !s.failing:
		s.log.Warn("memory is short and so is the disk, so parts that need memory wait; free some space or add workers", "error", err)
	case err == nil && (s.failing || !s.usedBefore):
		s.log.Info("memory is short, so the disk holds what does not fit; more workers or a higher node_memory_mib would be faster")
	}
	s.usedBefore, s.failing = true, err != nil
	return f, err
}

func (s *Store) create(shared **file, bytes int64) (stored.File, error) {
	if bytes > smallBytes {
		return s.open(bytes)
	}
	if *shared == nil || !(*shared).takesMore() {
		next, err := s.open(bytes)
		if err != nil {
			return nil, err
		}
		*shared = next
	}
	return &extents{in: *shared}, nil
}

func (s *Store) open(bytes int64) (*file, error) {
	free, err := s.fs.Free()
	if err != nil {
		return nil, err
	}
	if free < s.reserve+bytes {
		return nil, fmt.Errorf("the disk has %d MiB free, and %d are kept for other uses", free>>20, s.reserve>>20)
	}
	naming.Lock()
	defer naming.Unlock()
	f, err := s.fs.Create(Name)
	if err != nil {
		return nil, err
	}
	if err := s.fs.Remove(Name); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return &file{disk: disk.Scratch(f)}, nil
}

type file struct {
	disk disk.File

	mu   sync.RWMutex
	size int64
	// sums has one for each block, of which the last may be short.
	sums []uint32
	// failed says that the disk has refused a write, or damaged one.
	failed atomic.Bool
}

func (f *file) takesMore() bool { return f.Size() < sharedBytes && !f.failed.Load() }

func (f *file) Size() int64 {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.size
}

func (f *file) Write(p []byte) (int, error) {
	if _, err := f.append(p); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (f *file) append(p []byte) (at int64, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	at = f.size
	if _, err := f.disk.WriteAt(p, at); err != nil {
		f.failed.Store(true)
		return 0, err
	}
	for rest := p; len(rest) > 0; {
		block, n := f.size/blockBytes, min(int64(len(rest)), blockBytes-f.size%blockBytes)
		if block == int64(len(f.sums)) {
			f.sums = append(f.sums, 0)
		}
		f.sums[block] = crc32.Update(f.sums[block], castagnoli, rest[:n])
		f.size, rest = f.size+n, rest[n:]
	}
	return at, nil
}

func (f *file) ReadAt(p []byte, offset int64) (done int, err error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	buffer := make([]byte, min(readBytes, (len(p)/blockBytes+2)*blockBytes))
	for done < len(p) {
		at := offset + int64(done)
		if at >= f.size {
			return done, io.EOF
		}
		from := at - at%blockBytes
		blocks := buffer[:min(int64(len(buffer)), f.size-from)]
		if n, err := f.disk.ReadAt(blocks, from); n < len(blocks) {
			f.failed.Store(true)
			return done, errors.Join(stored.ErrDamaged, err)
		}
		for i := 0; i < len(blocks); i += blockBytes {
			if crc32.Checksum(blocks[i:min(i+blockBytes, len(blocks))], castagnoli) != f.sums[(from+int64(i))/blockBytes] {
				f.failed.Store(true)
				return done, stored.ErrDamaged
			}
		}
		done += copy(p[done:], blocks[at-from:])
	}
	return done, nil
}

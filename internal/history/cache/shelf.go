package cache

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"path"
	"slices"
	"strconv"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const (
	folder = "telemetry"
	// filesPerCache sets how much of the cache one eviction frees.
	filesPerCache = 32
	// maxReserveBytes is the room that the cache leaves free, since a journal may share the disk.
	maxReserveBytes = 1 << 30

	// A stored page is a header, a directory and data. The header holds a checksum
	// of the rest of itself, pageFormat, the two other sizes, and the range of epochs.
	headerBytes = 32
	pageFormat  = 1
)

var errNoRoom = errors.New("the disk is nearly full")

// file is one of the cache's files. The last is the only one that grows.
type file struct {
	disk.File
	name  string
	size  int64
	pages int
}

// storedPage is all that memory holds about a page on disk, so the index is
// bounded by the size of the cache, whatever the number of blocks.
type storedPage struct {
	file                      *file
	offset                    int64
	directoryBytes, dataBytes int
	epochs                    epochs
}

func (p *storedPage) dataOffset() int64 { return p.offset + headerBytes + int64(p.directoryBytes) }

func (p *storedPage) end() int64 { return p.dataOffset() + int64(p.dataBytes) }

func (p *storedPage) header() []byte {
	le := binary.LittleEndian
	h := le.AppendUint32(make([]byte, 4, headerBytes+p.directoryBytes), pageFormat)
	h = le.AppendUint32(le.AppendUint32(h, uint32(p.directoryBytes)), uint32(p.dataBytes))
	h = le.AppendUint64(le.AppendUint64(h, uint64(p.epochs.first)), uint64(p.epochs.last))
	le.PutUint32(h, crc32.ChecksumIEEE(h[4:]))
	return h
}

// readPage reads the header at offset, and reports whether a whole page follows.
func readPage(f *file, offset int64) (storedPage, bool) {
	h, le := make([]byte, headerBytes), binary.LittleEndian
	if _, err := f.ReadAt(h, offset); err != nil || le.Uint32(h) != crc32.ChecksumIEEE(h[4:]) || le.Uint32(h[4:]) != pageFormat {
		return storedPage{}, false
	}
	p := storedPage{
		file: f, offset: offset, directoryBytes: int(le.Uint32(h[8:])), dataBytes: int(le.Uint32(h[12:])),
		epochs: epochs{model.Epoch(le.Uint64(h[16:])), model.Epoch(le.Uint64(h[24:]))},
	}
	return p, p.end() <= f.size
}

// shelf is the actor that owns the cache's files.
type shelf struct {
	env      actor.Env
	store    *Store
	fs       disk.FS
	maxBytes int64

	files      []*file
	pages      []storedPage
	lastNumber uint64
	// growing says that the last file may be appended to. One that was found at
	// the start, or that failed a write, may have a torn end.
	growing bool
	failing bool
}

func newShelf(env actor.Env, store *Store, fs disk.FS, maxBytes int64) *shelf {
	s := &shelf{env: env, store: store, fs: fs, maxBytes: maxBytes}
	names, err := fs.List(folder)
	s.report(err)
	for _, name := range names {
		if number, err := strconv.ParseUint(name, 10, 64); err == nil {
			s.lastNumber = max(s.lastNumber, number)
			s.report(s.adopt(path.Join(folder, name)))
		}
	}
	return s
}

// adopt takes over a file from before a restart, up to its first damaged page.
func (s *shelf) adopt(name string) error {
	opened, err := s.fs.Open(name)
	if err != nil {
		return err
	}
	f := &file{File: opened, name: name}
	s.files = append(s.files, f)
	if f.size, err = f.Size(); err != nil {
		return err
	}
	s.store.diskBytes.Add(f.size)
	for p, ok := readPage(f, 0); ok; p, ok = readPage(f, p.end()) {
		s.pages = append(s.pages, p)
		f.pages++
	}
	return nil
}

func (s *shelf) Receive(from actor.Addr, msg any) {
	switch msg := msg.(type) {
	case *page:
		err := s.write(msg)
		s.report(err)
		outcome := &s.store.written
		if err != nil {
			outcome, s.growing = &s.store.dropped, false
		}
		outcome.Add(int64(msg.directory.count()))
		s.env.Send(from, writeDone{})
	case diskFetch:
		s.env.Send(msg.replyTo, &meshpb.Blocks{Blocks: s.fetch(msg)})
		s.env.Send(from, fetchDone{})
	}
}

func (s *shelf) Flush() {}

// report logs the first of a run of failures.
func (s *shelf) report(err error) {
	if err != nil && !s.failing {
		s.env.Log().Warn("telemetry is not being cached; queries will derive it again", "error", err)
	}
	s.failing = err != nil
}

func (s *shelf) write(p *page) error {
	if err := s.makeRoom(int64(headerBytes + p.size())); err != nil {
		return err
	}
	if !s.growing || s.files[len(s.files)-1].size >= s.maxBytes/filesPerCache {
		if err := s.startFile(); err != nil {
			return err
		}
	}
	f := s.files[len(s.files)-1]
	stored := storedPage{file: f, offset: f.size, directoryBytes: len(p.directory), dataBytes: len(p.data), epochs: p.epochs}
	// A failed write is counted in full, as it may have left some bytes behind.
	s.store.diskBytes.Add(stored.end() - f.size)
	f.size = stored.end()
	if _, err := f.WriteAt(append(stored.header(), p.directory...), stored.offset); err != nil {
		return err
	}
	if _, err := f.WriteAt(p.data, stored.dataOffset()); err != nil {
		return err
	}
	s.pages = append(s.pages, stored)
	f.pages++
	return nil
}

// makeRoom evicts files until size more bytes fit both the cache and the disk.
func (s *shelf) makeRoom(size int64) error {
	for {
		free, err := s.fs.Free()
		if err != nil {
			return err
		}
		if s.store.diskBytes.Load()+size <= s.maxBytes && free-size >= min(s.maxBytes/4, maxReserveBytes) {
			return nil
		}
		if len(s.files) == 0 {
			return errNoRoom
		}
		s.pages = slices.Delete(s.pages, 0, s.files[0].pages)
		s.remove(0)
	}
}

func (s *shelf) startFile() error {
	// Failed writes must not leave a trail of empty files.
	if last := len(s.files) - 1; last >= 0 && s.files[last].pages == 0 {
		s.remove(last)
	}
	s.lastNumber++
	name := fmt.Sprintf("%s/%012d", folder, s.lastNumber)
	created, err := s.fs.Create(name)
	if err != nil {
		return err
	}
	s.files, s.growing = append(s.files, &file{File: created, name: name}), true
	return nil
}

// remove deletes a file. If that fails, the file is gone already, or is found
// again at the next start.
func (s *shelf) remove(i int) {
	f := s.files[i]
	s.files = slices.Delete(s.files, i, i+1)
	s.growing = s.growing && i < len(s.files)
	s.store.diskBytes.Add(-f.size)
	_ = f.Close()
	_ = s.fs.Remove(f.name)
}

// fetch reads blocks. Whatever cannot be read is missing.
func (s *shelf) fetch(request diskFetch) [][]byte {
	search := newSearch(request.digests, request.maxBytes)
	var rows directory
	for i := 0; i < len(s.pages) && !search.done(); i++ {
		p := &s.pages[i]
		if !p.epochs.overlaps(search.epochs) {
			continue
		}
		rows = slices.Grow(rows[:0], p.directoryBytes)[:p.directoryBytes]
		if _, err := p.file.ReadAt(rows, p.offset+headerBytes); err == nil {
			search.scan(i, rows, p.dataBytes)
		}
	}
	var spare []byte
	return search.collect(len(request.digests), func(i int, at place) []byte {
		p, block := &s.pages[at.page], slices.Grow(spare, at.size)[:at.size]
		spare = nil
		if _, err := p.file.ReadAt(block, p.dataOffset()+int64(at.offset)); err != nil {
			return nil
		}
		// The reader cannot check a block that it does not get.
		if request.probe.Field != 0 && record.Digest(block) == request.digests[i].Digest && !request.probe.Finds(block) {
			spare = block[:0]
			return []byte(record.RuledOut)
		}
		return block
	})
}

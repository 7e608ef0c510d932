package disk

import (
	"io"
	"io/fs"
	"slices"
	"time"
)

// inode is a file's contents, with what it takes to undo each change that is not yet durable.
type inode struct {
	data    []byte
	changes []change
}

// change is a write of length bytes at offset, or a truncation to offset.
type change struct {
	timing
	truncation     bool
	offset, length int
	oldSize        int
	// old is what lay from offset on before the change.
	old []byte
}

func (n *inode) resize(size int) {
	if size <= len(n.data) {
		n.data = n.data[:size]
	} else {
		n.data = append(n.data, make([]byte, size-len(n.data))...)
	}
}

func (n *inode) put(offset int, p []byte) {
	if len(p) > 0 {
		n.resize(max(len(n.data), offset+len(p)))
		copy(n.data[offset:], p)
	}
}

// slice copies the part of a range that lies inside the file.
func (n *inode) slice(from, to int) []byte {
	return slices.Clone(n.data[min(from, len(n.data)):min(to, len(n.data))])
}

func (n *inode) write(at time.Duration, offset int, p []byte) {
	n.changes = append(n.changes, change{
		timing: timing{at, never}, offset: offset, length: len(p), oldSize: len(n.data), old: n.slice(offset, offset+len(p)),
	})
	n.put(offset, p)
}

func (n *inode) truncate(at time.Duration, size int) {
	n.changes = append(n.changes, change{
		timing: timing{at, never}, truncation: true, offset: size, oldSize: len(n.data), old: n.slice(size, len(n.data)),
	})
	n.resize(size)
}

// rewind undoes every change, and returns them with the bytes that each wrote.
func (n *inode) rewind() (changes []change, written [][]byte) {
	changes, written = n.changes, make([][]byte, len(n.changes))
	for i, c := range slices.Backward(changes) {
		written[i] = n.slice(c.offset, c.offset+c.length)
		n.put(c.offset, c.old)
		n.resize(c.oldSize)
	}
	n.changes = nil
	return changes, written
}

type memFile struct {
	disk   *Mem
	inode  *inode
	name   string
	boot   int
	closed bool
}

func (f *memFile) check(op string, offset int64) error {
	err := f.disk.failure
	if f.closed || f.boot != f.disk.boot {
		err = fs.ErrClosed
	} else if offset < 0 {
		err = fs.ErrInvalid
	}
	if err != nil {
		return &fs.PathError{Op: op, Path: f.name, Err: err}
	}
	return nil
}

func (f *memFile) ReadAt(p []byte, offset int64) (int, error) {
	f.disk.begin(len(p), false)
	defer f.disk.mu.Unlock()
	if err := f.check("read", offset); err != nil {
		return 0, err
	}
	n := copy(p, f.inode.data[min(int(offset), len(f.inode.data)):])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

// WriteAt writes what fits, as a real disk does.
func (f *memFile) WriteAt(p []byte, offset int64) (int, error) {
	at := f.disk.begin(len(p), false)
	defer f.disk.mu.Unlock()
	err := f.check("write", offset)
	if err != nil {
		return 0, err
	}
	if room := int64(len(f.inode.data)) + f.disk.free() - offset; room < int64(len(p)) {
		p, err = p[:max(0, room)], &fs.PathError{Op: "write", Path: f.name, Err: ErrFull}
	}
	f.inode.write(at, int(offset), p)
	return len(p), err
}

func (f *memFile) Truncate(size int64) error {
	at := f.disk.begin(0, false)
	defer f.disk.mu.Unlock()
	if err := f.check("truncate", size); err != nil {
		return err
	}
	if size-int64(len(f.inode.data)) > f.disk.free() {
		return &fs.PathError{Op: "truncate", Path: f.name, Err: ErrFull}
	}
	f.inode.truncate(at, int(size))
	return nil
}

func (f *memFile) Sync() error { return f.disk.sync(f) }

// sync takes as long for several of the disk's files as for one.
func (m *Mem) sync(files ...File) (err error) {
	end := m.begin(0, true)
	defer m.mu.Unlock()
	for i := 0; i < len(files) && err == nil; i++ {
		err = files[i].(*memFile).syncBy(end)
	}
	return err
}

func (f *memFile) syncBy(end time.Duration) error {
	if err := f.check("sync", 0); err != nil {
		return err
	}
	changes, now, saved := f.inode.changes, f.disk.clock.Now(), 0
	for i := range changes {
		changes[i].durable = min(changes[i].durable, end)
		if changes[i].durable <= now {
			saved = i + 1
		}
	}
	f.inode.changes = slices.Delete(changes, 0, saved)
	return nil
}

func (f *memFile) Size() (int64, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	return int64(len(f.inode.data)), f.check("stat", 0)
}

func (f *memFile) Close() error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.closed = true
	return nil
}

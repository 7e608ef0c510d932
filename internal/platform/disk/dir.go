package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// ErrFull matches the error of a write to a full disk, real or simulated.
var ErrFull error = unix.ENOSPC

// ErrLocked matches the error of OpenDir when another node holds the folder.
var ErrLocked = errors.New("in use by another node")

// Dir is a folder of the operating system, held by one node at a time.
type Dir struct {
	root *os.Root
	// lock is the folder itself, so there is no lock file to delete or restore by mistake.
	lock *os.File
}

// OpenDir creates the folder if need be, and locks it until Close or the end of the process.
func OpenDir(name string) (*Dir, error) {
	if err := MakeDir(name); err != nil {
		return nil, err
	}
	lock, err := lockDir(name, unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, fmt.Errorf("data folder %s is %w; stop that node, or give this one its own folder", name, ErrLocked)
	} else if err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(name)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return &Dir{root: root, lock: lock}, nil
}

// WhileLocked waits until no other caller, in any process, holds a folder, and holds it while change runs.
func WhileLocked(name string, change func() error) error {
	lock, err := lockDir(name, 0)
	if err != nil {
		return err
	}
	defer lock.Close()
	return change()
}

func lockDir(name string, flags int) (*os.File, error) {
	lock, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|flags); err != nil {
		return nil, errors.Join(&fs.PathError{Op: "lock", Path: name, Err: err}, lock.Close())
	}
	return lock, nil
}

// MakeDir is os.MkdirAll that also syncs the entry of each folder that it makes.
func MakeDir(name string) error {
	name = filepath.Clean(name)
	if _, err := os.Stat(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(name)
	if err := MakeDir(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(name, 0o700); err != nil {
		return err
	}
	return syncAndClose(os.Open(parent))
}

// WritePath is os.WriteFile for a file that must outlive a power cut, such as a key.
func WritePath(name string, data []byte, mode fs.FileMode) error {
	f, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, syncAndClose(f, nil), syncAndClose(os.Open(filepath.Dir(name))))
}

func syncAndClose(f *os.File, err error) error {
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// Close releases the folder.
func (d *Dir) Close() error { return errors.Join(d.root.Close(), d.lock.Close()) }

// Create implements FS.
func (d *Dir) Create(name string) (File, error) {
	if err := d.root.MkdirAll(path.Dir(name), 0o700); err != nil {
		return nil, err
	}
	return d.open(name, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
}

// Open implements FS.
func (d *Dir) Open(name string) (File, error) { return d.open(name, os.O_RDWR) }

func (d *Dir) open(name string, flags int) (File, error) {
	f, err := d.root.OpenFile(name, flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

// List implements FS.
func (d *Dir) List(dir string) ([]string, error) {
	entries, err := fs.ReadDir(d.root.FS(), path.Clean(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var names []string
	for _, entry := range entries {
		if !entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// Remove implements FS.
func (d *Dir) Remove(name string) error { return d.root.Remove(name) }

// RemoveAll implements FS.
func (d *Dir) RemoveAll(dir string) error { return d.root.RemoveAll(dir) }

// Link implements FS.
func (d *Dir) Link(from, to string) error {
	if err := d.root.MkdirAll(path.Dir(to), 0o700); err != nil {
		return err
	}
	return d.root.Link(from, to)
}

// Rename implements FS.
func (d *Dir) Rename(from, to string) error {
	if err := d.root.MkdirAll(path.Dir(to), 0o700); err != nil {
		return err
	}
	return d.root.Rename(from, to)
}

// SyncDir implements FS. A folder's own entry lies in its parent, so it syncs upwards.
func (d *Dir) SyncDir(dir string) error {
	for dir = path.Clean(dir); ; dir = path.Dir(dir) {
		if err := syncAndClose(d.root.Open(dir)); err != nil || dir == "." {
			return err
		}
	}
}

// Free implements FS.
func (d *Dir) Free() (int64, error) {
	var stat unix.Statfs_t
	err := unix.Fstatfs(int(d.lock.Fd()), &stat)
	return int64(stat.Bavail * uint64(stat.Bsize)), err
}

type osFile struct{ *os.File }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// Scratch is for a file that need never reach the disk, so that its writer does not wait for that.
func Scratch(f File) File {
	if file, is := f.(osFile); is {
		return scratchFile{file}
	}
	return f
}

type scratchFile struct{ osFile }

func (f scratchFile) WriteAt(data []byte, at int64) (int, error) { return f.File.WriteAt(data, at) }

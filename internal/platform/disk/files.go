package disk

import (
	"errors"
	"io"
	"io/fs"
	"path"

	"golang.org/x/sync/errgroup"
)

// WriteFile replaces a file durably. After a crash the file is whole, old or new.
// A crash may leave NAME.tmp behind, which the next call overwrites.
func WriteFile(fsys FS, name string, data []byte) error {
	return WriteFiles(fsys, path.Dir(name), Content{name, data})
}

// Content is a whole file.
type Content struct {
	Name string
	Data []byte
}

// WriteFiles is WriteFile for several of one folder, and waits for the disk no more often than for one.
func WriteFiles(fsys FS, folder string, contents ...Content) (err error) {
	var files []File
	for i := 0; i < len(contents) && err == nil; i++ {
		var f File
		if f, err = fsys.Create(contents[i].Name + ".tmp"); err == nil {
			files = append(files, f)
			_, err = f.WriteAt(contents[i].Data, 0)
		}
	}
	if err == nil {
		err = syncTogether(files)
	}
	for _, f := range files {
		err = errors.Join(err, f.Close())
	}
	for _, c := range contents[:len(files)] {
		if err == nil {
			err = fsys.Rename(c.Name+".tmp", c.Name)
		}
		if err != nil {
			err = errors.Join(err, fsys.Remove(c.Name+".tmp"))
		}
	}
	if err != nil {
		return err
	}
	return fsys.SyncDir(folder)
}

// syncTogether asks side by side, so that the file system commits them in one go.
func syncTogether(files []File) error {
	if len(files) == 1 {
		return files[0].Sync()
	} else if first, inMemory := files[0].(*memFile); inMemory {
		return first.disk.sync(files...) // A simulator has one thread.
	}
	var syncing errgroup.Group
	for _, f := range files {
		syncing.Go(f.Sync)
	}
	return syncing.Wait()
}

// ReadFile returns a file's contents. The error for a missing file matches fs.ErrNotExist.
func ReadFile(fsys FS, name string) ([]byte, error) {
	f, err := fsys.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(f, 0, size), data)
	return data, err
}

// Discard removes a file, if it exists.
func Discard(fsys FS, name string) error {
	if err := fsys.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Package replace gives files new content so that, after a failure or a crash, each is whole: old or new.
package replace

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// Content is the new content of a file.
type Content struct {
	Name string
	Data []byte
	// Mode counts only if the file does not exist yet, or with ForceMode.
	Mode      fs.FileMode
	ForceMode bool
}

// File replaces one.
func File(name string, data []byte, mode fs.FileMode) error {
	return Files(Content{Name: name, Data: data, Mode: mode})
}

// Files replaces files in order, and none before all are written, so a full disk leaves all as they were.
// Each keeps its mode, its owner and the symbolic links to it, since another user may be its reader.
// What a crash has left of an earlier replacement is deleted, since it may hold a key.
func Files(files ...Content) error {
	var renames [][2]string
	for _, file := range files {
		file.Name = Target(file.Name)
		// Several processes may replace one file at once.
		folder, prefix := filepath.Dir(file.Name), "."+filepath.Base(file.Name)+"."
		sweep(folder, prefix)
		temporary := filepath.Join(folder, prefix+rand.Text()+ending)
		f, err := os.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|os.O_EXCL, file.Mode)
		if err != nil {
			return err
		}
		defer os.Remove(temporary)
		held := lock(temporary)
		defer held.Close() // A nil file allows that.
		// Some file systems let only a lock's holder write.
		if err := errors.Join(file.writeTo(cmp.Or(held, f)), f.Close()); err != nil {
			return err
		}
		renames = append(renames, [2]string{temporary, file.Name})
	}
	for _, names := range renames {
		if err := Rename(names[0], names[1]); err != nil {
			return err
		}
	}
	return nil
}

const ending = ".tmp"

// sweep deletes the temporary files whose writers have died. A writer locks its own before it writes any byte.
func sweep(folder, prefix string) {
	entries, _ := os.ReadDir(folder) // A folder may be writable alone.
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), prefix) || !strings.HasSuffix(entry.Name(), ending) {
			continue
		}
		if info, err := entry.Info(); err != nil || info.Size() == 0 {
			continue
		}
		if held := lock(filepath.Join(folder, entry.Name())); held != nil {
			_ = errors.Join(os.Remove(held.Name()), held.Close()) // The next replacement tries again.
		}
	}
}

func (c Content) writeTo(f *os.File) error {
	if old, err := os.Stat(c.Name); err == nil {
		// Not every user may set these, and not every file system has them.
		if keepOwner(f, old); !c.ForceMode {
			_ = f.Chmod(old.Mode().Perm())
		}
	}
	_, err := f.Write(c.Data)
	return errors.Join(err, f.Sync())
}

// Target returns the file that a name leads to, through any symbolic links, or the name if there is none.
func Target(name string) string {
	if target, err := filepath.EvalSymlinks(name); err == nil {
		return target
	}
	return name
}

// Rename durably gives a file another name in its folder.
func Rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return syncFolder(filepath.Dir(to))
}

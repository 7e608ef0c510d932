package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Replacement is the new content of a file. Mode counts only if the file does not exist yet.
type Replacement struct {
	Name string
	Data []byte
	Mode fs.FileMode
}

// ReplacePath is WritePath for a file that may be the only copy: after a failure or a crash it is whole, old or new.
func ReplacePath(name string, data []byte, mode fs.FileMode) error {
	return ReplacePaths(Replacement{name, data, mode})
}

// ReplacePaths replaces files in order, and none before all are written, so a full disk leaves all as they were.
// Each keeps its mode, its owner and the symbolic links to it, since another user may be its reader.
func ReplacePaths(files ...Replacement) error {
	var renames [][2]string
	for _, file := range files {
		if target, err := filepath.EvalSymlinks(file.Name); err == nil {
			file.Name = target
		}
		temporary := filepath.Join(filepath.Dir(file.Name), "."+filepath.Base(file.Name)+".tmp")
		defer os.Remove(temporary)
		if err := file.writeAs(temporary); err != nil {
			return err
		}
		renames = append(renames, [2]string{temporary, file.Name})
	}
	for _, names := range renames {
		if err := RenamePath(names[0], names[1]); err != nil {
			return err
		}
	}
	return nil
}

func (r Replacement) writeAs(temporary string) error {
	f, err := os.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, r.Mode)
	if err != nil {
		return err
	}
	if old, err := os.Stat(r.Name); err == nil {
		// Not every user may set these, and not every file system has them.
		if owner, ok := old.Sys().(*syscall.Stat_t); ok && f.Chown(int(owner.Uid), int(owner.Gid)) != nil {
			_ = f.Chown(-1, int(owner.Gid))
		}
		_ = f.Chmod(old.Mode().Perm())
	}
	_, err = f.Write(r.Data)
	return errors.Join(err, syncAndClose(f, nil))
}

// RenamePath durably gives a file another name in its folder.
func RenamePath(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return syncAndClose(os.Open(filepath.Dir(to)))
}

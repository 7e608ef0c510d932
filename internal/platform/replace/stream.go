package replace

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Stream durably gives a name to a new file, which only its owner may read, once fill has written it.
// It keeps nothing of what had the name. A symbolic link is replaced, unless the caller has asked for its Target.
func Stream(name string, fill func(*os.File) error) error {
	err := StreamUnsynced(name, func(f *os.File) error {
		if err := fill(f); err != nil {
			return err
		}
		return f.Sync()
	})
	if err != nil {
		return err
	}
	return syncFolder(filepath.Dir(name))
}

// StreamUnsynced is Stream for a file that can be made again. Readers see it whole, but a power cut may leave it empty.
func StreamUnsynced(name string, fill func(*os.File) error) error {
	draft, err := os.CreateTemp(filepath.Dir(name), ".reprise-*.partial")
	if err != nil {
		return &fs.PathError{Op: "cannot write", Path: name, Err: errors.Unwrap(err)}
	}
	defer os.Remove(draft.Name())
	if err := cmp.Or(fill(draft), draft.Close()); err != nil {
		return err
	}
	return os.Rename(draft.Name(), name)
}

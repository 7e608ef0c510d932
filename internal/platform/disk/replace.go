package disk

import (
	"io/fs"
	"os"
	"path/filepath"
)

// ReplacePath is WritePath for a file that may be the only copy: after a failure or a crash it is whole, old or new.
func ReplacePath(name string, data []byte, mode fs.FileMode) error {
	temporary := filepath.Join(filepath.Dir(name), "."+filepath.Base(name)+".tmp")
	defer os.Remove(temporary)
	if err := WritePath(temporary, data, mode); err != nil {
		return err
	}
	return RenamePath(temporary, name)
}

// RenamePath durably gives a file another name in its folder.
func RenamePath(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return syncAndClose(os.Open(filepath.Dir(to)))
}

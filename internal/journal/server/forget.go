package server

import (
	"errors"
	"io/fs"

	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// ForgetTopology deletes what SaveTopology saved, if anything.
func ForgetTopology(files disk.FS) error {
	if err := files.Remove(topologyFile); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

package restore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/replace"
)

// unfinished marks a node's folder that a restore is to fill. Without it, one that failed would look like a new cluster's.
const unfinished = "restore-unfinished"

func exists(folder, name string) bool {
	_, err := os.Stat(filepath.Join(folder, name))
	return err == nil
}

// MarkUnfinished keeps a node from starting in a folder that has no journal, until MarkFinished.
func MarkUnfinished(folder string) error {
	if exists(folder, wal.Dir) {
		return nil
	}
	if err := disk.MakeDir(folder); err != nil {
		return err
	}
	return replace.File(filepath.Join(folder, unfinished), nil, 0o644)
}

// MarkFinished comes after Node has succeeded.
func MarkFinished(folder string) error {
	if err := os.Remove(filepath.Join(folder, unfinished)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Unfinished reports whether a restore has yet to fill a folder.
func Unfinished(folder string) bool { return exists(folder, unfinished) && !exists(folder, wal.Dir) }

// CheckFinished comes before a node starts.
func CheckFinished(folder string) error {
	if Unfinished(folder) {
		return fmt.Errorf("a restore into %s has not finished; run `reprise restore` again, or to start without it, delete %s there", folder, unfinished)
	}
	return MarkFinished(folder)
}

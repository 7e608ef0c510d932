package wal

import (
	"errors"
	"fmt"
	"path"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// Dir is the log's folder within a node's data folder.
const Dir = "wal"

const (
	segmentPattern  = "%012d.log"
	indexPattern    = "%012d.idx"
	snapshotPattern = "%d-%d.snapshot" // lane, index
	patchPattern    = "%d-%d-%d.patch" // lane, first and last index
)

func fileName(pattern string, numbers ...any) string {
	return path.Join(Dir, fmt.Sprintf(pattern, numbers...))
}

// matches reports whether a name from Dir has the pattern, and fills in its numbers.
func matches(name, pattern string, numbers ...any) bool {
	_, err := fmt.Sscanf(name+"/", pattern+"/", numbers...)
	return err == nil
}

// patchFile holds peers' copies of entries that are damaged in their segment.
type patchFile struct {
	lane        model.LaneID
	first, last uint64
}

func (p patchFile) name() string { return fileName(patchPattern, p.lane, p.first, p.last) }

// readRecord returns the single record of a file, if it is sound.
func readRecord(fs disk.FS, name string, segment uint64) (record, bool) {
	data, err := disk.ReadFile(fs, name)
	if err != nil {
		return record{}, false
	}
	r, _, ok := decodeRecord(data, place{segment: segment})
	return r, ok
}

// createFile returns a new file that holds data, not yet synced. On an error it leaves none behind.
func createFile(fs disk.FS, name string, data []byte) (disk.File, error) {
	return beginFile(fs, fs.Create, name, data)
}

func beginFile(fs disk.FS, open func(string) (disk.File, error), name string, data []byte) (disk.File, error) {
	file, err := open(name)
	if err != nil {
		return nil, err
	}
	if _, err = file.WriteAt(data, 0); err != nil {
		return nil, errors.Join(err, file.Close(), fs.Remove(name))
	}
	return file, nil
}

package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"syscall"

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

// readRecord returns the single record of a file, if it is sound. An error says nothing of what the file holds.
func readRecord(files disk.FS, name string, segment uint64) (_ record, sound bool, _ error) {
	data, _, err := readAround(files, name)
	if errors.Is(err, fs.ErrNotExist) {
		return record{}, false, nil
	}
	r, _, sound := decodeRecord(data, place{segment: segment})
	return r, sound, err
}

const (
	sectorBytes = 4096
	// sectorReads fail before a sector counts as bad.
	sectorReads = 3
)

// readAround reads a file with zeros in place of its bad sectors, and returns the offset of the last, or -1.
// If no sector can be read, the fault is more likely the device's, and that is an error.
func readAround(files disk.FS, name string) (data []byte, lastBad int, _ error) {
	data, err := disk.ReadFile(files, name)
	if !errors.Is(err, syscall.EIO) || len(data) == 0 {
		return data, -1, err
	}
	file, err := files.Open(name)
	if err != nil {
		return nil, -1, err
	}
	defer file.Close()
	lastBad, read := -1, 0
	for offset := 0; offset < len(data); offset += sectorBytes {
		sector, n := data[offset:min(offset+sectorBytes, len(data))], 0
		for range sectorReads {
			if n, err = file.ReadAt(sector, int64(offset)); !errors.Is(err, syscall.EIO) {
				break
			}
		}
		if read += n; n == len(sector) {
			continue
		} else if !errors.Is(err, syscall.EIO) {
			return nil, -1, err
		}
		clear(sector[n:])
		lastBad = offset + n
	}
	if read == 0 {
		return nil, -1, fmt.Errorf("%s: %w", name, err)
	}
	return data, lastBad, nil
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

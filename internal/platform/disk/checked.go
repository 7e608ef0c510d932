package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const checksumBytes = 8

// ErrChecksum marks a file that could be read, and is damaged.
var ErrChecksum = errors.New("fails its checksum")

// WriteChecked is WriteFile with a checksum at the end.
func WriteChecked(fs FS, name string, data []byte) error {
	return WriteFile(fs, name, binary.LittleEndian.AppendUint64(slices.Clip(data), xxhash.Sum64(data)))
}

// ReadChecked returns what WriteChecked wrote, or an error if it is damaged.
func ReadChecked(fs FS, name string) ([]byte, error) {
	file, err := ReadFile(fs, name)
	if err != nil {
		return nil, err
	}
	n := len(file) - checksumBytes
	if n < 0 || binary.LittleEndian.Uint64(file[n:]) != xxhash.Sum64(file[:n]) {
		return nil, fmt.Errorf("%s %w", name, ErrChecksum)
	}
	return file[:n], nil
}

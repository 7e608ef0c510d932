package record

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
)

// Folders is what a start found in its folders. By it one can test a guess at any file there, so it lies in a file that only the job's
// owner can read, and the log's Environment has only that file's number.
type Folders struct {
	Found  string `json:"found"`
	Prints []byte `json:"prints,omitempty"`
}

// MaxFoldersBytes bounds such a file.
const MaxFoldersBytes = 8 << 20

// NothingFound is the Found of a start that cannot say what it found, or does not say so in the log.
const NothingFound = "none"

const foldersPrefix = "reprise: script's folders"

// FoldersKey stands in place of a hash for the Folders with a number.
func FoldersKey(number int) (key [sha256.Size]byte) {
	copy(key[:], foldersPrefix)
	binary.BigEndian.PutUint32(key[len(key)-4:], uint32(number))
	return key
}

// IsFoldersKey reports whether FoldersKey has made a key.
func IsFoldersKey(key []byte) bool { return bytes.HasPrefix(key, []byte(foldersPrefix)) }

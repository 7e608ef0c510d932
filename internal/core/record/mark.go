package record

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// SendMark identifies a reply, command or crossing by the Sent record in which its cell logs it. So what
// has taken effect can be held against the very bytes on which two copies have agreed.
func SendMark(cell model.CellID, sent Packed) uint64 {
	var both [16]byte
	binary.LittleEndian.PutUint64(both[:], uint64(cell))
	binary.LittleEndian.PutUint64(both[8:], xxhash.Sum64(sent))
	return xxhash.Sum64(both[:])
}

package tail

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Cursor has, for each data lane from lane 1, the epoch through which a stream owes no more replies.
// With one epoch for all, a lane that is down would send the others' listeners to the logs.
type Cursor []model.Epoch

var errCursor = errors.New("the cursor is damaged; give it as the last response did")

// Encode ends with a checksum, since a changed cursor would skip replies in silence.
func (c Cursor) Encode() (encoded []byte) {
	for _, epoch := range c {
		encoded = binary.AppendUvarint(encoded, uint64(epoch))
	}
	return binary.LittleEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
}

// DecodeCursor reads what Encode wrote.
func DecodeCursor(encoded []byte) (c Cursor, _ error) {
	end := len(encoded) - crc32.Size
	if end <= 0 || binary.LittleEndian.Uint32(encoded[end:]) != crc32.ChecksumIEEE(encoded[:end]) {
		return nil, errCursor
	}
	for rest := encoded[:end]; len(rest) > 0; {
		epoch, n := binary.Uvarint(rest)
		if n <= 0 || len(c) == model.MaxLanes {
			return nil, errCursor
		}
		c, rest = append(c, model.Epoch(epoch)), rest[n:]
	}
	return c, nil
}

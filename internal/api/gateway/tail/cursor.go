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

// Widened returns the cursor with at least so many lanes. It is owed all of a lane that has been added since.
func (c Cursor) Widened(lanes int) Cursor { return append(c, make(Cursor, max(0, lanes-len(c)))...) }

// ErrForeign is the error of a cursor whose epochs are another history's.
var ErrForeign = errors.New("the cursor is of another cluster, or from before a recovery; open a new session")

var errCursor = errors.New("the cursor is damaged; give it as the last response did")

// Encode begins with the lineage and ends with a checksum, since a foreign or changed cursor would skip replies in silence.
func (c Cursor) Encode(lineage uint64) []byte {
	encoded := binary.AppendUvarint(nil, lineage)
	for _, epoch := range c {
		encoded = binary.AppendUvarint(encoded, uint64(epoch))
	}
	return binary.LittleEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
}

// DecodeCursor reads what Encode wrote.
func DecodeCursor(encoded []byte, lineage uint64) (c Cursor, _ error) {
	end := len(encoded) - crc32.Size
	if end <= 0 || binary.LittleEndian.Uint32(encoded[end:]) != crc32.ChecksumIEEE(encoded[:end]) {
		return nil, errCursor
	}
	of, start := binary.Uvarint(encoded[:end])
	if start <= 0 || start == end {
		return nil, errCursor
	} else if of != lineage {
		return nil, ErrForeign
	}
	for rest := encoded[start:end]; len(rest) > 0; {
		epoch, n := binary.Uvarint(rest)
		if n <= 0 || len(c) == model.MaxLanes {
			return nil, errCursor
		}
		c, rest = append(c, model.Epoch(epoch)), rest[n:]
	}
	return c, nil
}

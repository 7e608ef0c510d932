package copies

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/reprise-grid/reprise/internal/core/stored"
)

// The fields of a ShardCheckpoint are written and read by hand, as package proto would copy them.
const stateField, outboxField = 1, 2

// encoding is an encoded ShardCheckpoint, in pieces that are never joined.
type encoding struct{ stored.Bytes }

func encode(state, outbox stored.Bytes) encoding {
	pieces := []stored.Bytes{stored.Memory(stored.FieldHead(stateField, state.Size())), state}
	if outbox.Size() > 0 {
		pieces = slices.Insert[[]stored.Bytes, stored.Bytes](pieces, 0, stored.Memory(stored.FieldHead(outboxField, outbox.Size())), outbox)
	}
	return encoding{stored.Join(pieces...)}
}

func (e encoding) chunks() uint64 { return uint64((e.Size() + chunkBytes - 1) / chunkBytes) }

// chunk returns a copy of one chunk, counting from 0.
func (e encoding) chunk(number uint64) ([]byte, error) {
	from := int64(number) * chunkBytes
	return stored.Read(stored.Section(e.Bytes, from, min(chunkBytes, e.Size()-from)))
}

// decode returns a checkpoint's state and its outbox, which are parts of the encoded bytes.
func decode(encoded stored.Bytes) (state, outbox stored.Bytes, err error) {
	state, outbox = stored.Memory(nil), stored.Memory(nil)
	_, err = stored.Split(encoded, func(field protowire.Number, value stored.Bytes) bool {
		switch field {
		case stateField:
			state = value
		case outboxField:
			outbox = value
		}
		return true
	})
	return state, outbox, err
}

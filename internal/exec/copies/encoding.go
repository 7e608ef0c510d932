package copies

import (
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// stateField of a ShardCheckpoint is written and read by hand, as package proto would copy it.
const stateField = 1

// encoding is an encoded ShardCheckpoint, in pieces that are never joined.
type encoding struct{ stored.Bytes }

func encode(state stored.Bytes, outbox []byte) encoding {
	head := append(model.Marshal(&journalpb.ShardCheckpoint{Outbox: outbox}), stored.FieldHead(stateField, state.Size())...)
	return encoding{stored.Join(stored.Memory(head), state)}
}

func (e encoding) chunks() uint64 { return uint64((e.Size() + chunkBytes - 1) / chunkBytes) }

// chunk returns a copy of one chunk, counting from 0.
func (e encoding) chunk(number uint64) ([]byte, error) {
	from := int64(number) * chunkBytes
	return stored.Read(stored.Section(e.Bytes, from, min(chunkBytes, e.Size()-from)))
}

// decode returns a checkpoint's state, which is part of the encoded bytes, and its outbox.
func decode(encoded stored.Bytes) (state stored.Bytes, outbox []byte, err error) {
	var checkpoint journalpb.ShardCheckpoint
	states, err := stored.UnmarshalAround(encoded, stateField, &checkpoint)
	if len(states) == 0 {
		return stored.Memory(nil), checkpoint.Outbox, err
	}
	return states[len(states)-1], checkpoint.Outbox, err
}

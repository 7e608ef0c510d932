package packs

import (
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
)

const (
	// The fields of a ShardCheckpoint are written and read by hand, as package proto would copy them.
	stateField, outboxField = 1, 2
	// An outbox is read in windows of about this size.
	windowBytes = 256 << 10
)

// Encode returns a ShardCheckpoint, in pieces that are never joined.
func Encode(state, outbox stored.Bytes) stored.Bytes {
	pieces := []stored.Bytes{stored.Memory(stored.FieldHead(stateField, state.Size())), state}
	if outbox.Size() > 0 {
		pieces = slices.Insert[[]stored.Bytes, stored.Bytes](pieces, 0, stored.Memory(stored.FieldHead(outboxField, outbox.Size())), outbox)
	}
	return stored.Join(pieces...)
}

// Decode returns a checkpoint's state and its outbox, which are parts of the encoded bytes.
func Decode(encoded stored.Bytes) (state, outbox stored.Bytes, err error) {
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

// Crossings yields those of a saved outbox, and ends at an error. A body shares its memory with its neighbours.
func Crossings(outbox stored.Bytes) iter.Seq2[*model.Input, error] {
	return func(yield func(*model.Input, error) bool) {
		var window []byte
		for at := int64(0); at < outbox.Size(); {
			in, left, had := new(model.Input), outbox.Size()-at, int64(len(window))
			n, err := in.Read(window)
			if err == nil {
				if at, window = at+int64(n), window[n:]; !yield(in, nil) {
					return
				}
			} else if had < min(left, 2*model.MaxBody) {
				window, err = stored.Read(stored.Section(outbox, at, min(max(windowBytes, 2*had), left)))
			}
			if err != nil {
				yield(nil, err)
				return
			}
		}
	}
}

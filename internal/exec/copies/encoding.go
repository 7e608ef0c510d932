package copies

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// stateField of a ShardCheckpoint is written and read by hand, as package proto would copy it.
const stateField = 1

// encoding is an encoded ShardCheckpoint, in pieces that are never joined.
type encoding struct {
	pieces [][]byte
	// ends holds the offset at which each piece ends.
	ends []int
}

func encode(state [][]byte, outbox []byte) encoding {
	size := 0
	for _, piece := range state {
		size += len(piece)
	}
	head := model.Marshal(&journalpb.ShardCheckpoint{Outbox: outbox})
	head = protowire.AppendVarint(protowire.AppendTag(head, stateField, protowire.BytesType), uint64(size))
	e := encoding{pieces: append([][]byte{head}, state...), ends: make([]int, 1+len(state))}
	end := 0
	for i, piece := range e.pieces {
		end += len(piece)
		e.ends[i] = end
	}
	return e
}

func (e *encoding) size() int { return e.ends[len(e.ends)-1] }

func (e *encoding) chunks() uint64 { return uint64((e.size() + chunkBytes - 1) / chunkBytes) }

// chunk returns a copy of one chunk, counting from 0.
func (e *encoding) chunk(number uint64) []byte {
	from := int(number) * chunkBytes
	chunk := make([]byte, min(chunkBytes, e.size()-from))
	i, _ := slices.BinarySearch(e.ends, from)
	for done := 0; done < len(chunk); i++ {
		piece := e.pieces[i]
		done += copy(chunk[done:], piece[len(piece)-(e.ends[i]-from-done):])
	}
	return chunk
}

// decode returns a checkpoint whose State is part of the encoded bytes.
func decode(encoded []byte) (*journalpb.ShardCheckpoint, error) {
	checkpoint := new(journalpb.ShardCheckpoint)
	state, err := model.UnmarshalAround(encoded, stateField, checkpoint)
	if len(state) > 0 {
		checkpoint.State = state[len(state)-1]
	}
	return checkpoint, err
}

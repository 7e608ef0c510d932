package shard

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// term is what a state's head, or one cell with its program, adds to State.Sum. Cells are saved in any order, so their hashes are summed.
func term(a, b uint64) uint64 {
	return xxhash.Sum64(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(make([]byte, 0, 16), a), b))
}

// SumOf returns the State.Sum that goes with a stored state. It loads no cell.
func SumOf(state stored.Bytes) (uint64, error) {
	var head journalpb.ShardState
	cells, err := stored.UnmarshalAround(state, cellsField, &head)
	if err != nil {
		return 0, err
	}
	programs := make([]uint64, len(head.Programs))
	for i, bytecode := range head.Programs {
		programs[i] = xxhash.Sum64(bytecode)
	}
	sum := term(uint64(head.Version), head.Epoch)
	for _, encoded := range cells {
		var saved journalpb.CellState
		states, err := stored.UnmarshalAround(encoded, stateField, &saved)
		if err != nil {
			return 0, err
		} else if len(states) != 1 || int(saved.Program) >= len(programs) {
			return 0, model.ErrMalformed
		}
		hash := newHash(model.CellID(saved.Id))
		if err := stored.Copy(hash, states[0]); err != nil {
			return 0, err
		}
		sum += term(hash.Sum64(), programs[saved.Program])
	}
	return sum, nil
}

package replay

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/reprise-grid/reprise/internal/model"
)

// slicing cuts each shard into that many slices, so that a replay can use more
// workers than there are shards. Slices are numbered lane by lane.
type slicing int

func (s slicing) perLane() int { return int(s) * model.ShardsPerLane }

func (s slicing) sliceOf(id model.CellID) int {
	scattered := uint64(id) * 0xd1342543de82ef95 >> 40
	return s.firstOfShard(id) + int(scattered%uint64(s))
}

// firstOfShard returns the first slice of a cell's shard.
func (s slicing) firstOfShard(id model.CellID) int {
	return (int(id.Lane())-1)*s.perLane() + id.Shard()*int(s)
}

func (s slicing) laneOf(slice int) int { return 1 + slice/s.perLane() }

// sharesFor returns how many workers the cells are dealt to. Only a few cells are
// busy in any one epoch, so threads need several shares each to even out the load.
func sharesFor(options Options) int {
	const sharesPerThread, enoughShares, sharesPerMachine = 4, 256, 32
	switch {
	case len(options.Machines) > 0:
		return sharesPerMachine * len(options.Machines)
	case options.Workers <= 1 || len(options.Command) > 0:
		return max(options.Workers, 1)
	}
	return max(options.Workers, min(options.Workers*sharesPerThread, enoughShares))
}

// slicesFor cuts shards finely enough for workers to get about equal shares.
func slicesFor(shards, workers int) slicing {
	const enoughPerWorker = 8
	split := 1
	for shards*split%workers != 0 && shards*split < enoughPerWorker*workers {
		split++
	}
	return slicing(split)
}

// The fields that splitState reads by hand, since decoding would copy every cell's state twice more.
const (
	cellsField protowire.Number = 4 // of ShardState
	idField    protowire.Number = 1 // of CellState, where it comes first
)

// splitState deals the cells of a shard's checkpoint into n smaller ones. It drops those whose place is out of range.
func splitState(state []byte, n int, placeOf func(model.CellID) int) ([][]byte, error) {
	pieces := make([][][]byte, n)
	for len(state) > 0 {
		field, _, size := protowire.ConsumeField(state)
		if size < 0 {
			return make([][]byte, n), fmt.Errorf("a shard's checkpoint is damaged; start at an earlier one: %w", protowire.ParseError(size))
		}
		piece := state[:size]
		state = state[size:]
		for i := range pieces {
			if field != cellsField || placeOf(cellIn(piece)) == i {
				pieces[i] = append(pieces[i], piece)
			}
		}
	}
	states := make([][]byte, n)
	for i := range states {
		states[i] = bytes.Join(pieces[i], nil)
	}
	return states, nil
}

// cellIn returns the id in a field that holds a CellState, or 0 if it has none.
func cellIn(field []byte) model.CellID {
	_, _, size := protowire.ConsumeTag(field)
	cell, _ := protowire.ConsumeBytes(field[size:])
	first, _, size := protowire.ConsumeTag(cell)
	if first != idField {
		return 0
	}
	id, _ := protowire.ConsumeVarint(cell[size:])
	return model.CellID(id)
}

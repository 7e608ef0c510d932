package replay

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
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

// The fields that splitState does not decode, since that would copy every cell's state.
const (
	cellsField protowire.Number = 4 // of ShardState
	stateField protowire.Number = 3 // of CellState
)

// splitState deals the cells of a shard's checkpoint into n smaller ones. It drops those whose place is out of range.
func splitState(state []byte, n int, placeOf func(model.CellID) int) ([][]byte, error) {
	var head journalpb.ShardState
	states, placed := make([][]byte, n), make([][][]byte, n)
	cells, err := model.UnmarshalAround(state, cellsField, &head)
	for i := 0; err == nil && i < len(cells); i++ {
		var saved journalpb.CellState
		_, err = model.UnmarshalAround(cells[i], stateField, &saved)
		if place := placeOf(model.CellID(saved.Id)); place >= 0 && place < n {
			placed[place] = append(placed[place], cells[i])
		}
	}
	if err != nil {
		return states, fmt.Errorf("a shard's checkpoint is damaged; start at an earlier one: %w", err)
	}
	for i, own := range placed {
		if len(own) == len(cells) {
			states[i] = state
			continue
		}
		pieces := [][]byte{model.Marshal(&head)}
		for _, encoded := range own {
			pieces = append(pieces, protowire.AppendVarint(protowire.AppendTag(nil, cellsField, protowire.BytesType), uint64(len(encoded))), encoded)
		}
		states[i] = bytes.Join(pieces, nil)
	}
	return states, nil
}

package replay

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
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
	const sharesPerThread, enoughShares = 4, 256
	if options.Workers <= 1 || len(options.Command) > 0 {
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

// splitState deals the cells of a shard's checkpoint into n smaller ones. It drops those whose place is out of range.
func splitState(state []byte, n int, placeOf func(model.CellID) int) ([][]byte, error) {
	states := make([][]byte, n)
	var saved journalpb.ShardState
	if err := proto.Unmarshal(state, &saved); err != nil {
		return states, fmt.Errorf("a shard's checkpoint is damaged; start at an earlier one: %w", err)
	}
	all := saved.Cells
	for i := range states {
		saved.Cells = slices.DeleteFunc(slices.Clone(all), func(c *journalpb.CellState) bool { return placeOf(model.CellID(c.Id)) != i })
		states[i] = model.Marshal(&saved)
	}
	return states, nil
}

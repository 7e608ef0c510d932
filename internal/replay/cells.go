package replay

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/cell"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/model"
	"github.com/reprise-grid/reprise/internal/shard"
)

// sink takes what replayed cells produce. Their commands and replies go nowhere.
type sink struct {
	crossing func(*model.Input)
	block    func(model.CellDigest, []byte)
	// checkpoint is nil if the cells are never to be saved.
	checkpoint func(state []byte)
}

func (s sink) Crossing(in *model.Input, _ bool) {
	if s.crossing != nil {
		s.crossing(in)
	}
}

func (s sink) Block(digest model.CellDigest, records []byte) { s.block(digest, records) }
func (sink) Output(*meshpb.Output)                           {}
func (s sink) Checkpoint(_ model.Epoch, state []byte)        { s.checkpoint(state) }

func loadSet(state []byte, programs *cell.Programs, out sink) (*shard.Set, error) {
	set, err := shard.Load(state, programs, out)
	if err != nil {
		return nil, err
	}
	if out.checkpoint == nil {
		set.SkipCheckpoints()
	}
	return set, nil
}

// filterState returns a shard's checkpoint with only some of its cells.
func filterState(state []byte, keep func(model.CellID) bool) ([]byte, error) {
	var saved journalpb.ShardState
	if err := proto.Unmarshal(state, &saved); err != nil {
		return nil, fmt.Errorf("a shard's checkpoint is damaged; start at an earlier one: %w", err)
	}
	saved.Cells = slices.DeleteFunc(saved.Cells, func(c *journalpb.CellState) bool { return !keep(model.CellID(c.Id)) })
	return proto.Marshal(&saved)
}

// runDry runs cells until none can go on.
func runDry(ctx context.Context, set *shard.Set) error {
	const fuelBetweenChecks = 1 << 22
	for set.Run(fuelBetweenChecks) {
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return nil
}

// block is the records of one machine in one epoch.
type block struct {
	digest  model.CellDigest
	records []byte
}

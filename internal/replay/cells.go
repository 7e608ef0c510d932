package replay

import (
	"context"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// sink takes what replayed cells produce. Their commands and replies reach no device or client.
type sink struct {
	crossing func(*model.Input)
	block    func(model.CellDigest, []byte)
	// checkpoint is nil if the cells are never to be saved.
	checkpoint func(state []byte)
	// sent, if it points to a sink, gets what the cells send.
	sent *cell.Sink
}

func (s sink) Crossing(in *model.Input, last bool) {
	if s.sent != nil && *s.sent != nil {
		(*s.sent).Crossing(in, last)
	}
	if s.crossing != nil {
		s.crossing(in)
	}
}

func (s sink) Output(out *meshpb.Output) {
	if s.sent != nil && *s.sent != nil {
		(*s.sent).Output(out)
	}
}

func (s sink) Block(digest model.CellDigest, records []byte) { s.block(digest, records) }
func (s sink) Checkpoint(_ model.Epoch, state shard.State)   { s.checkpoint(state.Bytes()) }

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

// runDry runs cells until none can go on.
func runDry(ctx context.Context, set *shard.Set) error { return set.RunAll(checkFor(ctx)) }

// block is the records of one machine in one epoch.
type block struct {
	digest  model.CellDigest
	records []byte
}

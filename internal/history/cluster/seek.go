package cluster

import (
	"context"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

var _ history.Seeker = (*Source)(nil)

// SparseTape implements history.Seeker.
func (s *Source) SparseTape(ctx context.Context, cell model.CellID, from, through model.Epoch, yield func(inputs []byte) error) error {
	request := &historypb.ReadRequest{Topic: historypb.Topic_TOPIC_TAPE, Lane: uint32(cell.Lane()), Cell: uint64(cell), Sparse: true, Timers: true}
	return s.stream(ctx, request, from, through, yield)
}

// Markers implements history.Seeker.
func (s *Source) Markers(ctx context.Context, lane model.LaneID, from, through model.Epoch, at model.Time) ([]byte, error) {
	var found historypb.ReadResponse
	_, err := s.ask(ctx, &historypb.ReadRequest{
		Topic: historypb.Topic_TOPIC_MARKERS, Lane: uint32(lane), FromEpoch: uint64(from), ThroughEpoch: uint64(through), Time: int64(at),
	}, &found)
	return found.Data, err
}

// CellStates implements history.Seeker.
func (s *Source) CellStates(ctx context.Context, cells []model.CellID, at model.Epoch) (model.Epoch, []byte, error) {
	ids := make([]uint64, len(cells))
	for i, cell := range cells {
		ids[i] = uint64(cell)
	}
	epoch, checkpoint, err := s.checkpoint(ctx, cells[0].Lane(), cells[0].Shard(), ids, at)
	return epoch, checkpoint.GetState(), err
}

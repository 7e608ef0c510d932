package keeper

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/history/cluster"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// Read implements cluster.Node.
func (k *Keeper) Read(ctx context.Context, request *historypb.ReadRequest, emit cluster.Emit) error {
	record := k.Horizon()
	err := k.read(ctx, record, request, emit)
	if k.overtaken(ctx, record, err) {
		return fmt.Errorf("%w: the horizon has moved", history.ErrBehind)
	} else if !errors.Is(err, history.ErrBehind) {
		return err
	}
	// Readers wait for as long as a replica is behind, which one that has stopped indexing may be for good.
	if r := k.replica(model.LaneID(request.Lane)); r != nil {
		if problem := r.index.Problem(); problem != nil {
			return fmt.Errorf("lane %d is not being indexed: %w", request.Lane, problem)
		}
	}
	return err
}

func (k *Keeper) read(ctx context.Context, begins *historypb.Horizon, request *historypb.ReadRequest, emit cluster.Emit) error {
	if err := validate(request); err != nil {
		return fmt.Errorf("%w: %s", cluster.ErrBadRequest, err.Error())
	}
	lane := model.LaneID(request.Lane)
	r := k.replica(lane)
	if r == nil {
		select {
		case k.missed <- struct{}{}:
		default:
		}
		return fmt.Errorf("%s does not replicate lane %d", k.config.Self, lane)
	}
	request, err := k.past.Read(ctx, begins, request, emit)
	if request == nil {
		return err
	}
	var answer proto.Message
	switch through := model.Epoch(request.ThroughEpoch); request.Topic {
	case historypb.Topic_TOPIC_STATUS, historypb.Topic_TOPIC_CHECKPOINTS:
		answer, err = k.status(ctx, r.index, request)
	case historypb.Topic_TOPIC_BLOCKS:
		answer, err = k.blocks(ctx, request)
	case historypb.Topic_TOPIC_MARKERS:
		found := new(historypb.ReadResponse)
		found.Data, err = r.index.Markers(ctx, model.Epoch(request.FromEpoch), through, model.Time(request.Time))
		answer = found
	case historypb.Topic_TOPIC_CATALOG:
		if r.catalog == nil {
			return fmt.Errorf("%w: an archive has no catalog", cluster.ErrBadRequest)
		}
		answer, err = r.catalog.Query(ctx, request.Query, through)
	case historypb.Topic_TOPIC_CHECKPOINT:
		if _, err := r.index.Await(ctx, (*historypb.Position).GetIndex, max(request.MinIndex, 1)); err != nil {
			return err
		}
		if _, err := r.index.Await(ctx, index.Vouched(lane), request.FromEpoch); err != nil {
			return err
		}
		if len(request.Cells) > 0 {
			return r.index.CellStates(ctx, int(request.Shard), request.Cells, through, emit)
		}
		return r.index.Checkpoint(ctx, int(request.Shard), through, emit)
	default:
		return r.index.Stream(ctx, request, emit)
	}
	if err != nil {
		return err
	}
	return emit(model.Marshal(answer), 0)
}

func validate(request *historypb.ReadRequest) error {
	lane := model.LaneID(request.Lane)
	if request.Lane > model.MaxLanes || int(request.Shard) >= lane.Shards() {
		return fmt.Errorf("there is no shard %d of lane %d", request.Shard, request.Lane)
	}
	switch topic := request.Topic; topic {
	case historypb.Topic_TOPIC_HASHES, historypb.Topic_TOPIC_TIMES, historypb.Topic_TOPIC_CATALOG:
		if lane != model.ControlLane {
			return fmt.Errorf("%s is only for lane 0", topic)
		}
	case historypb.Topic_TOPIC_TAPE, historypb.Topic_TOPIC_CELL_DIGESTS:
		if cell := model.CellID(request.Cell); cell.Lane() != lane {
			return fmt.Errorf("%s is not in lane %d", cell, lane)
		}
	default:
		if _, known := historypb.Topic_name[int32(topic)]; !known || topic == historypb.Topic_TOPIC_UNSPECIFIED {
			return fmt.Errorf("unknown topic %d", topic)
		}
	}
	return nil
}

func (k *Keeper) status(ctx context.Context, lane *index.Lane, request *historypb.ReadRequest) (*historypb.Status, error) {
	if request.MinIndex > 0 {
		if _, err := lane.Await(ctx, (*historypb.Position).GetIndex, request.MinIndex); err != nil {
			return nil, err
		}
	}
	status, err := lane.Await(ctx, index.Vouched(lane.Lane), request.ThroughEpoch)
	if err != nil {
		return nil, err
	}
	if status.HorizonEpoch = k.horizonEpoch(ctx, lane, request.FromEpoch); k.end != 0 {
		status.Position.ChainedEpoch = min(status.Position.ChainedEpoch, uint64(k.end))
	}
	if status.Committed, err = k.config.Journal.Await(ctx, lane.Lane, 0); err != nil {
		return nil, err
	}
	if r := k.replica(lane.Lane); r != nil && r.archiver != nil {
		own := r.archiver.AsPeer()
		status.Archived, status.ArchiverWorked, status.ArchiverRests = own.Archived, own.Worked, own.Resting
	}
	if own := k.config.Journal.Topology(); own.GetVersion() >= status.Topology.GetVersion() {
		status.Topology = own
	}
	if request.Topic == historypb.Topic_TOPIC_CHECKPOINTS {
		status.Checkpoints, err = lane.Checkpoints()
		// The list may reach further than the position that was read before it.
		status.Position.Index = max(status.Position.Index, lane.Status().Position.Index)
	}
	return status, err
}

func (k *Keeper) blocks(ctx context.Context, request *historypb.ReadRequest) (*meshpb.Blocks, error) {
	digests, err := model.ReadDigests(request.Digests)
	if err != nil || len(digests) == 0 {
		return nil, fmt.Errorf("%w: it names no digests", cluster.ErrBadRequest)
	}
	copies := k.config.Journal.Copies(model.LaneID(request.Lane), int(request.Shard))
	blocks, err := k.caches.fetch(ctx, copies, digests, request.MaxBytes, record.Probe{Field: record.Field(request.ProbeField), Value: request.ProbeValue})
	return &meshpb.Blocks{Blocks: blocks}, err
}

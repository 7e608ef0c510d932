package sim

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// source offers a finished run to replay and to queries, as a logs.Source.
type source struct {
	past *past
	// mu keeps readers' goroutines from running the simulation at once.
	mu sync.Mutex
}

func (s *source) Head(context.Context) (history.Head, error) { return s.past.head, nil }

func (s *source) Await(context.Context, model.Epoch) (history.Head, error) { return s.past.head, nil }

func (s *source) Checkpoints(context.Context) (epochs []model.Epoch, _ error) {
	for _, candidate := range s.past.checkpoints[shardID{}] {
		whole := candidate.epoch <= s.past.head.Chained && !slices.Contains(epochs, candidate.epoch)
		for lane := 1; lane < len(s.past.inputs); lane++ {
			for shard := range model.ShardsPerLane {
				whole = whole && s.latest(model.LaneID(lane), shard, candidate.epoch).epoch == candidate.epoch
			}
		}
		if whole {
			epochs = append(epochs, candidate.epoch)
		}
	}
	slices.Sort(epochs)
	return epochs, nil
}

func (s *source) latest(lane model.LaneID, shard int, at model.Epoch) (best savedCheckpoint) {
	for _, c := range s.past.checkpoints[shardID{lane, shard}] {
		if c.epoch <= at && c.epoch > best.epoch {
			best = c
		}
	}
	return best
}

func (s *source) Checkpoint(_ context.Context, lane model.LaneID, shard int, at model.Epoch) (model.Epoch, *journalpb.ShardCheckpoint, error) {
	best := s.latest(lane, shard, at)
	return best.epoch, must[journalpb.ShardCheckpoint](best.data), nil
}

func (s *source) Lane(_ context.Context, lane model.LaneID, from, through model.Epoch, carried bool, yield func([]byte) error) error {
	var packed []byte
	for _, in := range s.past.inputs[lane] {
		switch {
		case in.in < from || in.in > through:
		case carried || !history.Derivable(&in.Input, s.past.head.Divergences):
			packed = in.Append(packed)
		default:
			packed = history.AppendWithBody(packed, &in.Input, nil)
		}
	}
	return yield(packed)
}

func (s *source) Tape(_ context.Context, cell model.CellID, from, through model.Epoch, yield func([]byte) error) error {
	var packed []byte
	for _, in := range s.past.inputs[cell.Lane()] {
		if in.in >= from && in.in <= through && (in.Cell == cell || in.Kind == model.KindMarker) {
			packed = in.Append(packed)
		}
	}
	return yield(packed)
}

func (s *source) digests(lane model.LaneID, from, through model.Epoch) []model.CellDigest {
	all := s.past.digests[lane]
	return slices.Clone(all[model.DigestsThrough(all, max(from, 1)-1):model.DigestsThrough(all, through)])
}

func (s *source) CellDigests(_ context.Context, cell model.CellID, from, through model.Epoch, yield func([]model.CellDigest) error) error {
	return yield(slices.DeleteFunc(s.digests(cell.Lane(), from, through), func(d model.CellDigest) bool { return d.Cell != cell }))
}

func (s *source) LaneDigests(_ context.Context, lane model.LaneID, from, through model.Epoch, yield func([]model.CellDigest) error) error {
	return yield(s.digests(lane, from, through))
}

func (s *source) Hashes(_ context.Context, from, through model.Epoch) ([]model.Hash, error) {
	return s.past.hashes[from-1 : through], nil
}

func (s *source) Times(_ context.Context, from, through model.Epoch) ([]model.Time, error) {
	return s.past.times[from-1 : through], nil
}

func (s *source) Catalog(context.Context, *journalpb.Query, model.Epoch) (*journalpb.Answer, error) {
	return &journalpb.Answer{}, nil
}

func (s *source) Blocks(ctx context.Context, digests []model.CellDigest, _ int) ([][]byte, error) {
	return s.Cached(ctx, digests)
}

// Cached asks the nodes' own caches, as the faults have left them.
func (s *source) Cached(_ context.Context, digests []model.CellDigest) ([][]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	w := s.past.world
	blocks := make([][]byte, len(digests))
	holders := w.workers
	if len(digests) > 0 && digests[0].Cell == model.Grid {
		holders = w.machines()[:1]
	}
	for _, holder := range holders {
		reply := holder.Call(actor.Addr{Node: holder.ID(), Port: actor.PortTelemetry},
			&meshpb.FetchBlocks{Digests: model.AppendDigests(nil, digests...), MaxBytes: 1 << 24}, 10*time.Millisecond)
		found, _ := reply.(*meshpb.Blocks)
		for i, data := range found.GetBlocks() {
			if record.Digest(data) == digests[i].Digest {
				blocks[i] = data
			}
		}
	}
	return blocks, nil
}

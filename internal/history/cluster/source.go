package cluster

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

const (
	// maxAskedBlocks is the most digests that one request for blocks names.
	maxAskedBlocks = 4096
	cachedBytes    = 4 << 20
)

// Head implements history.Source. It never goes back, and it consults every
// replica of the control lane unless the first is plainly keeping up.
func (s *Source) Head(ctx context.Context) (history.Head, error) {
	head, err := s.Await(ctx, 0)
	s.mu.Lock()
	sealed := model.Time(s.control.GetPosition().GetTime())
	s.mu.Unlock()
	if err != nil || history.Current(sealed) {
		return head, err
	}
	return s.Announce(ctx, 0), ctx.Err()
}

// Announce is Head from every replica of the control lane. It tells them that the archive has a horizon at an epoch, unless that is 0.
func (s *Source) Announce(ctx context.Context, horizon model.Epoch) history.Head {
	s.poll(ctx, model.ControlLane, horizon, func(status *historypb.Status) { s.learn(status) })
	return s.learn(nil)
}

// CatchUp has later lists of checkpoints hold each one that another reader has seen by now, unless only a silent replica has it.
func (s *Source) CatchUp(ctx context.Context) {
	const patience = 3 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	s.catchUp(ctx)
}

func (s *Source) catchUp(ctx context.Context) {
	var asking sync.WaitGroup
	for lane := range model.LaneID(len(s.topology().GetLanes())) {
		asking.Go(func() {
			s.poll(ctx, lane, 0, func(status *historypb.Status) {
				if s.reach(lane, status); lane == model.ControlLane {
					s.learn(status)
				}
			})
		})
	}
	asking.Wait()
}

// poll asks all of a lane's replicas for their status at once.
func (s *Source) poll(ctx context.Context, lane model.LaneID, horizon model.Epoch, take func(*historypb.Status)) {
	var asking sync.WaitGroup
	for _, r := range s.replicas(lane) {
		asking.Go(func() {
			var status historypb.Status
			if _, err := s.whole(ctx, r, &historypb.ReadRequest{Topic: historypb.Topic_TOPIC_STATUS, Lane: uint32(lane), FromEpoch: uint64(horizon)}, &status); err == nil {
				take(&status)
			}
		})
	}
	asking.Wait()
}

// reach returns the entry that a replica must have to speak for a lane's checkpoints, counting this status.
func (s *Source) reach(lane model.LaneID, status *historypb.Status) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reached[lane] = max(s.reached[lane], status.GetPosition().GetIndex())
	return s.reached[lane]
}

// Await returns the head once hashes are saved through an epoch.
func (s *Source) Await(ctx context.Context, epoch model.Epoch) (history.Head, error) {
	var status historypb.Status
	if _, err := s.ask(ctx, &historypb.ReadRequest{Topic: historypb.Topic_TOPIC_STATUS, ThroughEpoch: uint64(epoch)}, &status); err != nil {
		return history.Head{}, err
	}
	return s.learn(&status), nil
}

// learn returns the furthest head seen, counting this status of the control lane.
func (s *Source) learn(status *historypb.Status) history.Head {
	s.mu.Lock()
	defer s.mu.Unlock()
	if status != nil && status.GetPosition().GetIndex() >= s.control.GetPosition().GetIndex() {
		s.control = status
	}
	s.horizon = max(s.horizon, model.Epoch(status.GetHorizonEpoch()))
	return history.Head{
		Chained: model.Epoch(s.control.GetPosition().GetChainedEpoch()), Sealed: model.Epoch(s.control.GetPosition().GetEpoch()),
		Topology: s.control.GetTopology(), Divergences: s.control.GetDivergences(), Horizon: s.horizon,
	}
}

// Checkpoints implements history.Source. It lists none before the horizon, or beyond the head.
func (s *Source) Checkpoints(ctx context.Context) ([]model.Epoch, error) {
	head, err := s.Head(ctx)
	if err != nil {
		return nil, err
	}
	var whole []model.Epoch
	for lane, config := range head.Topology.GetLanes() {
		if config.AfterEpoch >= uint64(head.Chained) {
			continue
		}
		var status historypb.Status
		request := &historypb.ReadRequest{Topic: historypb.Topic_TOPIC_CHECKPOINTS, Lane: uint32(lane), ThroughEpoch: uint64(head.Chained), MinIndex: s.reach(model.LaneID(lane), nil)}
		if _, err := s.ask(ctx, request, &status); err != nil {
			return nil, err
		}
		s.reach(model.LaneID(lane), &status)
		s.mu.Lock()
		s.horizon = max(s.horizon, model.Epoch(status.HorizonEpoch))
		head.Horizon = s.horizon
		s.mu.Unlock()
		if model.LaneID(lane) == model.ControlLane {
			for _, epoch := range status.Checkpoints {
				whole = append(whole, model.Epoch(epoch))
			}
		}
		whole = slices.DeleteFunc(whole, func(epoch model.Epoch) bool {
			_, saved := slices.BinarySearch(status.Checkpoints, uint64(epoch))
			return epoch < head.Horizon || epoch > head.Chained || (!saved && uint64(epoch) > config.AfterEpoch)
		})
	}
	return whole, nil
}

// Checkpoint implements history.Source. It asks a replica that has reached the
// head, and that has every checkpoint which Checkpoints has listed.
func (s *Source) Checkpoint(ctx context.Context, lane model.LaneID, shard int, at model.Epoch) (model.Epoch, *journalpb.ShardCheckpoint, error) {
	return s.checkpoint(ctx, lane, shard, nil, at)
}

func (s *Source) checkpoint(ctx context.Context, lane model.LaneID, shard int, cells []uint64, at model.Epoch) (model.Epoch, *journalpb.ShardCheckpoint, error) {
	head, err := s.Head(ctx)
	if err != nil {
		return 0, nil, err
	}
	checkpoint := new(journalpb.ShardCheckpoint)
	epoch, err := s.ask(ctx, &historypb.ReadRequest{
		Topic: historypb.Topic_TOPIC_CHECKPOINT, Lane: uint32(lane), Shard: uint32(shard),
		FromEpoch: uint64(head.Chained), ThroughEpoch: uint64(at), MinIndex: s.reach(lane, nil), Cells: cells,
	}, checkpoint)
	return epoch, checkpoint, err
}

// Lane implements history.Source.
func (s *Source) Lane(ctx context.Context, lane model.LaneID, from, through model.Epoch, carried bool, yield func(inputs []byte) error) error {
	request := &historypb.ReadRequest{Topic: historypb.Topic_TOPIC_LANE, Lane: uint32(lane), Carried: carried}
	if !carried {
		// Which bodies are recorded inputs is settled only for verified epochs. Sending
		// the list along also keeps the answer the same on every replica.
		head, err := s.Await(ctx, through)
		if err != nil {
			return err
		}
		request.Divergences = head.Divergences
	}
	return s.stream(ctx, request, from, through, yield)
}

// Tape implements history.Source.
func (s *Source) Tape(ctx context.Context, cell model.CellID, from, through model.Epoch, yield func(inputs []byte) error) error {
	request := &historypb.ReadRequest{Topic: historypb.Topic_TOPIC_TAPE, Lane: uint32(cell.Lane()), Cell: uint64(cell)}
	return s.stream(ctx, request, from, through, yield)
}

// CellDigests implements history.Source.
func (s *Source) CellDigests(ctx context.Context, cell model.CellID, from, through model.Epoch, yield func([]model.CellDigest) error) error {
	request := &historypb.ReadRequest{Topic: historypb.Topic_TOPIC_CELL_DIGESTS, Lane: uint32(cell.Lane()), Cell: uint64(cell)}
	return s.stream(ctx, request, from, through, unpacking(yield))
}

// LaneDigests implements history.Source. The digests of one epoch come in one call.
func (s *Source) LaneDigests(ctx context.Context, lane model.LaneID, from, through model.Epoch, yield func([]model.CellDigest) error) error {
	request := &historypb.ReadRequest{Topic: historypb.Topic_TOPIC_LANE_DIGESTS, Lane: uint32(lane)}
	return s.stream(ctx, request, from, through, unpacking(yield))
}

func unpacking(yield func([]model.CellDigest) error) func([]byte) error {
	return func(packed []byte) error {
		digests, err := model.ReadDigests(packed)
		if err != nil {
			return err
		}
		return yield(digests)
	}
}

// Hashes implements history.Source.
func (s *Source) Hashes(ctx context.Context, from, through model.Epoch) (hashes []model.Hash, err error) {
	err = s.stream(ctx, &historypb.ReadRequest{Topic: historypb.Topic_TOPIC_HASHES}, from, through, func(packed []byte) error {
		hashes = append(hashes, model.SplitHashes(packed)...)
		return nil
	})
	return hashes, err
}

// Times returns the times of those epochs' seals.
func (s *Source) Times(ctx context.Context, from, through model.Epoch) (times []model.Time, err error) {
	err = s.stream(ctx, &historypb.ReadRequest{Topic: historypb.Topic_TOPIC_TIMES}, from, through, func(packed []byte) error {
		for ; len(packed) >= 8; packed = packed[8:] {
			times = append(times, model.Time(binary.LittleEndian.Uint64(packed)))
		}
		return nil
	})
	return times, err
}

// Blocks returns what the cache holds for the first few digests, which are all of
// one shard: at least one element, and no more once maxBytes is passed. An element
// is empty if the cache lacks the block or cannot be reached. The caller must
// check each against its digest.
func (s *Source) Blocks(ctx context.Context, digests []model.CellDigest, maxBytes int) ([][]byte, error) {
	return s.Sift(ctx, digests, maxBytes, record.Probe{})
}

// Sift is Blocks, but an element may be record.RuledOut.
func (s *Source) Sift(ctx context.Context, digests []model.CellDigest, maxBytes int, probe record.Probe) ([][]byte, error) {
	digests = digests[:min(len(digests), maxAskedBlocks)]
	if len(digests) == 0 {
		return nil, nil
	}
	cell := digests[0].Cell
	request := &historypb.ReadRequest{
		Topic: historypb.Topic_TOPIC_BLOCKS, Lane: uint32(cell.Lane()), Shard: uint32(cell.Shard()),
		Digests: model.AppendDigests(nil, digests...), MaxBytes: uint32(maxBytes), ProbeField: uint32(probe.Field), ProbeValue: probe.Value,
	}
	var answer meshpb.Blocks
	final, err := s.round(ctx, request, func(r replica) error {
		_, err := s.whole(ctx, r, request, &answer)
		return err
	})
	if final && err != nil {
		return nil, err
	}
	if !final || len(answer.Blocks) == 0 || len(answer.Blocks) > len(digests) {
		return make([][]byte, len(digests)), nil
	}
	return answer.Blocks, nil
}

// Cached implements history.Source.
func (s *Source) Cached(ctx context.Context, digests []model.CellDigest) ([][]byte, error) {
	checked := make([][]byte, 0, len(digests))
	for len(checked) < len(digests) {
		blocks, err := s.Blocks(ctx, digests[len(checked):], cachedBytes)
		if err != nil {
			return nil, err
		}
		for _, block := range blocks {
			if sha256.Sum256(block) != digests[len(checked)].Digest {
				block = nil
			}
			checked = append(checked, block)
		}
	}
	return checked, nil
}

// Catalog answers a query for a job, jobs or faults from all that there ever
// were, as of an epoch or later.
func (s *Source) Catalog(ctx context.Context, query *journalpb.Query, atLeast model.Epoch) (*journalpb.Answer, error) {
	answer := new(journalpb.Answer)
	_, err := s.ask(ctx, &historypb.ReadRequest{Topic: historypb.Topic_TOPIC_CATALOG, Query: query, ThroughEpoch: uint64(atLeast)}, answer)
	return answer, err
}

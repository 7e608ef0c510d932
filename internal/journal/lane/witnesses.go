package lane

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/exec/copies"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// A copy that has not reported for witnessTicks is asked nothing. An idle one reports with each epoch.
const witnessTicks = int(2 * idleEpoch / leaderTickEvery)

// sums are those of each shard's journaled digests, by which a copy that no leader has compared in an epoch can show that it was right there.
type sums struct {
	// of has nil for an epoch without blocks, and none before floor.
	of    map[model.Epoch]*[model.ShardsPerLane]uint64
	floor model.Epoch
	// The entries before unread came before this replica started. They are read as far as wanted, unless that is 0.
	unread uint64
	wanted model.Epoch
}

// advance keeps an epoch for as long as a copy is likely to be asked about it.
func (s *sums) advance(index uint64, chained model.Epoch) {
	floor := chained - min(chained, provableEpochs)
	if s.of == nil {
		*s = sums{of: map[model.Epoch]*[model.ShardsPerLane]uint64{}, floor: floor, unread: index}
	}
	for ; s.floor < floor; s.floor++ {
		delete(s.of, s.floor)
	}
}

func (s *sums) note(in *model.Input) {
	if in.Kind != model.KindDigests {
		return
	}
	var saved journalpb.Digests
	err := proto.Unmarshal(in.Body, &saved)
	digests, malformed := model.ReadDigests(saved.Cells)
	for epoch := model.Epoch(saved.FromEpoch); err == nil && malformed == nil && epoch <= model.Epoch(saved.ThroughEpoch); epoch++ {
		var sum *[model.ShardsPerLane]uint64
		for ; len(digests) > 0 && digests[0].Epoch == epoch; digests = digests[1:] {
			if sum == nil {
				sum = new([model.ShardsPerLane]uint64)
			}
			sum[digests[0].Cell.Shard()] += copies.DigestMark(digests[0])
		}
		if epoch >= s.floor {
			s.of[epoch] = sum
		}
	}
}

// list returns the sums that can be had of some epochs. It reports false while the log may have more of them.
func (s *sums) list(shard uint32, epochs []uint64) (list []*meshpb.EpochSum, whole bool) {
	for _, epoch := range slices.Compact(slices.Sorted(slices.Values(epochs))) {
		switch sum, known := s.of[model.Epoch(epoch)]; {
		case sum != nil:
			list = append(list, &meshpb.EpochSum{Epoch: epoch, Sum: sum[shard]})
		case known:
			list = append(list, &meshpb.EpochSum{Epoch: epoch})
		case model.Epoch(epoch) >= s.floor && s.unread != 0:
			s.wanted = min(cmp.Or(s.wanted, model.Epoch(epoch)), model.Epoch(epoch))
			return nil, false
		}
	}
	return list, s.of != nil
}

func (l *leader) recallSums() {
	s := &l.checks.sums
	if s.wanted == 0 {
		return
	}
	// Whatever is read is kept, so the next question goes on from there.
	reached, found := s.unread, false
	unread := l.readBack(1, s.unread, func(index uint64, in *model.Input) bool {
		s.note(in)
		reached, found = min(reached, index), found || beginsBefore(in, s.wanted)
		return !found
	})
	if s.unread = unread; found {
		s.unread = reached
	}
	if unread == 0 {
		s.wanted = 0
	}
}

// findWitness passes a replica's question to a copy whose digests are the agreed ones for all of its epochs.
// If this leader has seen that of none, as after a change of leader or of both copies, the copy must check them itself.
func (l *leader) findWitness(from actor.Addr, m *meshpb.Audit) {
	shard, through := l.verifier.shards[m.Shard], model.Epoch(slices.Max(m.Epochs))
	question := &meshpb.Audit{Id: m.Id, Epochs: m.Epochs, Marks: m.Marks, Node: uint32(from.Node), Port: uint32(from.Port)}
	runs := shard.Witnesses(model.Epoch(slices.Min(m.Epochs)), through, witnessTicks)
	if len(runs) == 0 && through <= l.ledger.Verified {
		if question.Agreed, question.Unproven = l.checks.sums.list(m.Shard, m.Epochs); question.Unproven {
			runs = shard.Past(through, witnessTicks)
		}
	}
	if len(runs) > 0 {
		run := runs[int(m.Attempt)%len(runs)]
		question.Session = run.Session
		l.env.Send(actor.Addr{Node: run.Node, Port: actor.ShardPort(l.ID, int(m.Shard))}, question)
	}
}

package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/wal"
)

// laneLog is one lane of a log that nothing is writing.
type laneLog struct {
	*wal.Log
	lane model.LaneID
}

func (l laneLog) entryID(index uint64) *historypb.EntryId {
	term, _ := l.Term(l.lane, index) // 0 for one that it lacks
	return &historypb.EntryId{Term: term, Index: index}
}

// sealIn returns the seal or marker that an entry begins with, if it does.
func sealIn(entry []byte) (seal model.Seal, found bool) {
	var in model.Input
	if _, err := in.Read(entry); err != nil || in.Kind != model.KindSeal && in.Kind != model.KindMarker {
		return seal, false
	}
	seal, err := in.Seal()
	return seal, err == nil
}

// sealThrough returns the last seal or marker at or before an index.
func (l laneLog) sealThrough(index uint64) (model.Seal, error) {
	for ; index >= l.First(l.lane); index-- {
		entries, err := l.Entries(l.lane, index, index+1, 1)
		if err != nil {
			return model.Seal{}, err
		}
		if seal, found := sealIn(entries[0].Data); found {
			return seal, nil
		}
	}
	books, err := ledger.Load(l.lane, l.Snapshot(l.lane).Data)
	if err != nil {
		return model.Seal{}, err
	}
	return books.Seal, nil
}

// begin returns what is known of the lane just before the first epoch that may not be whole, or else at the log's start.
func (l laneLog) begin(whole uint64) (*historypb.ReachResponse, model.Epoch, error) {
	books, err := ledger.Load(l.lane, l.Snapshot(l.lane).Data)
	if err != nil {
		return nil, 0, err
	}
	first := l.First(l.lane)
	if uint64(books.Seal.Epoch) <= whole {
		before := sort.Search(int(l.Last(l.lane)+1-first), func(i int) bool {
			seal, failure := l.sealThrough(first + uint64(i))
			err = errors.Join(err, failure)
			return uint64(seal.Epoch) > whole
		})
		last := first + uint64(before) - 1
		seal, failure := l.sealThrough(last)
		return &historypb.ReachResponse{
			Last: l.entryID(last), Epoch: uint64(seal.Epoch), Verified: whole, Settled: whole, First: whole + 1,
		}, 0, errors.Join(err, failure)
	}
	r := &historypb.ReachResponse{
		Last: l.entryID(first - 1), Epoch: uint64(books.Seal.Epoch), Verified: uint64(books.Verified), Settled: uint64(books.Seal.Settled),
		First: max(whole, uint64(books.BalancesAfter())) + 1, Unbalanced: books.Divergences,
	}
	for epoch := r.First; epoch <= r.Epoch; epoch++ {
		r.Times, r.Balances = append(r.Times, 0), append(r.Balances, books.Balance(model.Epoch(epoch)))
	}
	// An epoch is let go only once it is hashed.
	return r, books.Seal.Epoch, nil
}

// reach finds the longest start of the lane that keeps within the limits.
func (l laneLog) reach(ctx context.Context, limits *historypb.ReachRequest) (*historypb.ReachResponse, error) {
	r, hashed, err := l.begin(limits.Whole)
	if err != nil {
		return nil, err
	}
	if r.Gone = uint64(hashed) > limits.Chained || r.Epoch > limits.Epoch || r.Settled > limits.Settled; r.Gone {
		return r, nil
	}
	orphans := map[uint64]bool{}
	for _, mark := range limits.Orphans {
		orphans[mark] = true
	}
	for entry, err := range l.Range(l.lane, r.Last.Index+1, l.Last(l.lane)+1) {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		step, err := readStep(entry.Data, limits, orphans)
		if err != nil {
			return nil, fmt.Errorf("lane %d, entry %d: %w", l.lane, entry.Index, err)
		} else if step.beyond {
			break
		}
		step.addTo(r)
		r.Last.Term, r.Last.Index = entry.Term, entry.Index
	}
	return r, nil
}

// step is what one entry has to do with other lanes.
type step struct {
	// beyond says that it rests on something past the limits.
	beyond     bool
	seal       model.Seal
	verified   uint64
	chained    uint64
	marks      []mark
	edge, hash []byte
	unbalanced []*journalpb.Divergence
	topology   *journalpb.Topology
}

type mark struct{ epoch, amount uint64 }

func readStep(entry []byte, limits *historypb.ReachRequest, orphans map[uint64]bool) (s step, err error) {
	for in := range model.Inputs(entry) {
		switch in.Kind {
		case model.KindSeal, model.KindMarker:
			s.seal, err = in.Seal()
			s.beyond = s.beyond || uint64(s.seal.Epoch) > limits.Epoch || uint64(s.seal.Settled) > limits.Settled
		case model.KindCrossing:
			if from := int(model.CellID(in.Source).Lane()); from != int(limits.Lane) && from < len(limits.Sent) {
				s.beyond = s.beyond || uint64(in.Epoch) > limits.Sent[from] || orphans[in.Mark()]
				if uint64(in.Epoch) == limits.Sent[from] {
					s.edge = history.AppendWithBody(s.edge, in, nil)
				}
			}
			s.marks = append(s.marks, mark{uint64(in.Epoch), -in.Mark()})
		case model.KindDigests:
			var digests journalpb.Digests
			err = proto.Unmarshal(in.Body, &digests)
			s.verified = digests.ThroughEpoch
			for i, amount := range digests.Sent {
				s.marks = append(s.marks, mark{digests.FromEpoch + uint64(i), amount})
			}
		case model.KindHashes:
			var hashes journalpb.Hashes
			err = proto.Unmarshal(in.Body, &hashes)
			each := model.SplitHashes(hashes.Hashes)
			s.chained = hashes.FromEpoch + uint64(len(each)) - 1
			s.beyond = s.beyond || s.chained > limits.Chained
			if at := limits.HashOf - hashes.FromEpoch; at < uint64(len(each)) {
				s.hash = each[at][:]
			}
		case model.KindEviction:
			divergence := new(journalpb.Divergence)
			err = proto.Unmarshal(in.Body, divergence)
			s.unbalanced = append(s.unbalanced, divergence)
		case model.KindTopology:
			s.topology = new(journalpb.Topology)
			err = proto.Unmarshal(in.Body, s.topology)
		default:
		}
		if err != nil {
			return s, err
		}
	}
	return s, nil
}

func (s *step) addTo(r *historypb.ReachResponse) {
	if epoch := uint64(s.seal.Epoch); epoch >= r.First {
		// A lane that was added later has no markers for the first epochs.
		gap := int(epoch-r.First) - len(r.Times)
		r.Times = append(append(r.Times, make([]int64, max(gap, 0))...), int64(s.seal.Time))
		r.Balances = append(r.Balances, make([]uint64, len(r.Times)-len(r.Balances))...)
		r.Epoch, r.Settled = epoch, max(r.Settled, uint64(s.seal.Settled))
	}
	for _, m := range s.marks {
		if at := m.epoch - r.First; at < uint64(len(r.Balances)) {
			r.Balances[at] += m.amount
		}
	}
	r.Verified, r.Unbalanced = max(r.Verified, s.verified), append(slices.Clip(r.Unbalanced), s.unbalanced...)
	r.Edge = append(r.Edge, s.edge...)
	if s.hash != nil {
		r.Hash = s.hash
	}
	if s.topology != nil {
		r.Topology = s.topology
	}
}

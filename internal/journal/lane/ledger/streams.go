package ledger

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const (
	// RetryWindow is how long a lane remembers an idle client or upload. A retry
	// later than that could be saved twice, so senders give up far sooner.
	RetryWindow = 10 * time.Minute
	// agentMemory is the same for an agent's incarnation, which never gives up.
	agentMemory = 30 * 24 * time.Hour
	// sweepEvery is in epochs. A stream of crossings is also kept that long after
	// it has settled, which covers a copy that numbered them wrongly.
	sweepEvery = 512
)

// Verdict says what to do with an input.
type Verdict uint8

// The verdicts of Streams.Judge.
const (
	Next Verdict = iota
	Duplicate
	Gap
)

// Streams knows how far each producer's numbered inputs have come.
type Streams struct {
	last    map[streamKey]position
	now     model.Time
	settled model.Epoch
}

type streamKey struct {
	source uint64
	cell   model.CellID
	kind   uint64
}

type position struct {
	seq uint64
	// touched is the latest causal epoch for crossings, and otherwise a time.
	touched int64
}

func keyOf(in *model.Input) streamKey {
	key := streamKey{source: in.Source, kind: uint64(in.Kind)}
	if in.Kind == model.KindClient {
		key.cell = in.Cell
	}
	return key
}

// Judge says whether an input is the next of its stream.
func (s *Streams) Judge(in *model.Input) Verdict {
	if in.Seq == 0 {
		return Next
	}
	crossing := in.Kind == model.KindCrossing
	if crossing && in.Epoch <= s.settled {
		return Duplicate
	}
	at, known := s.last[keyOf(in)]
	switch {
	case known && in.Seq <= at.seq:
		return Duplicate
	case known && in.Seq == at.seq+1,
		!known && crossing && model.Epoch(in.Prev) <= s.settled,
		!known && !crossing && in.Seq == in.Prev+1:
		return Next
	}
	return Gap
}

// Note records that an input is in the lane.
func (s *Streams) Note(in *model.Input) {
	if in.Seq == 0 {
		return
	}
	at := position{seq: in.Seq, touched: int64(s.now)}
	if in.Kind == model.KindCrossing {
		at.touched = int64(in.Epoch)
	}
	s.last[keyOf(in)] = at
}

// Advance moves to a new epoch, and now and then forgets finished streams.
func (s *Streams) Advance(seal model.Seal) {
	first := s.now == 0
	s.now, s.settled = seal.Time, seal.Settled
	if first {
		for key, at := range s.last {
			if model.Kind(key.kind) != model.KindCrossing {
				s.last[key] = position{seq: at.seq, touched: int64(seal.Time)}
			}
		}
	}
	if seal.Epoch%sweepEvery == 0 {
		maps.DeleteFunc(s.last, s.expired)
	}
}

func (s *Streams) expired(key streamKey, at position) bool {
	switch model.Kind(key.kind) {
	case model.KindCrossing:
		return model.Epoch(at.touched)+sweepEvery <= s.settled
	case model.KindClient, model.KindChunk:
		return int64(s.now)-at.touched > int64(RetryWindow)
	default:
		return int64(s.now)-at.touched > int64(agentMemory)
	}
}

// Clone returns a copy, which a leader advances ahead of what is committed.
func (s *Streams) Clone() Streams {
	return Streams{last: maps.Clone(s.last), now: s.now, settled: s.settled}
}

func (s *Streams) save() []*journalpb.Stream {
	saved := make([]*journalpb.Stream, 0, len(s.last))
	for key, at := range s.last {
		saved = append(saved, &journalpb.Stream{
			Kind: uint32(key.kind), Source: key.source, Cell: uint64(key.cell), Seq: at.seq, Touched: at.touched,
		})
	}
	slices.SortFunc(saved, func(a, b *journalpb.Stream) int {
		return cmp.Or(cmp.Compare(a.Source, b.Source), cmp.Compare(a.Cell, b.Cell), cmp.Compare(a.Kind, b.Kind))
	})
	return saved
}

func loadStreams(saved []*journalpb.Stream, seal model.Seal) Streams {
	s := Streams{last: make(map[streamKey]position, len(saved)), now: seal.Time, settled: seal.Settled}
	for _, st := range saved {
		s.last[streamKey{st.Source, model.CellID(st.Cell), uint64(st.Kind)}] = position{st.Seq, st.Touched}
	}
	return s
}

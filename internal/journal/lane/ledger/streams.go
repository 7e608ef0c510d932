package ledger

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const (
	// After RetryPeriod without an input, the stream of a client or of an upload is idle.
	RetryPeriod = 10 * time.Minute
	// agentMemory is the same for an agent's incarnation, which never gives up.
	agentMemory = 30 * 24 * time.Hour
	// The latest keptIncarnations of a node are remembered however idle. One before them is long fenced off.
	keptIncarnations = 16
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
	// Forgotten is a client's message that may or may not be a duplicate.
	Forgotten
	// Foreign is results from an agent that never had a window for their cell.
	Foreign
)

// Streams knows how far each producer's numbered inputs have come.
type Streams struct {
	// last has all streams but those of clients.
	last           map[streamKey]position
	clients        pages
	now            model.Time
	epoch, settled model.Epoch
	rules          rules.Set
	agents         cellAgents
	// The rest is no part of the state. Only a leader's copy has it. nextPage is where CrowdingJobs goes on.
	census   *census
	charges  charges
	nextPage model.JobID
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
	// epoch is that of a client's latest input, under rules that keep streams.
	epoch model.Epoch
}

func keyOf(in *model.Input) streamKey {
	key := streamKey{source: in.Source, kind: uint64(in.Kind)}
	if in.Kind == model.KindClient {
		key.cell = in.Cell
	}
	return key
}

func (s *Streams) get(key streamKey) (position, bool) {
	if model.Kind(key.kind) == model.KindClient {
		return s.clients.get(key)
	}
	at, known := s.last[key]
	return at, known
}

func (s *Streams) set(key streamKey, at position) {
	if model.Kind(key.kind) == model.KindClient {
		s.clients.set(key, at)
	} else {
		s.last[key] = at
	}
}

func (s *Streams) count() int { return len(s.last) + s.clients.count }

func (s *Streams) every(yield func(streamKey, position) bool) {
	for key, at := range s.last {
		if !yield(key, at) {
			return
		}
	}
	s.clients.every(yield)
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
	at, known := s.get(keyOf(in))
	switch {
	case known && in.Seq <= at.seq:
		return Duplicate
	case in.Kind == model.KindResults && s.foreign(in):
		return Foreign
	case !known && in.Kind == model.KindClient && s.mayBeForgotten(in):
		return Forgotten
	case known && in.Seq == at.seq+1,
		!known && crossing && model.Epoch(in.Prev) <= s.settled,
		!known && !crossing && in.Seq == in.Prev+1:
		return Next
	}
	return Gap
}

// Stamped returns the number of the last crossing from a cell, or 0 if its stream is not remembered.
func (s *Streams) Stamped(from model.CellID) uint64 {
	return s.last[streamKey{source: uint64(from), kind: uint64(model.KindCrossing)}].seq
}

// Note records that an input is in the lane.
func (s *Streams) Note(in *model.Input) {
	if in.Kind == model.KindDecision && s.rules.IgnoresStrangeAgents() {
		s.noteAgents(in)
	}
	if in.Seq == 0 {
		return
	}
	at := position{seq: in.Seq, touched: int64(s.now)}
	if in.Kind == model.KindCrossing {
		at.touched = int64(in.Epoch)
	} else if in.Kind == model.KindClient && s.rules.KeepsStreams() {
		at.epoch = s.epoch
	}
	s.set(keyOf(in), at)
}

// Advance moves to a new epoch, and now and then forgets finished streams.
func (s *Streams) Advance(seal model.Seal) {
	first, kept := s.now == 0, s.rules.KeepsStreams()
	defer s.advanceGuard(s.rules, first)
	s.rules, _ = rules.For(seal.Semantics) // A leader gets here before the ledger refuses an unknown version.
	if !first && !kept && s.rules.KeepsStreams() && s.epoch >= sweepEvery {
		s.last[earlierRulesKey] = position{epoch: s.epoch, touched: int64(s.now) - int64(RetryPeriod)}
	}
	s.now, s.epoch, s.settled = seal.Time, seal.Epoch, seal.Settled
	if first || kept != s.rules.KeepsStreams() {
		for key, at := range s.every {
			if first && model.Kind(key.kind) != model.KindCrossing {
				at.touched = int64(seal.Time)
			}
			if model.Kind(key.kind) == model.KindClient && s.rules.KeepsStreams() {
				at.epoch = seal.Epoch
			}
			s.set(key, at)
		}
	}
	if seal.Epoch%sweepEvery != 0 {
		return
	}
	maps.DeleteFunc(s.last, s.expired)
	if s.rules.KeepsStreams() {
		s.boundIdleClients()
		s.boundIncarnations()
		return
	}
	for key := range s.idleClients() {
		s.clients.delete(key)
	}
}

func (s *Streams) expired(key streamKey, at position) bool {
	switch model.Kind(key.kind) {
	case model.KindCrossing:
		return model.Epoch(at.touched)+sweepEvery <= s.settled
	case model.KindChunk, model.KindEnded:
		return int64(s.now)-at.touched > int64(RetryPeriod)
	default:
		return !s.rules.KeepsStreams() && s.idleIncarnation(key, at)
	}
}

func (s *Streams) idleIncarnation(key streamKey, at position) bool {
	kind := model.Kind(key.kind)
	return (kind == model.KindResults || kind == model.KindControl) && int64(s.now)-at.touched > int64(agentMemory)
}

func (s *Streams) boundIncarnations() {
	idle := map[model.NodeID][]streamKey{}
	for key, at := range s.last {
		if node := model.SourceNode(key.source); s.idleIncarnation(key, at) {
			idle[node] = append(idle[node], key)
		}
	}
	for _, keys := range idle {
		slices.SortFunc(keys, func(a, b streamKey) int {
			return cmp.Or(cmp.Compare(s.last[b].touched, s.last[a].touched), cmp.Compare(a.source, b.source))
		})
		for _, key := range keys[min(len(keys), keptIncarnations):] {
			delete(s.last, key)
		}
	}
}

// Clone returns a copy, which a leader advances ahead of what is committed.
func (s *Streams) Clone() Streams {
	clone := *s
	clone.last, clone.clients, clone.agents = maps.Clone(s.last), s.clients.clone(), s.agents.clone()
	return clone
}

func (s *Streams) save() []*journalpb.Stream {
	saved := make([]*journalpb.Stream, 0, s.count())
	for key, at := range s.every {
		saved = append(saved, &journalpb.Stream{
			Kind: uint32(key.kind), Source: key.source, Cell: uint64(key.cell), Seq: at.seq, Touched: at.touched, Epoch: uint64(at.epoch),
		})
	}
	slices.SortFunc(saved, func(a, b *journalpb.Stream) int {
		return cmp.Or(cmp.Compare(a.Source, b.Source), cmp.Compare(a.Cell, b.Cell), cmp.Compare(a.Kind, b.Kind))
	})
	return saved
}

func loadStreams(state *journalpb.LaneState, seal model.Seal) Streams {
	saved := state.GetStreams()
	s := Streams{last: map[streamKey]position{}, now: seal.Time, epoch: seal.Epoch, settled: seal.Settled, rules: rules.Of(seal)}
	s.agents = loadCellAgents(state.GetCellAgents())
	for _, st := range saved {
		s.set(streamKey{st.Source, model.CellID(st.Cell), uint64(st.Kind)}, position{st.Seq, st.Touched, model.Epoch(st.Epoch)})
	}
	return s
}

// Rules returns those of the latest seal or marker, or the first if there is none.
func (s *Streams) Rules() rules.Set { return s.rules }

// SealedBefore reports whether there is a latest seal or marker, of an earlier semantics than that version.
func (s *Streams) SealedBefore(version uint32) bool {
	return s.epoch != 0 && s.rules.Version() < version
}

package shortcut

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/admission"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
)

const (
	// A vouch waits for its commit until the second sweep, and only while those of its lane hold under mostWaitingBytes.
	sweepEvery       = time.Second
	mostWaitingBytes = 4 << 20
	// vouchBytes is about what one takes besides its runs and bodies.
	vouchBytes = 128
)

// Entrance is where a leader takes the shortcuts to its lane, for one term.
type Entrance struct {
	lane    model.LaneID
	gate    *gate.Gate
	sources map[model.LaneID]*source
	// passed wait for the lane to take them, in order, and so many have left before them. The gate bounds their bytes.
	passed  [][]byte
	left    uint64
	sweepAt time.Duration
}

// source is another lane.
type source struct {
	tally   tally
	waiting []earlyVouch
	bytes   int
}

type earlyVouch struct {
	worker model.NodeID
	*meshpb.Vouch
	bytes int
	swept bool
}

// NewEntrance returns that of a lane.
func NewEntrance(lane model.LaneID) *Entrance {
	e := &Entrance{lane: lane, gate: gate.New(0, 0), sources: map[model.LaneID]*source{}}
	e.gate.Check = admission.CheckCrossing
	return e
}

func (e *Entrance) source(lane model.LaneID) *source {
	if e.sources[lane] == nil {
		e.sources[lane] = new(source)
	}
	return e.sources[lane]
}

// Take takes a worker's vouches.
func (e *Entrance) Take(worker model.NodeID, m *meshpb.ShortcutVouches) {
	from := model.LaneID(m.Lane)
	for _, vouch := range m.Vouches {
		if !e.wellFormed(from, vouch) {
			continue
		}
		if s := e.source(from); s.tally.covers(vouch) {
			e.gate.TakeCrossings(worker, vouch)
		} else if s.bytes < mostWaitingBytes {
			v := earlyVouch{worker: worker, Vouch: vouch, bytes: vouchBytes + len(vouch.Runs) + bytesOf(vouch.Bodies)}
			s.waiting, s.bytes = append(s.waiting, v), s.bytes+v.bytes
		}
	}
}

// wellFormed leaves it to the copy's own leader to tell it of a fault.
func (e *Entrance) wellFormed(from model.LaneID, m *meshpb.Vouch) bool {
	for run := range gate.Runs(m) {
		if run.Channel != uint32(e.lane) || run.Cell.Lane() != from {
			return false
		}
	}
	return len(m.Runs) > 0
}

// Hear takes the word of another lane's voter.
func (e *Entrance) Hear(lane model.LaneID, voter model.NodeID, m *meshpb.SavedLog) {
	if s := e.source(lane); s.tally.count(voter, m) {
		s.drop(func(v *earlyVouch) bool {
			covered := s.tally.covers(v.Vouch)
			if covered {
				e.gate.TakeCrossings(v.worker, v.Vouch)
			}
			return covered
		})
	}
}

func (s *source) drop(goes func(*earlyVouch) bool) {
	kept := s.waiting[:0]
	for i := range s.waiting {
		if v := &s.waiting[i]; goes(v) {
			s.bytes -= v.bytes
		} else {
			kept = append(kept, *v)
		}
	}
	clear(s.waiting[len(kept):])
	s.waiting = kept
}

// Flush gives the lane what has passed, until it cannot take one yet. That one's offer comes in any case, so none waits for good.
func (e *Entrance) Flush(admit func(crossings [][]byte) int) {
	e.passed = append(e.passed, e.gate.Drain().Crossings...)
	if n := admit(e.passed); n > 0 {
		e.passed, e.left = slices.Delete(e.passed, 0, n), e.left+uint64(n)
		e.gate.Stamped(e.lane, e.left)
	}
}

// Tick takes the epoch through which crossings may be forgotten.
func (e *Entrance) Tick(now time.Duration, settled model.Epoch) {
	if now < e.sweepAt {
		return
	}
	e.sweepAt = now + sweepEvery
	e.gate.Sweep(settled, 0)
	for shard := range model.ShardsPerLane {
		e.gate.Answer(shard) // Nobody is told, but the gate would keep its news.
	}
	for _, s := range e.sources {
		s.drop(func(v *earlyVouch) (old bool) {
			old, v.swept = v.swept, true
			return old
		})
	}
}

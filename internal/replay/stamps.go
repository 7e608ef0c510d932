package replay

import (
	"maps"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// crossingKey names a crossing. Its number counts within the destination's lane.
type crossingKey struct {
	source, seq uint64
	cell        model.CellID
}

func keyOf(in *model.Input) crossingKey { return crossingKey{in.Source, in.Seq, in.Cell} }

// matches reports whether a derived crossing is the one that a stamp describes.
func matches(stamp, derived *model.Input) bool {
	return keyOf(stamp) == keyOf(derived) && stamp.Epoch == derived.Epoch && stamp.Check == model.Checksum(derived.Body)
}

// waitingStamp is a stamp in the journal, and the epoch in which it lies.
type waitingStamp struct {
	model.Input
	epoch model.Epoch
}

// matcher brings stamps and derived crossings together, whichever comes first.
// A pair that disagrees is never released: what needs it stays blocked, and the
// replay comes to rest at the first epoch that cannot be completed.
type matcher struct {
	stamps  map[crossingKey]waitingStamp
	derived map[crossingKey]model.Input
	// repeats are stamps that came while an earlier one of that name was waiting. Nothing can match them.
	repeats []waitingStamp
	supply  func(crossing *model.Input)
}

func newMatcher(supply func(crossing *model.Input)) *matcher {
	return &matcher{stamps: map[crossingKey]waitingStamp{}, derived: map[crossingKey]model.Input{}, supply: supply}
}

// addStamp takes a stamp of an epoch. One with a body is a recorded input, and needs no supply. It leaves
// a derived crossing of its name alone: a wrong copy may have used the number, and the right crossing be stamped later.
func (m *matcher) addStamp(stamp *model.Input, epoch model.Epoch) (repeat bool) {
	if len(stamp.Body) > 0 {
		return false
	}
	key := keyOf(stamp)
	if _, repeat = m.stamps[key]; repeat {
		m.repeats = append(m.repeats, waitingStamp{*stamp, epoch})
		return true
	}
	if derived, early := m.derived[key]; early && matches(stamp, &derived) {
		delete(m.derived, key)
		m.supply(&derived)
	} else {
		m.stamps[key] = waitingStamp{*stamp, epoch}
	}
	return false
}

// addDerived takes packed crossings, and keeps their bytes.
func (m *matcher) addDerived(crossings []byte) {
	for in := range model.Inputs(crossings) {
		key := keyOf(in)
		if stamp, waiting := m.stamps[key]; waiting && matches(&stamp.Input, in) {
			delete(m.stamps, key)
			m.supply(in)
		} else {
			m.derived[key] = *in
		}
	}
}

// waiting lists the stamps that nothing has matched, in no fixed order.
func (m *matcher) waiting() []waitingStamp {
	return slices.AppendSeq(slices.Clone(m.repeats), maps.Values(m.stamps))
}

// stalls describes those of one epoch.
func (m *matcher) stalls(epoch model.Epoch) (stalls []*journalpb.ReplayStall) {
	for _, stamp := range m.waiting() {
		key := keyOf(&stamp.Input)
		if stamp.epoch != epoch {
			continue
		}
		stall := &journalpb.ReplayStall{
			Source: key.source, Cell: uint64(key.cell), Seq: key.seq, SentEpoch: uint64(stamp.Epoch), Check: stamp.Check,
		}
		if derived, sent := m.derived[key]; sent {
			stall.Sent, stall.DerivedEpoch, stall.DerivedCheck = true, uint64(derived.Epoch), model.Checksum(derived.Body)
		}
		stalls = append(stalls, stall)
	}
	return stalls
}

// rootStall picks the stall that best explains the others: one whose crossing
// came out differently, or else one whose sender is not itself held up.
func rootStall(stalls []*journalpb.ReplayStall) *journalpb.ReplayStall {
	blocked := map[uint64]bool{}
	for _, s := range stalls {
		blocked[s.Cell] = true
	}
	rank := func(s *journalpb.ReplayStall) []uint64 {
		var blame uint64
		if !s.Sent {
			blame++
			if blocked[s.Source] {
				blame++
			}
		}
		return []uint64{blame, s.SentEpoch, s.Source, s.Seq, s.Cell}
	}
	return slices.MinFunc(stalls, func(a, b *journalpb.ReplayStall) int { return slices.Compare(rank(a), rank(b)) })
}

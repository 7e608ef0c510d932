package gate

import (
	"encoding/binary"
	"iter"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// Run is consecutive outputs of one stream.
type Run struct {
	StreamID
	// The outputs through Floor need not pass in this term.
	Floor uint64
	// First is the number of the first output, and Epoch that of the last.
	First uint64
	Epoch model.Epoch
	// Marks has the Mark of each output's body.
	Marks []uint64
	// Bodies are those of the first so many: packed inputs, or packed replies.
	Bodies [][]byte
}

const markBytes, usualMarks = 8, 32

// AddTo packs the run into a vouch, which then shares its bodies' bytes.
func (r *Run) AddTo(m *meshpb.Vouch) {
	m.Runs = appendWords(m.Runs, uint64(r.Cell), uint64(r.Channel), r.Floor, r.First, uint64(r.Epoch), uint64(len(r.Marks)), uint64(len(r.Bodies)))
	for _, mark := range r.Marks {
		m.Runs = binary.LittleEndian.AppendUint64(m.Runs, mark)
	}
	m.Bodies = append(m.Bodies, r.Bodies...)
}

// Runs yields those of a vouch, as far as they are well formed. The marks are reused from one to the next.
func Runs(m *meshpb.Vouch) iter.Seq[Run] {
	return func(yield func(Run) bool) {
		var head [7]uint64
		marks := make([]uint64, 0, usualMarks)
		for packed, bodies := m.GetRuns(), m.GetBodies(); readWords(&packed, head[:]); {
			outputs, whole := head[5], head[6]
			if outputs > uint64(len(packed)/markBytes) || whole > uint64(len(bodies)) {
				return
			}
			for marks = marks[:0]; outputs > 0; outputs-- {
				marks, packed = append(marks, binary.LittleEndian.Uint64(packed)), packed[markBytes:]
			}
			if !yield(Run{StreamID{model.CellID(head[0]), uint32(head[1])}, head[2], head[3], model.Epoch(head[4]), marks, bodies[:whole:whole]}) {
				return
			}
			bodies = bodies[whole:]
		}
	}
}

// Part names some of a vouch's outputs, so that they can be counted apart without a copy.
type Part struct {
	channel      uint32
	only, except bool
}

// Whole is all of them.
var Whole Part

// Split returns the part that is crossings to a lane, and the rest.
func Split(lane model.LaneID) (to, rest Part) {
	return Part{channel: uint32(lane), only: true}, Part{channel: uint32(lane), except: true}
}

// Has reports whether it includes a channel's runs.
func (p Part) Has(channel uint32) bool {
	if channel == p.channel {
		return !p.except
	}
	return !p.only
}

// Progress is how far a stream has come at the gate.
type Progress struct {
	StreamID
	// The outputs through Passed need no more vouching in this term, and the crossings through Stamped are saved in their lane.
	Passed, Stamped uint64
	Next            Hindrance
}

// Hindrance says why a stream's next output cannot pass, or is 0.
type Hindrance uint64

const (
	// LacksBody says that two workers vouch for it, and neither has brought its body.
	LacksBody Hindrance = iota + 1
	// Disputed says that workers vouch for different bytes, and no two for the same.
	Disputed
)

// Append packs it.
func (p Progress) Append(packed []byte) []byte {
	return appendWords(packed, uint64(p.Cell), uint64(p.Channel), p.Passed, p.Stamped, uint64(p.Next))
}

// Streams yields what an answer says of each, as far as that is well formed.
func Streams(m *meshpb.Passed) iter.Seq[Progress] {
	return func(yield func(Progress) bool) {
		var w [5]uint64
		for packed := m.Streams; readWords(&packed, w[:]); {
			if !yield(Progress{StreamID{model.CellID(w[0]), uint32(w[1])}, w[2], w[3], Hindrance(w[4])}) {
				return
			}
		}
	}
}

func appendWords(packed []byte, words ...uint64) []byte {
	for _, word := range words {
		packed = binary.AppendUvarint(packed, word)
	}
	return packed
}

// readWords reports whether there were enough.
func readWords(packed *[]byte, words []uint64) bool {
	for i := range words {
		word, n := binary.Uvarint(*packed)
		if n <= 0 {
			return false
		}
		words[i], *packed = word, (*packed)[n:]
	}
	return true
}

package spans

import (
	"encoding/binary"
	"errors"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Packer packs a set as it once was, in steps. Each entry takes three varints: the time since the one before, its length and its label.
type Packer struct {
	// Packed is what the steps have made so far.
	Packed []byte
	runs   [][]Item[uint64]
	end    model.Time
}

// Packer returns one for the set as it is now.
func (l *Set) Packer() *Packer { return &Packer{runs: l.tree.Freeze()} }

// Len returns the number of entries.
func (l *Set) Len() int { return l.tree.Len() }

// Step packs at least so many more entries, or all that are left.
func (p *Packer) Step(entries int) {
	for ; entries > 0 && len(p.runs) > 0; p.runs = p.runs[1:] {
		for _, entry := range p.runs[0] {
			for _, v := range [...]uint64{uint64(entry.Start - p.end), uint64(entry.Length()), entry.Value} {
				p.Packed = binary.AppendUvarint(p.Packed, v)
			}
			p.end = entry.End
		}
		entries -= len(p.runs[0])
	}
}

// Unpack adds the entries that a Packer has packed.
func (l *Set) Unpack(packed []byte) error {
	for end := model.Time(0); len(packed) > 0; {
		var fields [3]uint64
		for i := range fields {
			var n int
			if fields[i], n = binary.Uvarint(packed); n <= 0 {
				return errors.New("a set of spans is cut short")
			}
			packed = packed[n:]
		}
		start := end + model.Time(fields[0])
		end = start + model.Time(fields[1])
		l.Add(Span{start, end}, fields[2])
	}
	return nil
}

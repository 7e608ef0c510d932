package spans

import (
	"encoding/binary"
	"errors"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Pack returns three varints for each entry: the time since the one before, its length and its label.
func (l *Set) Pack() (packed []byte) {
	const usualBytes = 12
	packed = make([]byte, 0, usualBytes*l.tree.Len())
	var end model.Time
	for entry := range l.Overlapping(Always()) {
		for _, v := range [...]uint64{uint64(entry.Start - end), uint64(entry.Length()), entry.Label} {
			packed = binary.AppendUvarint(packed, v)
		}
		end = entry.End
	}
	return packed
}

// Unpack adds the entries that Pack returned.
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

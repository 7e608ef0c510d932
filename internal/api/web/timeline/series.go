package timeline

import (
	"encoding/binary"
	"math"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// spreadColumns is how many columns of time a series must reach for time alone to show its shape.
const spreadColumns = columns / 2

// bucket sums up some finite numbers.
type bucket struct{ count, min, mean, max float64 }

func (b *bucket) merge(other bucket) {
	switch {
	case b.count == 0:
		*b = other
	case other.count > 0:
		b.count += other.count
		// Neither a sum nor a difference is formed, as either could overflow.
		share := other.count / b.count
		b.min, b.max = min(b.min, other.min), max(b.max, other.max)
		b.mean = min(max(b.mean*(1-share)+other.mean*share, b.min), b.max)
	}
}

// series sums up the numbers of one name by time and, since a loop emits many at one time, by their order too.
type series struct {
	count, notFinite uint64
	last             float64
	byTime           [columns]bucket
	usedColumns      int
	// Each bucket of inOrder holds 1<<strideBits numbers. It is given up at spreadColumns.
	inOrder    [columns]bucket
	strideBits uint
}

// add takes packed 64-bit numbers.
func (s *series) add(column int, numbers []byte, floats bool) {
	for ; len(numbers) >= 8; numbers = numbers[8:] {
		bits := binary.LittleEndian.Uint64(numbers)
		if s.last = float64(int64(bits)); floats {
			s.last = math.Float64frombits(bits)
		}
		if s.count++; math.IsNaN(s.last) || math.IsInf(s.last, 0) {
			s.notFinite++
			continue
		}
		if s.byTime[column].count == 0 {
			s.usedColumns++
		}
		one := bucket{1, s.last, s.last, s.last}
		s.byTime[column].merge(one)
		if s.usedColumns < spreadColumns {
			s.bucketOf(s.count - 1).merge(one)
		}
	}
}

// bucketOf returns where the nth number belongs, joining neighbours until there is room for it.
func (s *series) bucketOf(n uint64) *bucket {
	for ; n>>s.strideBits >= columns; s.strideBits++ {
		var joined [columns]bucket
		for i, b := range s.inOrder {
			joined[i/2].merge(b)
		}
		s.inOrder = joined
	}
	return &s.inOrder[n>>s.strideBits]
}

func (s *series) snapshot(name string) *reprisev1.Series {
	out := listBuckets(s.byTime[:])
	out.Name, out.Count, out.NotFinite, out.Last = name, s.count, s.notFinite, new(s.last)
	if s.usedColumns < spreadColumns && s.count-s.notFinite > uint64(s.usedColumns) {
		out.InOrder, out.Stride = listBuckets(s.inOrder[:]), 1<<s.strideBits
	}
	return out
}

func listBuckets(buckets []bucket) *reprisev1.Series {
	out := new(reprisev1.Series)
	for i, b := range buckets {
		if b.count > 0 {
			out.Columns, out.Counts = append(out.Columns, uint32(i)), append(out.Counts, uint64(b.count))
			out.Min, out.Mean, out.Max = append(out.Min, b.min), append(out.Mean, b.mean), append(out.Max, b.max)
		}
	}
	return out
}

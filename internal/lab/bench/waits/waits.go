// Package waits summarises waiting times in bounded memory.
package waits

import (
	"encoding/json"
	"maps"
	"math"
	"slices"
	"time"
)

const (
	// Infinite stands for a reply that never came. It is finite, about 31 years, so that JSON can hold it.
	Infinite = 1e12 * time.Millisecond
	// Stretch is the length of the period that Worst looks for.
	Stretch = 5 * time.Second

	// growth is the ratio between the bounds of a bucket. A percentile is rounded up to a bound.
	growth = 1.01
)

// Timeline holds waits by the second in which they began. The zero value is empty.
type Timeline struct {
	seconds []histogram
	longest time.Duration
}

// histogram counts waits by bucket.
type histogram map[int16]uint32

// encoded is a Timeline on its way to another process.
type encoded struct {
	Seconds []histogram
	Longest time.Duration
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (t *Timeline) MarshalBinary() ([]byte, error) {
	return json.Marshal(encoded{t.seconds, t.longest})
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (t *Timeline) UnmarshalBinary(data []byte) error {
	var e encoded
	err := json.Unmarshal(data, &e)
	t.seconds, t.longest = e.Seconds, e.Longest
	return err
}

// Add records a wait that began at that time of the run.
func (t *Timeline) Add(at, wait time.Duration) {
	bucket := math.Ceil(math.Log(max(1, float64(wait)/float64(time.Microsecond))) / math.Log(growth))
	t.second(int(at / time.Second))[int16(bucket)]++
	t.longest = max(t.longest, wait)
}

// Merge adds all of another timeline's waits.
func (t *Timeline) Merge(other *Timeline) {
	for i, h := range other.seconds {
		t.second(i).add(h)
	}
	t.longest = max(t.longest, other.longest)
}

func (t *Timeline) second(i int) histogram {
	for len(t.seconds) <= i {
		t.seconds = append(t.seconds, histogram{})
	}
	return t.seconds[i]
}

// Count returns the number of waits.
func (t *Timeline) Count() uint64 { return t.sum(0, len(t.seconds)).count() }

// Longest returns the longest wait.
func (t *Timeline) Longest() time.Duration { return t.longest }

// Percentile returns the least wait that this share of all waits does not exceed, or 0 if there are none.
func (t *Timeline) Percentile(share float64) time.Duration {
	return min(t.sum(0, len(t.seconds)).percentile(share), t.longest)
}

// Worst returns the highest 99th percentile of any Stretch that overlaps a
// period. Stretches start on whole seconds, and lie inside the timeline if it is long enough.
func (t *Timeline) Worst(from, to time.Duration) (worst time.Duration) {
	const length = int(Stretch / time.Second)
	first := max(0, slices.IndexFunc(t.seconds, func(h histogram) bool { return len(h) > 0 }))
	for start := first; start <= max(first, len(t.seconds)-length); start++ {
		if begins := time.Duration(start) * time.Second; begins < to && begins+Stretch > from {
			worst = max(worst, t.sum(start, start+length).percentile(0.99))
		}
	}
	return min(worst, t.longest)
}

// During returns the 99th percentile of the seconds that pass a test, given each one's bounds.
func (t *Timeline) During(test func(from, to time.Duration) bool) time.Duration {
	total := histogram{}
	for i, h := range t.seconds {
		if from := time.Duration(i) * time.Second; test(from, from+time.Second) {
			total.add(h)
		}
	}
	return min(total.percentile(0.99), t.longest)
}

// BySecond returns the 99th percentile of each second.
func (t *Timeline) BySecond() []time.Duration {
	p99 := make([]time.Duration, len(t.seconds))
	for i, h := range t.seconds {
		p99[i] = min(h.percentile(0.99), t.longest)
	}
	return p99
}

func (t *Timeline) sum(from, to int) histogram {
	total := histogram{}
	for _, h := range t.seconds[from:min(to, len(t.seconds))] {
		total.add(h)
	}
	return total
}

func (h histogram) add(other histogram) {
	for bucket, n := range other {
		h[bucket] += n
	}
}

func (h histogram) count() (total uint64) {
	for _, n := range h {
		total += uint64(n)
	}
	return total
}

func (h histogram) percentile(share float64) time.Duration {
	rank := int64(math.Ceil(share * float64(h.count())))
	for _, bucket := range slices.Sorted(maps.Keys(h)) {
		if rank -= int64(h[bucket]); rank <= 0 {
			return time.Duration(math.Pow(growth, float64(bucket)) * float64(time.Microsecond))
		}
	}
	return 0
}

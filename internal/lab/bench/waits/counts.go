package waits

import "time"

// bin is how finely Counts tells times apart.
const bin = 100 * time.Millisecond

// Counts holds how much of something happened at each time of a run. The zero value is empty.
type Counts []uint64

// Add counts so many at that time.
func (c *Counts) Add(at time.Duration, n uint64) {
	i := int(max(at, 0) / bin)
	for len(*c) <= i {
		*c = append(*c, 0)
	}
	(*c)[i] += n
}

// Merge adds all of another's counts.
func (c *Counts) Merge(other Counts) {
	for i, n := range other {
		c.Add(time.Duration(i)*bin, n)
	}
}

// Total returns the sum of all times.
func (c Counts) Total() (total uint64) {
	for _, n := range c {
		total += n
	}
	return total
}

// PerS returns the rate in a period, whose bounds it rounds to tenths of a second.
func (c Counts) PerS(from, to time.Duration) float64 {
	first, end := int(from.Round(bin)/bin), int(to.Round(bin)/bin)
	if end <= first {
		return 0
	}
	return float64(c[min(first, len(c)):min(end, len(c))].Total()) / (time.Duration(end-first) * bin).Seconds()
}

// Package stages keeps, for the whole process, a histogram of the time that each stage of a route takes.
// A node reads them only to pace goroutines of background work, so they change no result, and no seed of the simulator.
package stages

import (
	"math"
	"math/bits"
	"sync/atomic"
	"time"
)

// Stage is a part of a route that one process can time on its own clock.
type Stage int

// The stages, in the order of a route. Some overlap, so they do not add up to one.
const (
	// Offer is from an offer's first input until the offer is closed, at an agent or, for crossings, at a leader.
	Offer Stage = iota
	// Request is from a gateway's offer of a client's call until it hears that the lane has saved it.
	Request
	// Beat is from an entry's first input until its proposal, in a data lane.
	Beat
	// Log is one write and sync of a journal node's log.
	Log
	// Commit is from an entry's proposal until its leader applies it, in a data lane.
	Commit
	// Vouch is from an entry's proposal until the leader has a copy's outputs, if the copy ran it ahead of the commit.
	Vouch
	// Hold is how long such outputs then wait for the commit, if they must.
	Hold
	// Crossing is from a leader's offer to another data lane until it hears that the lane has saved it.
	Crossing
	// Relay is from replies' passing the gate until the relay has sent them.
	Relay
	// ControlCommit is Commit in the control lane, which is on no route.
	ControlCommit
	// Count is the number of stages.
	Count
)

func (s Stage) String() string {
	return [Count]string{"offer", "request", "beat", "log", "commit", "vouch", "hold", "crossing", "relay", "control_commit"}[s]
}

const (
	// PerOctave buckets lie between a time and its double, from 8 µs to 67 s. Each is at most an eighth wider than its start.
	PerOctave = 8
	buckets   = 24 * PerOctave
)

var recorded [Count]struct {
	nanoseconds atomic.Int64
	counts      [buckets]atomic.Uint64
}

// Took records one time.
func (s Stage) Took(d time.Duration) {
	d = max(d, 0)
	recorded[s].nanoseconds.Add(int64(d))
	recorded[s].counts[bucketOf(d)].Add(1)
}

func bucketOf(d time.Duration) int {
	micros := uint64(d / time.Microsecond)
	shift := max(0, bits.Len64(micros/(2*PerOctave)))
	return min(shift*PerOctave+int(micros>>shift), buckets-1)
}

// Bound returns the time that all in a bucket are below, though the last also takes all longer ones.
func Bound(bucket int) time.Duration {
	shift := max(0, bucket/PerOctave-1)
	return time.Duration(bucket+1-shift*PerOctave) << shift * time.Microsecond
}

// Histogram counts times by bucket.
type Histogram [buckets]uint64

// Read returns all that the process has recorded, and its sum.
func (s Stage) Read() (h Histogram, sum time.Duration) {
	for i := range h {
		h[i] = recorded[s].counts[i].Load()
	}
	return h, time.Duration(recorded[s].nanoseconds.Load())
}

// Samples returns the number of times.
func (h *Histogram) Samples() (total uint64) {
	for _, n := range h {
		total += n
	}
	return total
}

// Percentile returns the least Bound that this share of the times is below, or 0 if there are none.
func (h *Histogram) Percentile(share float64) time.Duration {
	rank := int64(math.Ceil(share * float64(h.Samples())))
	for bucket, n := range h {
		if rank -= int64(n); n > 0 && rank <= 0 {
			return Bound(bucket)
		}
	}
	return 0
}

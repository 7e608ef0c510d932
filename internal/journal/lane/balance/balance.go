// Package balance spreads load over lanes. A job keeps its lanes for life, so new jobs pass over the heavy ones.
//
// It only computes. Load is not deterministic, so the caller journals whatever it is told to do.
package balance

import (
	"cmp"
	"math"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Limits say what counts as a full lane, and how long an imbalance must last. A zero field takes its default.
type Limits struct {
	// BytesPerS is what a leader's link carries without a queue, and Millicores keeps the threads of the lane's shards half busy.
	BytesPerS, Millicores float64
	// Cells stands for the load that cells may have later, however idle they are now.
	Cells float64
	// Patience passes before anything is moved.
	Patience time.Duration
}

// OrDefaults fills in the zero fields.
func (l Limits) OrDefaults() Limits {
	return Limits{cmp.Or(l.BytesPerS, 20e6), cmp.Or(l.Millicores, 8000), cmp.Or(l.Cells, 5000), cmp.Or(l.Patience, 10*time.Second)}
}

const (
	// A load is averaged over riseTime. It falls only within fallTime, so that a lane that has stalled does not look free.
	riseTime = 500 * time.Millisecond
	fallTime = 3 * time.Second
	// Bytes are counted over at least sampleTime.
	sampleTime = 100 * time.Millisecond
	// No load is spread while some lane has been silent for staleAfter.
	staleAfter = 1500 * time.Millisecond
)

// Sample is a lane's report of itself.
type Sample struct {
	// Bytes counts since the lane began.
	Bytes             uint64
	Millicores, Cells int
	// Workers run its copies.
	Workers int
}

// Load is a lane's of late.
type Load struct{ BytesPerS, Millicores, Cells, Workers float64 }

type lane struct {
	Load
	recent Load
	last   Sample
	// at is when the last sample came. measured says that it was not the first.
	at       time.Duration
	measured bool
}

// Meter follows the load of each data lane.
type Meter struct {
	lanes map[model.LaneID]*lane
}

// Note takes a sample.
func (m *Meter) Note(now time.Duration, id model.LaneID, s Sample) {
	l := m.lanes[id]
	if l == nil || s.Bytes < l.last.Bytes && now-l.at > staleAfter { // a lane can go back after a lost majority
		if m.lanes == nil {
			m.lanes = map[model.LaneID]*lane{}
		}
		m.lanes[id] = &lane{last: s, at: now}
		return
	}
	elapsed := now - l.at
	if elapsed < sampleTime || s.Bytes < l.last.Bytes { // the latter is from a deposed leader
		return
	}
	kept := func(within time.Duration) float64 { return math.Exp(-float64(elapsed) / float64(within)) }
	follow := func(load, recent *float64, sample float64) {
		*recent = sample + (*recent-sample)*kept(riseTime)
		*load = max(*recent, *recent+(*load-*recent)*kept(fallTime))
	}
	follow(&l.BytesPerS, &l.recent.BytesPerS, float64(s.Bytes-l.last.Bytes)/elapsed.Seconds())
	follow(&l.Millicores, &l.recent.Millicores, float64(s.Millicores))
	follow(&l.Cells, &l.recent.Cells, float64(s.Cells))
	l.Workers, l.last, l.at, l.measured = float64(s.Workers), s, now, true
}

// Silent reports whether a lane has not been heard for some time.
func (m *Meter) Silent(now time.Duration, id model.LaneID) bool {
	return now-cmp.Or(m.lanes[id], &lane{}).at > staleAfter
}

// Survey is every data lane's load, from lane 1.
type Survey struct {
	Loads []Load
}

// Survey describes that many lanes, or reports that there is no fresh word of one.
func (m *Meter) Survey(now time.Duration, lanes int) (s Survey, known bool) {
	for id := 1; id <= lanes; id++ {
		l := m.lanes[model.LaneID(id)]
		if l == nil || !l.measured || m.Silent(now, model.LaneID(id)) {
			return Survey{}, false
		}
		s.Loads = append(s.Loads, l.Load)
	}
	return s, true
}

// Lasting tells whether something has been so without a break.
type Lasting struct {
	since time.Duration
	holds bool
}

// For notes whether it is so now, and reports whether it has been for that long. It then starts again.
func (l *Lasting) For(span, now time.Duration, holds bool) bool {
	if !l.holds {
		l.since = now
	}
	lasted := holds && now-l.since >= span
	l.holds = holds && !lasted
	return lasted
}

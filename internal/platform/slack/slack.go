// Package slack has the one rule by which background work gives way. While the foreground's waits are clearly longer than
// usual, the work's share falls quickly to its least, at which it still ends. Otherwise it grows until nothing is held back.
//
// An actor feeds a Gauge itself, and so stays deterministic. Goroutines use a Pace, which reads the process's stage times.
// journal/background-work.md has the reasons.
package slack

import (
	"math"
	"time"
)

const (
	// Period is how often waits are judged.
	Period = 100 * time.Millisecond
	// Waits are late if their mean is twice the usual one, and longer by margin.
	margin = 3 * time.Millisecond
	// What lasts for about usualAfter is usual, such as a slow disk or a long link.
	usualAfter = 30 * time.Second
	// In each period a share is multiplied by one of these.
	fall, rise = 0.25, 1.5
)

// Gauge tells whether one kind of the foreground's waits is late. The zero value is ready.
type Gauge struct {
	sum, usual, since time.Duration
	count             int64
	late              bool
}

// Note takes the sum of so many waits.
func (g *Gauge) Note(sum time.Duration, count int64) { g.sum, g.count = g.sum+sum, g.count+count }

// Late judges the last period that has ended. A foreground that has hardly waited, as in an idle cluster, is not late.
func (g *Gauge) Late(now time.Duration) bool {
	passed := now - g.since
	if passed < Period {
		return g.late
	}
	if g.late = false; g.count > 0 {
		mean := g.sum / time.Duration(g.count)
		g.late = mean > max(2*g.usual, g.usual+margin) && g.sum > passed/4
		// The usual wait falls quickly, so that a bad stretch does not excuse the next.
		follows := usualAfter
		if mean < g.usual {
			follows = 10 * Period
		} else if g.usual == 0 {
			follows = passed
		}
		g.usual += time.Duration(float64(mean-g.usual) * min(1, float64(passed)/float64(follows)))
	}
	g.sum, g.count, g.since = 0, 0, now
	return g.late
}

// Share is how many times its least share some work may take. The zero value is the least.
type Share struct {
	times float64
	at    time.Duration
}

// Times returns from 1 to most. The first call begins a period.
func (s *Share) Times(now time.Duration, late bool, most float64) float64 {
	switch periods := (now - s.at) / Period; {
	case s.times == 0:
		s.times, s.at = 1, now
	case periods == 0:
	case late:
		s.times, s.at = max(1, s.times*fall), now
	default:
		s.times, s.at = min(most, s.times*math.Pow(rise, float64(periods))), now
	}
	return s.times
}

package placement

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// A worker whose outputs come late delays no route, until a twin dies. So its copies move to a worker that has room for them.
// That is no verdict: where there is none, nothing changes.

// A worker is late once even its quickest outputs have trailed another's by lateBy, in lateTicks ticks in a row.
const (
	lateBy    = 50 * time.Millisecond
	lateTicks = 15
)

type lateness struct {
	// quickest is of this tick, and 0 without any output.
	quickest           time.Duration
	lateFor, lateUntil int
}

// NoteOutputs takes how long after their entry's proposal some of a worker's outputs came, or 0.
func (l *Lane) NoteOutputs(node model.NodeID, took time.Duration) {
	if m := l.member(node); m != nil && took > 0 && (m.quickest == 0 || took < m.quickest) {
		m.quickest = took
	}
}

func (l *Lane) noteLateness() {
	var best time.Duration
	for _, m := range l.members {
		if m.quickest > 0 && (best == 0 || m.quickest < best) {
			best = m.quickest
		}
	}
	for _, m := range l.members {
		switch {
		case m.quickest == 0:
		case m.quickest < best+lateBy || l.makesUp(m) || !m.bears(atEase, 0, 0):
			m.lateFor = 0
		default:
			if m.lateFor++; m.lateFor >= lateTicks {
				m.lateUntil = l.now + longestShun
			}
		}
		m.quickest = 0
	}
}

// makesUp reports whether a worker is behind with a copy that is moving to it, or that does not keep up.
// One that only trails by a fraction of a second has not caught up either, and never will.
func (l *Lane) makesUp(m *member) bool {
	for shard, workers := range l.Workers {
		if p := l.lapOf(shard, m.node); p != nil && (!p.keepsUp() || slices.Index(workers, m.node) >= l.wanted[shard]) {
			return m.catchingUp > 0
		}
	}
	return false
}

// late is false for two in one zone, which is then probably far away.
func (l *Lane) late(m *member) bool {
	return l.now < m.lateUntil && (m.zone == "" || !slices.ContainsFunc(l.members, func(other *member) bool {
		return other != m && other.zone == m.zone && l.now < other.lateUntil
	}))
}

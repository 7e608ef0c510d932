package placement

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Standing is a lane's one verdict on a worker's health. Only a Sound worker gets new copies while there is any choice.
type Standing int

// The standings.
const (
	// Unknown is what the control lane assumes while a lane has no leader, or a new one.
	Unknown Standing = iota
	Sound
	// Quiet may be dead, which is no mark against it.
	Quiet
	// Late hears the leader late, and is Deaf if that lasts.
	Late
	// Slow has fallen behind another worker, or was Deaf, and rests for a while.
	Slow
	// Deaf is Slow, and still hears the leader late or never.
	Deaf
	// Unheard says no hello.
	Unheard
)

// Standing returns the verdict on a worker.
func (l *Lane) Standing(node model.NodeID) Standing { return l.standingOf(l.member(node)) }

func (l *Lane) standingOf(m *member) Standing {
	switch {
	case m == nil:
		return Unheard
	case l.slow(m.node) && m.delayed:
		return Deaf
	case l.slow(m.node):
		return Slow
	case m.silent > heardTicks:
		return Quiet
	case m.delayed:
		return Late
	}
	return Sound
}

// slow reports whether a worker rests. That outlasts its membership.
func (l *Lane) slow(node model.NodeID) bool { return l.now < l.shunned[node].until }

// Those returns the workers that say hello and have one of some standings.
func (l *Lane) Those(standings ...Standing) (nodes []model.NodeID) {
	for _, m := range l.members {
		if slices.Contains(standings, l.standingOf(m)) {
			nodes = append(nodes, m.node)
		}
	}
	return nodes
}

// Crew divides the workers that say hello by whether they rest.
func (l *Lane) Crew() (working, slow []model.NodeID) {
	return l.Those(Sound, Quiet, Late), l.Those(Slow, Deaf)
}

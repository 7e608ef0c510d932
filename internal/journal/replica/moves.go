package replica

import "time"

// Every move of the lead costs a stall, and under overload makes the load worse. So every replica counts
// the moves, whatever their cause, and all the rules that move the lead by choice wait longer while they are frequent.

const (
	moveMemory = 15 * time.Second
	// A move that ends a reign shorter than shortReign shows that the one before did not help, and counts futileMoves times.
	shortReign  = 3 * time.Second
	futileMoves = 3
)

type moves struct {
	// recent counts all moves, and handed the handovers from a leader that was itself handed the lead, the preferred one aside.
	recent, handed backoff
	wasHanded      bool
	// term is the latest that has had a leader. Its reign is short until shortUntil.
	term       uint64
	shortUntil time.Duration
}

// noteLeader is called when a leader becomes known. A return to the preferred one is part of the move away from it.
func (g *Group) noteLeader() {
	if g.leader == g.config.Preferred {
		g.weight.orderedUntil = 0
	}
	m, first := &g.moves, g.moves.term == 0
	if m.term == g.term {
		return
	}
	if m.term = g.term; first {
		return
	}
	count, short := 1, shortReign
	handed := g.vote.deliberate == g.term && g.speed.takeoverTerm != g.term
	if g.leader == g.config.Preferred && handed {
		count, short = 0, moveMemory // losing it again so soon shows that the return did not help
	} else if g.now < m.shortUntil {
		count = futileMoves
	}
	for range count {
		if m.recent.note(g.now, moveMemory); handed && m.wasHanded {
			m.handed.note(g.now, moveMemory)
		}
	}
	m.shortUntil, m.wasHanded = g.now+short, handed && count > 0
}

// wary lengthens a wait by as much as the lead has lately moved.
func (g *Group) wary(wait time.Duration) time.Duration {
	return g.moves.recent.stretch(wait, g.now, moveMemory)
}

// advicePatience is how long a leader that strands workers or agents stays. Failures of nodes do not lengthen it, as they say nothing of whether advice is good.
func (g *Group) advicePatience() time.Duration {
	return g.moves.handed.stretch(slowFor, g.now, moveMemory) - slowFor
}

package replica

import "time"

// Load moves with the lead, so replacing a leader that is slow only from load helps nothing. Followers
// discount two things. One is the leader's backlog, which it measures itself. The other covers any load
// that it cannot see, such as a full network link: a delay that the last takeover failed to cure.

const (
	// relief is how long a lane's leaders must stay fast to show that a takeover helped, or that the load is over.
	relief = 2 * time.Second
	// beyondBurden is how much worse than an uncured delay a leader must be to count as sick.
	beyondBurden = 120 * time.Millisecond
	// retryAfter ends both discounts, as a weak machine looks loaded too, and two nodes can fall sick in turn.
	retryAfter = time.Minute
)

// work measures how long messages wait because the lane's actor is busy with others.
type work struct {
	inTurn    bool
	turnBegan time.Duration
	done      time.Duration // the length of the turns since the last timer
	backlog   gauge
}

func (g *Group) beginTurn() {
	if !g.work.inTurn {
		g.work.inTurn, g.work.turnBegan = true, g.env.Uptime()
	}
}

func (g *Group) endTurn() {
	if g.work.inTurn {
		g.work.inTurn = false
		g.work.done += g.now - g.work.turnBegan
	}
}

// noteBacklog takes a timer's lateness for that of every message. It counts only if the actor
// was working for much of that time: a process that is paused or starved is late without working.
func (g *Group) noteBacklog(late time.Duration) {
	w := &g.work
	w.backlog.note(g.now, min(late, 2*(w.done+g.now-w.turnBegan)))
	w.done, w.turnBegan = 0, g.now
}

// strain is a spell, over any number of terms, in which the lane's leaders lag again and again.
type strain struct {
	since, until time.Duration
	// burden is the delay for which a leader was replaced in this spell, or 0.
	burden time.Duration
}

// noteTakeover is called on every replica that hears of one, while it still knows the old leader.
func (g *Group) noteTakeover(term uint64) {
	s := &g.speed
	s.takeoverTerm = term
	cost := noticeable
	if g.leader != 0 && g.leader != g.self {
		cost = g.peer(g.leader).latestCost()
	}
	if cost < fullDisk {
		s.strain = strain{since: g.now, until: g.now + relief, burden: cost}
	}
}

// loaded reports whether load accounts for any lag of the leader behind this replica's own cost.
func (g *Group) loaded(leader *peer, own time.Duration) bool {
	cost, s := leader.latestCost(), &g.speed.strain
	if g.now > s.until {
		*s = strain{since: g.now}
	}
	if worse(leader.ackCost(), own) {
		s.until = g.now + relief
	}
	burdened := s.burden > 0 && cost < s.burden+beyondBurden
	if burdened {
		s.burden = max(s.burden, leader.roundTrip) // a queue grows by degrees
	}
	// Both a round trip and the news of a write wait in the leader's backlog, which it states late.
	return g.now-s.since < retryAfter && (cost-own <= 3*leader.backlog || burdened)
}

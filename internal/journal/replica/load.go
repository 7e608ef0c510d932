package replica

import "time"

// Load moves with the lead, so replacing a leader that is slow only from load helps nothing. Followers
// discount two things. One is the leader's backlog, which it measures itself. The other covers any load
// that it cannot see, such as a full network link: a delay that the last takeover failed to cure.

const (
	backlogMemory = 250 * time.Millisecond
	// relief is how long a lane's leaders must stay fast to show that a takeover helped, or that the load is over.
	relief = 2 * time.Second
	// beyondBurden is how much worse than an uncured delay a leader must be to count as sick.
	beyondBurden = 120 * time.Millisecond
	// retryAfter ends both discounts, as a weak machine looks loaded too, and two nodes can fall sick in turn.
	retryAfter = time.Minute
)

// peak holds the largest duration noted within the last one to two spans of its memory.
type peak struct{ current, previous, since time.Duration }

func (p *peak) note(now, memory, d time.Duration) {
	p.value(now, memory)
	p.current = max(p.current, d)
}

func (p *peak) value(now, memory time.Duration) time.Duration {
	if age := now - p.since; age >= 2*memory {
		*p = peak{since: now}
	} else if age >= memory {
		*p = peak{previous: p.current, since: p.since + memory}
	}
	return max(p.current, p.previous)
}

// work measures how long messages wait because the lane's actor is busy with others.
type work struct {
	inTurn    bool
	turnBegan time.Duration
	done      time.Duration // the length of the turns since the last timer
	backlog   peak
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
	w.backlog.note(g.now, backlogMemory, min(late, 2*(w.done+g.now-w.turnBegan)))
	w.done, w.turnBegan = 0, g.now
}

// strain is a spell, over any number of terms, in which the lane's leaders are slow again and again.
type strain struct {
	since, until time.Duration
	// burden is the delay for which a leader was replaced in this spell, or 0.
	burden time.Duration
}

// noteCost follows the leader's delay, as this replica sees it.
func (s *strain) noteCost(now, cost time.Duration) {
	if cost > slowLeader {
		if now > s.until {
			*s = strain{since: now}
		}
		s.until = now + relief
	}
}

// ownLeadCost is a leader's estimate of the delay that its followers see.
func (g *Group) ownLeadCost() time.Duration {
	return min(g.commitCost(g.following), fullDisk) + g.writeCost()
}

// noteTakeover is called on every replica that hears of one, while it still knows the old leader.
func (g *Group) noteTakeover() {
	s := &g.speed
	s.recent.note(g.now, takeoverMemory)
	var cost time.Duration
	if g.leader == g.self {
		cost = g.ownLeadCost()
	} else if g.leader != 0 {
		cost = g.peer(g.leader).ackCost()
	}
	if cost < fullDisk {
		s.strain = strain{since: g.now, until: g.now + relief, burden: max(cost, slowLeader)}
	}
}

// unexplained returns the part of a leader's delay that load does not account for.
func (g *Group) unexplained(leader *peer) time.Duration {
	cost, s := leader.ackCost(), &g.speed.strain
	s.noteCost(g.now, cost)
	switch {
	case g.now-s.since >= retryAfter:
		return cost
	case s.burden > 0 && cost < s.burden+beyondBurden:
		return 0
	default:
		// Both a round trip and the news of a write wait in the leader's backlog.
		return cost - 2*leader.backlog
	}
}

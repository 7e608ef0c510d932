package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/leads"
)

// Every message measures the round trip, and states what the sender's disk and lost packets add.
// Noise and load lift some of those samples. A fault lifts them all, so replicas are compared by their floors.

const (
	gaugeSpan = 50 * time.Millisecond
	// lossCost is charged for each lost packet. Few cost that much, but those few make the tail of the routes.
	lossCost  = time.Second
	lossEvery = 20 * time.Millisecond
	// fullDisk stands for the delay of a disk that has no room.
	fullDisk = 10 * time.Second
	// hungAfter is more than a disk takes that is merely busy.
	hungAfter = 3 * time.Second
	// A follower is Slow once it has been so for slowFor, and then for slowMemory.
	slowFor, slowMemory = 250 * time.Millisecond, 2 * time.Second
)

// gauge holds the least sample of each of the last few spans that had any, newest first.
type gauge struct {
	floors [4]time.Duration
	until  time.Duration
}

func (g *gauge) note(now, sample time.Duration) {
	if now >= g.until {
		copy(g.floors[1:], g.floors[:])
		g.floors[0], g.until = sample, now+gaugeSpan
	}
	g.floors[0] = min(g.floors[0], sample)
}

func (g *gauge) best() time.Duration { return min(g.floors[0], g.floors[1]) }

func (g *gauge) worst() time.Duration { return slices.Max(g.floors[:]) }

// link is how fast a peer is.
type link struct {
	roundTrips gauge
	// briefTrip is the shortest in the span that ends at briefUntil. A judge's own waiting makes a floor of those.
	briefTrip, briefUntil time.Duration
	// From its latest message.
	roundTrip, diskDelay, lossDelay, backlog time.Duration

	// ownLossDelay is for the packets that this node sends it, as of lossAt.
	ownLossDelay, lossAt time.Duration

	// surveyedAt is when it was sent the oldest survey that it has not answered, or else the latest.
	surveyedAt time.Duration

	// Kept by a leader.
	fastAt, slowUntil time.Duration
}

func (g *Group) measure(p *peer, m *meshpb.ReplicaMessage) {
	p.diskDelay, p.lossDelay, p.backlog = time.Duration(m.GetDiskDelay()), time.Duration(m.GetLossDelay()), time.Duration(m.GetBacklog())
	if g.now >= p.lossAt+lossEvery {
		p.ownLossDelay, p.lossAt = time.Duration(g.env.Loss(p.node)*float64(lossCost)), g.now
	}
	if m.GetToRun() == g.run {
		p.roundTrip = max(g.now-time.Duration(m.GetEcho()), 0)
		p.roundTrips.note(g.now, p.roundTrip)
		if g.now >= p.briefUntil {
			p.briefTrip, p.briefUntil = never, g.now+steerGap
		}
		p.briefTrip = min(p.briefTrip, p.roundTrip)
	}
}

// diskDelay is how long a write takes on this node. A leader is judged by its better
// spans and any other replica by its worst, so that noise alone does not move the lead.
func (g *Group) diskDelay() time.Duration {
	delay := g.writes.took.worst()
	if g.role == raft.StateLeader {
		delay = g.writes.took.best()
	}
	if queue := g.writes.queue; len(queue) > 0 && g.now-queue[0].since > gaugeSpan {
		delay = max(delay, g.now-queue[0].since)
	}
	return delay
}

// Hung reports whether a replica's disk keeps a write waiting for seconds. Such a replica still answers heartbeats.
func (g *Group) Hung(node model.NodeID) bool { return g.DiskDelay(node) > hungAfter }

// DiskDelay returns how long a replica's writes take, as it last said.
func (g *Group) DiskDelay(node model.NodeID) time.Duration {
	if node == g.self {
		return g.diskDelay()
	}
	return g.peer(node).diskDelay
}

func (g *Group) writeCost() time.Duration {
	if !g.config.Log.Writable() {
		return fullDisk
	}
	return g.diskDelay()
}

// ackCost is how long the peer takes to acknowledge an entry, at best.
func (p *peer) ackCost() time.Duration { return p.costAfter(p.roundTrips.best()) }

// latestCost is ackCost by the latest message alone.
func (p *peer) latestCost() time.Duration { return p.costAfter(p.roundTrip) }

func (p *peer) costAfter(roundTrip time.Duration) time.Duration {
	if p.full {
		return fullDisk
	}
	return roundTrip + p.diskDelay + p.lossDelay + p.ownLossDelay
}

// commitCost is how long this replica would take to commit with the help of those peers, or never if they are too few.
func (g *Group) commitCost(helps func(*peer) bool) time.Duration {
	return g.commitCostBy((*peer).ackCost, helps)
}

func (g *Group) commitCostBy(cost func(*peer) time.Duration, helps func(*peer) bool) time.Duration {
	acks := make([]time.Duration, 0, 8)
	for _, voter := range g.members.GetVoters() {
		if node := model.NodeID(voter); node != g.self && helps(g.peer(node)) {
			acks = append(acks, cost(g.peer(node)))
		}
	}
	slices.Sort(acks)
	switch needed := majority(g.members) - 1; {
	case needed == 0:
		return g.writeCost()
	case needed > len(acks):
		return never
	default:
		return max(g.writeCost(), acks[needed-1])
	}
}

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

// rateFollowers tests each against the majority that this leader commits with.
func (g *Group) rateFollowers() {
	own := g.commitCost(g.following)
	for _, p := range g.peers {
		if !leads.Worse(p.ackCost(), own) {
			p.fastAt = g.now
		} else if g.now-max(p.fastAt, g.lead.since) >= slowFor {
			p.slowUntil = g.now + slowMemory
		}
	}
}

// Slow reports whether this replica, as leader, has lately found another clearly slower than the majority.
func (g *Group) Slow(node model.NodeID) bool { return g.now < g.peer(node).slowUntil }

package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// Every message measures the round trip, and states what the sender's disk and lost packets add.
// Noise and load lift some of those samples. A fault lifts them all, so replicas are compared by their floors.

const (
	// noticeable is the least difference between two delays that counts.
	noticeable = 3 * time.Millisecond
	gaugeSpan  = 50 * time.Millisecond
	// lossCost is charged for each lost packet. Few cost that much, but those few make the tail of the routes.
	lossCost  = time.Second
	lossEvery = 20 * time.Millisecond
	// fullDisk stands for the delay of a disk that has no room.
	fullDisk = 10 * time.Second
	// hungAfter is more than a disk takes that is merely busy.
	hungAfter = 3 * time.Second
)

// worse reports whether one delay is clearly longer than another.
func worse(delay, than time.Duration) bool { return delay-than > max(noticeable, than/3) }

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
	// From its latest message.
	roundTrip, diskDelay, lossDelay, backlog time.Duration
	// asksIn is the term whose leader it has asked for the lead, or 0.
	asksIn uint64

	// ownLossDelay is for the packets that this node sends it, as of lossAt.
	ownLossDelay, lossAt time.Duration

	// Kept by a leader.
	fastAt, slowUntil time.Duration
}

func (g *Group) measure(p *peer, m *meshpb.ReplicaMessage) {
	p.diskDelay, p.lossDelay, p.backlog = time.Duration(m.GetDiskDelay()), time.Duration(m.GetLossDelay()), time.Duration(m.GetBacklog())
	p.asksIn = m.GetAsksIn()
	if g.now >= p.lossAt+lossEvery {
		p.ownLossDelay, p.lossAt = time.Duration(g.env.Loss(p.node)*float64(lossCost)), g.now
	}
	if m.GetToRun() == g.run {
		p.roundTrip = max(g.now-time.Duration(m.GetEcho()), 0)
		p.roundTrips.note(g.now, p.roundTrip)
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
func (g *Group) Hung(node model.NodeID) bool {
	if node == g.self {
		return g.diskDelay() > hungAfter
	}
	return g.peer(node).diskDelay > hungAfter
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
	acks := make([]time.Duration, 0, 8)
	for _, voter := range g.members.GetVoters() {
		if node := model.NodeID(voter); node != g.self && helps(g.peer(node)) {
			acks = append(acks, g.peer(node).ackCost())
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

package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/leads"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// A leader's link limits its lane, and it needs only a majority at once. So it pairs its followers, and sends
// each pair's entries to the faster, the courier, which passes them on. A pair is made only if the lane can commit
// without both, so no one failure makes a commit wait for more than the extra hop. Heartbeats and answers go directly.

const (
	// passWithin lets the entries that a courier passes on share packets and syncs.
	passWithin = 4 * time.Millisecond
	// A follower is a courier only after it has been prompt for trustAfter.
	trustAfter = 250 * time.Millisecond
	// One that got nothing through its courier is sent entries directly for directFor.
	directFor = 2 * time.Second
	// Ending a pair adds to the leader's load, and under load every pair looks poor now and then. So one must look poor for doubtFor.
	doubtFor = 175 * time.Millisecond
	// Only the courier's link carries entries, so it may be slower than the passenger's by queueAllowance.
	queueAllowance = 15 * time.Millisecond
)

// couriers is a leader's plan of who passes entries to whom.
type couriers struct {
	pairs []*pair
	// followers holds what was seen of each voter at the last plan, and furthest is the most that any had confirmed.
	followers []*progress
	furthest  uint64
	plannedAt time.Duration
}

type pair struct {
	courier, passenger *progress
	soundAt            time.Duration
	// The appends to each that Raft has made in this round.
	own, passed []*meshpb.RaftMessage
}

type progress struct {
	*peer
	match    uint64
	advanced bool
	// prompt says that it is not behind the fastest follower, and moving that it is taking entries, however late.
	prompt, moving               bool
	lateAt, movedAt, directUntil time.Duration
	// fastestTrip is its shortest round trip in this term.
	fastestTrip time.Duration
}

// Feeders returns the followers that can feed workers in a leader's place: those that are taking its entries directly.
func (g *Group) Feeders() (nodes []model.NodeID) {
	c := &g.lead.couriers
	for _, f := range c.followers {
		if c.direct(f) && f.movedAt != 0 && g.now < f.movedAt+doubtFor && !leads.Worse(f.ackCost()-sluggish, g.commitCost(g.following)) {
			nodes = append(nodes, f.node)
		}
	}
	return nodes
}

// reviewFollowers compares them with each other, since under load all are late, and that is when couriers help most.
func (g *Group) reviewFollowers() {
	c := &g.lead.couriers
	var heardAt time.Duration
	for _, f := range c.followers {
		f.prompt, f.moving, heardAt = false, false, max(heardAt, f.followedAt)
	}
	furthest := c.furthest
	g.node.WithProgress(func(id uint64, kind raft.ProgressType, pr tracker.Progress) {
		if id == uint64(g.self) || kind != raft.ProgressTypePeer {
			return
		}
		p := g.peer(model.NodeID(id))
		at := slices.IndexFunc(c.followers, func(f *progress) bool { return f.peer == p })
		if at < 0 {
			at, c.followers = len(c.followers), append(c.followers, &progress{peer: p, fastestTrip: never})
		}
		f, replicating := c.followers[at], pr.State == tracker.StateReplicate && !g.shunsAbsent(p.node)
		f.prompt = replicating && p.proven && !p.full && pr.Match >= furthest && p.followedAt >= heardAt-steerGap
		f.advanced, f.match = pr.Match > f.match, pr.Match
		f.moving = f.prompt || replicating && f.advanced
		c.furthest = max(c.furthest, pr.Match)
	})
	for _, f := range c.followers {
		// A new leader has no time to lose, as its backlog is about to fill its link.
		if !f.prompt && f.movedAt != 0 {
			f.lateAt = g.now
		}
		if f.moving {
			f.movedAt, f.fastestTrip = g.now, min(f.fastestTrip, f.roundTrip)
		}
	}
}

// canSpare reports whether the lane commits promptly without two of its followers.
func (g *Group) canSpare(a, b *progress) bool {
	voters := 1
	for _, f := range g.lead.couriers.followers {
		if f.prompt && f != a && f != b {
			voters++
		}
	}
	return voters >= majority(g.members)
}

// sound reports whether a pair costs the lane's commits no more than its extra hop.
func (g *Group) sound(p *pair) bool {
	if g.lead.couriers.congested() {
		return p.courier.moving && p.passenger.moving
	}
	return p.courier.prompt && p.passenger.moving && g.canSpare(p.courier, p.passenger) &&
		!leads.Worse(p.courier.ackCost()-queueAllowance, p.passenger.ackCost())
}

// congested reports whether entries queue on the way to every follower that is sent them, so that ending a pair would help nothing.
func (c *couriers) congested() bool {
	return !slices.ContainsFunc(c.followers, func(f *progress) bool { return c.direct(f) && f.roundTrips.best()-f.fastestTrip < queueAllowance/2 })
}

// stuck reports whether only passengers have answered since the last plan, and those had nothing new. A stall of the leader's own link silences them too.
func (c *couriers) stuck() (stuck bool) {
	for _, f := range c.followers {
		if f.followedAt > c.plannedAt && (c.direct(f) || f.advanced) {
			return false
		}
		stuck = stuck || f.followedAt > c.plannedAt
	}
	return stuck
}

func (c *couriers) direct(f *progress) bool {
	p := c.pairOf(f.peer)
	return p == nil || p.courier == f
}

// planCouriers makes pairs only in a heavy lane, since they make the usual commit a little slower.
func (g *Group) planCouriers() {
	c := &g.lead.couriers
	g.reviewFollowers()
	g.weight.add(g.now, 0)
	if !g.weight.couriers.passed || g.now >= g.lead.busyUntil {
		c.pairs = nil
		return
	}
	stuck := c.stuck()
	c.plannedAt = g.now
	c.pairs = slices.DeleteFunc(c.pairs, func(p *pair) bool {
		if g.sound(p) {
			p.soundAt = g.now
		}
		ends := stuck || g.now >= p.soundAt+doubtFor
		if ends && p.courier.prompt && !p.passenger.moving {
			p.passenger.directUntil = g.now + directFor
		}
		return ends
	})
	single := slices.DeleteFunc(slices.Clone(c.followers), func(f *progress) bool { return !f.moving || c.pairOf(f.peer) != nil })
	slices.SortStableFunc(single, func(a, b *progress) int { return cmp.Compare(a.ackCost(), b.ackCost()) })
	for ; len(single) >= 2; single = single[1 : len(single)-1] {
		fastest, slowest := single[0], single[len(single)-1]
		if fastest.prompt && g.now >= fastest.lateAt+trustAfter && g.now >= slowest.directUntil && g.canSpare(fastest, slowest) {
			c.pairs = append(c.pairs, &pair{courier: fastest, passenger: slowest, soundAt: g.now})
		}
	}
}

func (c *couriers) pairOf(p *peer) *pair {
	for _, pair := range c.pairs {
		if pair.courier.peer == p || pair.passenger.peer == p {
			return pair
		}
	}
	return nil
}

// hold keeps an append to one of a pair until the end of the round, and reports whether it did.
// Even one without entries takes the same way, or it would overtake those before it and be refused.
func (c *couriers) hold(to *peer, m *raftpb.Message) bool {
	p := c.pairOf(to)
	switch {
	case p == nil || m.GetType() != raftpb.MsgApp:
		return false
	case to == p.courier.peer:
		p.own = append(p.own, wireMessage(m))
	default:
		p.passed = append(p.passed, wireMessage(m))
	}
	return true
}

// sendHeld sends each pair's appends in order, and those that are the same for both only once.
func (g *Group) sendHeld() {
	for _, p := range g.lead.couriers.pairs {
		own, passed := p.own, p.passed
		for p.own, p.passed = nil, nil; len(own)+len(passed) > 0; {
			onward := &meshpb.Onward{From: uint32(g.self), FromRun: g.run, To: uint32(p.passenger.node), ToRun: p.passenger.run}
			switch {
			case len(own) > 0 && len(passed) > 0 && sameAppend(own[0], passed[0]):
				g.sendAppend(p.courier.peer, own[0], onward)
				own, passed = own[1:], passed[1:]
			case len(passed) == 0 || len(own) > 0 && own[0].Index <= passed[0].Index:
				g.sendAppend(p.courier.peer, own[0], nil)
				own = own[1:]
			default:
				onward.Append, passed = passed[0], passed[1:]
				g.env.SendWithin(g.appendSlack(len(onward.Append.Entries)), g.addressOf(p.courier.node), onward)
			}
		}
	}
}

// sameAppend compares two of one leader, whose log holds one entry at each index.
func sameAppend(a, b *meshpb.RaftMessage) bool {
	return a.Term == b.Term && a.Index == b.Index && a.Commit == b.Commit && len(a.Entries) == len(b.Entries)
}

func (g *Group) sendAppend(to *peer, m *meshpb.RaftMessage, onward *meshpb.Onward) {
	g.sendWithin(g.appendSlack(len(m.Entries)), to, &meshpb.ReplicaMessage{Body: &meshpb.ReplicaMessage_Raft{Raft: m}, Onward: onward})
}

func (g *Group) addressOf(node model.NodeID) actor.Addr {
	return actor.Addr{Node: node, Port: actor.LanePort(g.config.Lane)}
}

// passOn does a courier's work. It vouches for nothing: to the passenger, it is only a slower network.
func (g *Group) passOn(o *meshpb.Onward, m *meshpb.RaftMessage) {
	g.env.SendWithin(passWithin, g.addressOf(model.NodeID(o.To)), &meshpb.Onward{From: o.From, FromRun: o.FromRun, To: o.To, ToRun: o.ToRun, Append: m})
}

func (g *Group) receiveOnward(from model.NodeID, o *meshpb.Onward) {
	leader := model.NodeID(o.From)
	switch {
	case leader.Role() != model.Journal || leader == g.self || raftpb.MessageType(o.Append.GetType()) != raftpb.MsgApp:
	case from == leader:
		g.passOn(o, o.Append)
	case o.ToRun == g.run && o.FromRun == g.peer(leader).run && g.admits(g.peer(leader), o.Append):
		g.step(receivedMessage(leader, g.self, o.Append))
	}
}
